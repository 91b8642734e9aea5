package dev.tidemark.source.postgres;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.catalog.IllegibleNames;
import dev.tidemark.source.postgres.catalog.Inventory;
import dev.tidemark.source.postgres.connection.Backends;
import dev.tidemark.source.postgres.connection.Connector;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.LoginFailures;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.setup.FailoverCheck;
import dev.tidemark.source.postgres.setup.Installation;
import dev.tidemark.source.postgres.setup.LongSnapshots;
import dev.tidemark.source.postgres.setup.OtherHostsSlots;
import dev.tidemark.source.postgres.setup.OtherTriggers;
import dev.tidemark.source.postgres.setup.ReplicationSlot;
import dev.tidemark.source.postgres.setup.ServerChecks;
import dev.tidemark.source.postgres.setup.SetUpScript;
import dev.tidemark.source.postgres.setup.SlotFloor;
import dev.tidemark.source.postgres.setup.StrayGrants;
import dev.tidemark.source.postgres.standby.Standbys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks a database, writes its set-up script, and removes what Tidemark made in it. */
record PostgresAdmin(
    Connector connector, Installation installation, Standbys standbys, SourceOptions options)
    implements SourceAdmin {

  @Override
  public List<Problem> check() {
    try (Database database = connector.openCommand()) {
      List<Problem> problems = new ArrayList<>(checks(database).problems());
      boolean installed = installation.guard(database).isPresent();
      if (!installed && !database.test("SELECT current_setting('is_superuser')::boolean")) {
        problems.add(
            new Problem(
                    installation.lack(database),
                    "have an administrator run the script that `tidemark check --sql` prints",
                    true)
                .fixedByScript());
      }
      boolean awaitsSlot =
          new ReplicationSlot(database, names()).position().isEmpty()
              || (installed && !new SlotFloor(database, names()).isKnown());
      if (awaitsSlot
          && database.test(
              """
              SELECT prepared < now() - interval '1 minute' FROM pg_prepared_xacts
              UNION ALL SELECT xact_start < now() - interval '1 minute' FROM pg_stat_activity
              WHERE backend_xid IS NOT NULL
              """)) {
        problems.add(
            new Problem(
                "a transaction has been open for over a minute, and capture starts only after it",
                "find it in pg_stat_activity or pg_prepared_xacts, and let it end"));
      }
      if (new ReplicationSlot(database, names()).isLost()) {
        problems.add(
            new Problem(
                "PostgreSQL has discarded log that the replication slot %s still needed"
                    .formatted(names().object()),
                "start a node, which reports a gap and repairs every table; raise max_slot_wal_keep_size to outlast a longer stop"));
      }
      problems.addAll(OtherTriggers.problems(database, names()));
      problems.addAll(StrayGrants.problems(database, names()));
      problems.addAll(LongSnapshots.notes(database, names(), options.included()));
      problems.addAll(standbys.problems(database));
      problems.addAll(FailoverCheck.of(database, connector.primary(), names()).problems(database));
      if (IllegibleNames.search(database)) {
        problems.add(
            Problem.note(
                "the name of a schema, a table or a role cannot be converted to UTF-8, so it is left out",
                "to have it taken in, rename it"));
      }
      problems.addAll(Inventory.take(database, options, installation.role()).problems());
      return problems;
    } catch (SourceException e) {
      return List.of(new Problem(String.valueOf(e.getMessage()), LoginFailures.remedy(e), true));
    }
  }

  @Override
  public List<TableName> otherNames() {
    try (Database database = connector.openCommand()) {
      return Inventory.others(database);
    }
  }

  @Override
  public Set<Long> withOnlyUniqueIndexes() {
    String sql =
        """
        SELECT indrelid FROM pg_index WHERE indisunique AND indexprs IS NULL
        GROUP BY indrelid HAVING NOT bool_or(indisprimary)
        """;
    try (Database database = connector.openCommand()) {
      return Set.copyOf(database.query(sql, row -> row.getLong(1)));
    }
  }

  @Override
  public String setUpScript() {
    return setUpScript(Optional.empty());
  }

  @Override
  public String setUpScript(Include fixedPart) {
    return setUpScript(Optional.of(fixedPart));
  }

  private String setUpScript(Optional<Include> fixedPart) {
    try (Database database = connector.openCommand()) {
      return SetUpScript.write(
          checks(database),
          installation,
          Inventory.take(database, options, installation.role()),
          fixedPart);
    }
  }

  @Override
  public boolean isOfEarlierRelease() {
    try (Database database = connector.openCommand()) {
      return installation.isEarlier(database);
    }
  }

  @Override
  public boolean hasNodes() {
    try (Database database = openToDestroy()) {
      return new Backends(database, names()).hasNodes();
    }
  }

  @Override
  public List<String> destroy(boolean remove) {
    try (Database database = openToDestroy()) {
      var others = new OtherHostsSlots(names(), database.identity(), remove);
      connector.primary().othersThan(database).forEach(others::visit);
      List<String> found = new ArrayList<>();
      try {
        found.addAll(installation.destroy(database, remove));
      } catch (SourceException e) {
        throw others.addTo(e);
      }
      found.addAll(others.found());
      return found;
    }
  }

  private Database openToDestroy() {
    try {
      return connector.openCommand();
    } catch (SourceException e) {
      var hosts = new OtherHostsSlots(names(), null, false);
      if (connector.primary().servers().size() > 1) {
        connector.primary().servers().forEach(hosts::visit);
      }
      throw hosts.addTo(e);
    }
  }

  ServerChecks checks(Database database) {
    return new ServerChecks(database, names(), options, installation.role());
  }

  private Names names() {
    return installation.names();
  }
}
