package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.ConnectionLimit;
import dev.tidemark.source.Protection;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.catalog.Inventory;
import dev.tidemark.source.postgres.catalog.TableList;
import dev.tidemark.source.postgres.connection.Backends;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.List;
import java.util.Optional;

/**
 * The role's {@code CONNECTION LIMIT}, by which the server itself keeps the cluster to its {@link
 * ConnectionLimit}. Nothing else can: a node may be frozen just after it has been allowed to
 * connect, and a command asks nobody.
 */
public record RoleLimit(Database database, Names names, SourceOptions options, String role) {
  /** The coordinator's two, the watchdog, a reader, and the spare. */
  private static final int LEAST = 5;

  /**
   * @param present -1 for none
   * @param wanted the same, wherever a limit could lock out someone else who uses the role
   */
  record Change(int present, int wanted) {}

  /** {@code shared} says that others use the role too, or may. */
  private record Found(int present, boolean shared) {}

  /** As {@link Protection#spareConnections}. Others who use a limited role keep their places. */
  public int spareConnections() {
    Found found = find();
    if (found.present() < 0) {
      return spareOnServer();
    }
    return found.shared() ? 0 : Math.min(spareOnServer(), found.present() + 1);
  }

  /** A limit that the data calls for stays, even if the server is short of room just now. */
  Change change() {
    Found found = find();
    int present = found.present();
    if (found.shared()) {
      return new Change(present, isTooLow(present) ? leastShare() : present);
    }
    ConnectionLimit limit = ConnectionLimit.of(options.maxConnections(), this::included);
    int proposed = Backends.share(limit.within(this::spareOnServer));
    boolean fits = present >= proposed && present <= Backends.share(limit.most());
    return new Change(present, fits ? present : proposed);
  }

  Optional<Problem> problem() {
    Change change = change();
    int present = change.present();
    if (present == change.wanted()) {
      return Optional.empty();
    }
    String remedy = "run " + statement(change.wanted());
    if (isTooLow(present)) {
      String cause =
          "%s may open only %d connections, fewer than source.max_connections needs"
              .formatted(role, present);
      return Optional.of(new Problem(cause, remedy, present < LEAST));
    }
    if (present >= 0 && present < change.wanted()) {
      String cause =
          "%s may open only %d connections, and a copy of this size could use more"
              .formatted(role, present);
      return Optional.of(Problem.note(cause, remedy));
    }
    return Optional.of(
        new Problem(
            "PostgreSQL does not hold %s to source.max_connections".formatted(role), remedy));
  }

  String statement(int limit) {
    return "ALTER ROLE %s CONNECTION LIMIT %d".formatted(Names.quote(role), limit);
  }

  private boolean isTooLow(int present) {
    return present >= 0 && present < leastShare();
  }

  private int leastShare() {
    return Backends.share(ConnectionLimit.least(options.maxConnections()));
  }

  private int spareOnServer() {
    return new Backends(database, names).spare(Math.max(1, options.replicas().size()));
  }

  private List<Listing> included() {
    return TableList.of(database).stream()
        .filter(table -> options.included().test(table.name()))
        .toList();
  }

  private Found find() {
    String sql =
        """
        SELECT rolconnlimit, rolsuper,
          EXISTS (SELECT FROM pg_stat_activity WHERE usename = rolname
                  AND NOT starts_with(application_name, '@name@ '))
          OR EXISTS (SELECT FROM pg_shdepend WHERE refobjid = r.oid AND deptype = 'o')
          OR EXISTS (SELECT @tables@ AND c.relkind IN ('r', 'p')
                     AND has_table_privilege(c.oid, 'INSERT, UPDATE, DELETE')),
          EXISTS (SELECT FROM pg_replication_slots
                  WHERE starts_with(slot_name, 'tidemark_') AND slot_name <> '@name@')
        FROM pg_roles r WHERE rolname = session_user
        """;
    return database.row(
        names.sql(sql.replace("@tables@", Inventory.TABLES)),
        row -> {
          int present = row.getBoolean(2) ? -1 : row.getInt(1);
          boolean shared =
              row.getBoolean(2) || row.getBoolean(3) || (present >= 0 && row.getBoolean(4));
          return new Found(present, shared);
        });
  }
}
