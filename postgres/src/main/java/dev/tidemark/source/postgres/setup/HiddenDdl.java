package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.ArrayList;
import java.util.List;

/** A way in which the server, as it is set up, runs DDL without firing Tidemark's triggers. */
record HiddenDdl(String cause, String remedy) {
  private static final String EFFECT = "DDL would be found only after the fact";

  /** Neon has a switch of its own, which needs no superuser. */
  private static final String ROLE_SETTINGS =
      """
      SELECT DISTINCT pg_get_userbyid(setrole)::text, split_part(setting, '=', 1)
      FROM pg_db_role_setting, unnest(setconfig) setting
      WHERE setrole <> 0 AND setting ~* '^(neon[.])?event_triggers=(of|[fn0])'
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      ORDER BY 1, 2
      """;

  /**
   * Supabase's library supautils skips a trigger for each superuser but its function's owner.
   * Unless that owner is a superuser, it does so for the reserved roles too. Those need no right to
   * run DDL, as the role of the session counts even inside a SECURITY DEFINER function.
   */
  private static final String SKIPPED_ROLES =
      """
      SELECT DISTINCT r.rolname::text
      FROM current_setting('supautils.reserved_roles', true) reserved, pg_roles r, pg_event_trigger
        JOIN pg_proc p ON p.oid = evtfoid JOIN pg_roles owner ON owner.oid = proowner
      WHERE reserved IS NOT NULL AND pronamespace = to_regnamespace(?) AND CASE
        WHEN r.rolsuper THEN r.oid <> owner.oid AND r.rolcanlogin
        ELSE NOT owner.rolsuper AND lower(r.rolname) IN (
          SELECT lower(btrim(one, E' \\t\\n"*')) FROM string_to_table(reserved, ',') one) END
      ORDER BY 1
      """;

  static List<HiddenDdl> find(Database database, Names names) {
    List<HiddenDdl> found =
        new ArrayList<>(
            database.query(ROLE_SETTINGS, row -> ofRole(row.getString(1), row.getString(2))));
    // The server's and the database's value show in Tidemark's own session.
    if (database.test("SELECT current_setting('neon.event_triggers', true) ~* '^(of|[fn0])'")) {
      found.add(
          new HiddenDdl(
              "neon.event_triggers is off, so " + EFFECT,
              "reset it for the database or the server"));
    }
    List<String> skipped = database.texts(SKIPPED_ROLES, names.object());
    if (!skipped.isEmpty()) {
      found.add(
          new HiddenDdl(
              "supautils skips Tidemark's event triggers for %s, also in the functions that they call, so their %s"
                  .formatted(String.join(", ", skipped), EFFECT),
              "have a superuser own Tidemark's functions, and let no other superuser log in (Supabase allows"
                  + " neither, so there see that those roles run no DDL)"));
    }
    return found;
  }

  private static HiddenDdl ofRole(String role, String setting) {
    return new HiddenDdl(
        "%s is off for the role %s, so its %s".formatted(setting, role, EFFECT),
        "run ALTER ROLE %s RESET %s, with IN DATABASE if it was set so"
            .formatted(Names.quote(role), setting));
  }
}
