package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.postgres.catalog.Inventory;
import dev.tidemark.source.postgres.connection.Backends;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.Optional;

/**
 * The role's {@code CONNECTION LIMIT}, by which the server itself keeps the cluster to {@code
 * source.max_connections}. Nothing else can: a node may be frozen just after it has been allowed to
 * connect, and a command asks nobody.
 *
 * @param present -1 for none
 * @param wanted the same, wherever a limit could lock out someone else who uses the role
 */
record RoleLimit(String role, int present, int wanted) {
  /** The coordinator's two, the watchdog, a reader, and the spare. */
  private static final int LEAST = 5;

  static RoleLimit find(Database database, Names names, String role, int maxConnections) {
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
    int share = Backends.share(maxConnections);
    return database.row(
        names.sql(sql.replace("@tables@", Inventory.TABLES)),
        row -> {
          int present = row.getBoolean(2) ? -1 : row.getInt(1);
          boolean shared =
              row.getBoolean(2) || row.getBoolean(3) || (present >= 0 && row.getBoolean(4));
          boolean tooLow = present >= 0 && present < share;
          return new RoleLimit(role, present, shared && !tooLow ? present : share);
        });
  }

  Optional<Problem> problem() {
    if (present == wanted) {
      return Optional.empty();
    }
    boolean tooLow = present >= 0 && present < wanted;
    String cause =
        tooLow
            ? "%s may open only %d connections, fewer than source.max_connections needs"
                .formatted(role, present)
            : "PostgreSQL does not hold %s to source.max_connections".formatted(role);
    return Optional.of(new Problem(cause, "run " + statement(wanted), tooLow && present < LEAST));
  }

  String statement(int limit) {
    return "ALTER ROLE %s CONNECTION LIMIT %d".formatted(Names.quote(role), limit);
  }
}
