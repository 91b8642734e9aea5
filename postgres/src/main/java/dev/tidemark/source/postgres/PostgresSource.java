package dev.tidemark.source.postgres;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.catalog.Inventory;
import dev.tidemark.source.postgres.connection.Connector;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import dev.tidemark.source.postgres.connection.ServerErrors;
import dev.tidemark.source.postgres.connection.Watchdog;
import dev.tidemark.source.postgres.log.PostgresTail;
import dev.tidemark.source.postgres.log.Rollbacks;
import dev.tidemark.source.postgres.setup.FailoverCheck;
import dev.tidemark.source.postgres.setup.Installation;
import dev.tidemark.source.postgres.setup.ReplicationSlot;
import dev.tidemark.source.postgres.setup.ServerChecks;
import dev.tidemark.source.postgres.setup.SetUpScript;
import dev.tidemark.source.postgres.standby.StandbyReads;
import dev.tidemark.source.postgres.standby.Standbys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A PostgreSQL database, version 14 or later. */
public final class PostgresSource implements Source {
  private final SourceOptions options;
  private final PostgresUrl url;
  private final Names names;
  private final Installation installation;
  private final Connector connector;
  private final Standbys standbys;

  /** Throws {@link IllegalArgumentException} if the URL is malformed. */
  public PostgresSource(SourceOptions options) {
    this.options = options;
    url = new PostgresUrl(options.url());
    names = Names.of(options.pipeline());
    installation = new Installation(names, url.user(), options.patterns());
    connector = new Connector(url, names, options.maxConnections());
    standbys = new Standbys(options);
  }

  @Override
  public String address() {
    return url.address();
  }

  @Override
  public Session connect(String owner) {
    Database database = owner.equals(COMMAND) ? connector.openCommand() : connector.open(owner);
    Watchdog watchdog = new Watchdog(database, names, () -> connector.open(owner));
    StandbyReads standbyReads = new StandbyReads(standbys, database, owner, options);
    FailoverMonitor failover = new FailoverMonitor(connector, owner);
    return database.orClose(() ->
        new PostgresSession(database, watchdog, standbyReads, failover, installation, options));
  }

  @Override
  public LogTail tail(String owner) {
    Database database;
    try (Database door = connector.open(owner)) {
      // The last relay works on until its connection is ended here, so the checks come first.
      checks(door).enforce();
      database = connector.openReplication(door, owner);
    }
    return database.orClose(() ->
        new PostgresTail(
            database, installation, options, new Rollbacks(() -> connector.openPatiently(owner))));
  }

  @Override
  public List<Problem> check() {
    try (Database database = connector.openCommand()) {
      List<Problem> problems = new ArrayList<>(checks(database).problems());
      if (installation.guard(database).isEmpty()
          && !database.test("SELECT current_setting('is_superuser')::boolean")) {
        problems.add(
            new Problem(
                    installation.lack(database),
                    "have an administrator run the script that `tidemark check --sql` prints",
                    true)
                .fixedByScript());
      }
      if (new ReplicationSlot(database, names).position().isEmpty()
          && database.test(
              """
              SELECT prepared < now() - interval '1 minute' FROM pg_prepared_xacts
              UNION ALL SELECT xact_start < now() - interval '1 minute' FROM pg_stat_activity
              WHERE backend_xid IS NOT NULL
              """)) {
        problems.add(
            new Problem(
                "a transaction has been open for over a minute, and capture starts only after it",
                "find it in pg_stat_activity or pg_prepared_xacts, and let it end",
                false));
      }
      if (new ReplicationSlot(database, names).isLost()) {
        problems.add(
            new Problem(
                "PostgreSQL has discarded log that the replication slot %s still needed"
                    .formatted(names.object()),
                "start a node, which reports a gap and repairs every table; raise max_slot_wal_keep_size to outlast a longer stop",
                false));
      }
      problems.addAll(standbys.problems(database));
      problems.addAll(FailoverCheck.of(database, connector.primary(), names).problems(database));
      try {
        problems.addAll(Inventory.take(database, options, url.user()).problems());
      } catch (SourceException e) {
        // A name that cannot be read is among the problems already.
        if (!ServerErrors.isBadText(e)) {
          throw e;
        }
      }
      return problems;
    } catch (SourceException e) {
      return List.of(
          new Problem(
              String.valueOf(e.getMessage()),
              "check source.url, that the server runs, and that pg_hba.conf admits this role",
              true));
    }
  }

  @Override
  public List<TableName> otherNames() {
    try (Database database = connector.openCommand()) {
      return Inventory.others(database);
    }
  }

  @Override
  public Optional<String> warning() {
    return standbys.warning();
  }

  @Override
  public String setUpScript() {
    try (Database database = connector.openCommand()) {
      return SetUpScript.write(
          checks(database), installation, Inventory.take(database, options, url.user()));
    }
  }

  @Override
  public List<String> destroy(boolean remove) {
    try (Database database = connector.openCommand()) {
      return installation.destroy(database, remove);
    }
  }

  private ServerChecks checks(Database database) {
    return new ServerChecks(database, names, options, url.user());
  }
}
