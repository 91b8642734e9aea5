package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.List;

/**
 * The event triggers of others that would run with the rights of Tidemark's administrator. One that
 * only writes to a table lends those rights to that table's owner.
 */
public final class OtherTriggers {
  /**
   * The triggers {@code e} on commands that Tidemark runs, with each {@code mode} of {@code
   * session_replication_role} that they fire in. A function's owner can end {@code SECURITY
   * DEFINER} at any moment. Only administrators can name an event trigger, or write a function in
   * C.
   */
  private static final String LENDERS =
      """
      FROM pg_event_trigger e JOIN pg_proc p ON p.oid = evtfoid JOIN pg_language l ON l.oid = prolang,
        (VALUES ('origin', 'O'), ('local', 'O'), ('replica', 'R')) modes (mode, letter)
      WHERE evtenabled::text IN ('A', letter) AND NOT evtname ^@ 'tidemark_' AND lanname NOT IN ('c', 'internal')
        AND evtevent IN ('ddl_command_start', 'ddl_command_end', 'sql_drop')
        AND (evttags && '{GRANT, REVOKE, COMMENT, ALTER DEFAULT PRIVILEGES, ALTER LARGE OBJECT, ALTER PUBLICATION,
          ALTER TABLE, CREATE DOMAIN, CREATE FUNCTION, CREATE INDEX, CREATE MATERIALIZED VIEW, CREATE PROCEDURE,
          CREATE PUBLICATION, CREATE SCHEMA, CREATE SEQUENCE, CREATE TABLE, CREATE TRIGGER, CREATE VIEW, DROP FUNCTION,
          DROP PUBLICATION, DROP SCHEMA, DROP TABLE, REFRESH MATERIALIZED VIEW}') IS NOT FALSE
        AND NOT (prosecdef AND pg_has_role(proowner, %s, 'USAGE'))\
      """;

  /** By mode, the name of one that fires in it. */
  static final String BY_MODE =
      "(SELECT jsonb_object_agg(mode, evtname) " + LENDERS.formatted("current_user") + ")";

  private OtherTriggers() {}

  /** Those that Tidemark's commands cannot keep from firing. */
  public static List<Problem> problems(Database database, Names names) {
    // Before the set-up, the first superuser stands in for the administrator.
    String admin =
        names.sql("coalesce((SELECT nspowner FROM pg_namespace WHERE nspname = '@name@'), 10)");
    boolean maySwitch =
        database.test(
            database.number("SHOW server_version_num") < 150_000
                ? "SELECT rolsuper FROM pg_roles WHERE oid = " + admin
                : "SELECT has_parameter_privilege(%s, 'session_replication_role', 'SET')"
                    .formatted(admin));
    return database.query(
        "SELECT evtname, evtenabled = 'A', pg_get_userbyid(%s) %s AND mode = 'origin' AND (evtenabled = 'A' OR NOT ?) ORDER BY 1"
            .formatted(admin, LENDERS.formatted(admin)),
        row -> problem(row.getString(1), row.getBoolean(2), row.getString(3)),
        maySwitch);
  }

  /** A managed service may allow the setting in a way that no catalog shows. */
  private static Problem problem(String trigger, boolean always, String admin) {
    String cause =
        "the event trigger %s would run with the rights of %s, so no table can join or leave the publication"
            .formatted(trigger, admin);
    String otherwise =
        ", or give its function SECURITY DEFINER and an owner who has those rights already";
    return always
        ? new Problem(
            cause, "run ALTER EVENT TRIGGER " + Names.quote(trigger) + " ENABLE" + otherwise)
        : Problem.note(
            cause + " unless that role may set session_replication_role",
            "run GRANT SET ON PARAMETER session_replication_role TO "
                + Names.quote(admin)
                + otherwise);
  }
}
