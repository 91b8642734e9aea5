package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.List;

/**
 * Finds the grants on Tidemark's objects that it does not need. The administrator's default
 * privileges put those on whatever is made, so strays.sql takes them back at once.
 */
public final class StrayGrants {
  /**
   * A row for each grant to another than the owner, except for these. For {@code pg_dump}, everyone
   * may read the large objects, and the database's owner the tables and sequences. The extension
   * keeps the grant that it comes with, and those to the administrators of pipelines.
   *
   * <p>{@code place} is "schema", "large object" or "extension". Tidemark makes the extension in
   * {@code pg_catalog}, so one in another schema is not {@code ours}.
   */
  static final String SQL =
      """
      SELECT place, ours, kind, id, object, owner, grantee,
        CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END AS holder
      FROM (
        SELECT 'schema', true, 'SCHEMA', oid, nspname::text, nspowner, nspacl
        FROM pg_namespace WHERE nspname = '@name@'
        UNION ALL
        SELECT 'schema', true, 'TABLE', oid, oid::regclass::text, relowner, relacl
        FROM pg_class WHERE relnamespace = to_regnamespace('@name@')
        UNION ALL
        SELECT 'schema', true, 'TABLE', c.oid, c.oid::regclass::text, relowner, attacl
        FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relnamespace = to_regnamespace('@name@')
        UNION ALL
        SELECT 'schema', true, 'ROUTINE', oid, oid::regprocedure::text, proowner, coalesce(proacl, acldefault('f', proowner))
        FROM pg_proc WHERE pronamespace = to_regnamespace('@name@')
        UNION ALL
        SELECT 'schema', true, 'DOMAIN', oid, oid::regtype::text, typowner, coalesce(typacl, acldefault('T', typowner))
        FROM pg_type WHERE typnamespace = to_regnamespace('@name@') AND typtype = 'd'
        UNION ALL
        SELECT 'large object', true, 'LARGE OBJECT', oid, oid::text, lomowner, lomacl
        FROM pg_description JOIN pg_largeobject_metadata ON oid = objoid
        WHERE classoid = 'pg_largeobject'::regclass AND description = '@name@'
          AND lomowner = (SELECT nspowner FROM pg_namespace WHERE nspname = '@name@')
        UNION ALL
        SELECT 'extension', extnamespace = 'pg_catalog'::regnamespace, 'ROUTINE', p.oid, p.oid::regprocedure::text,
          proowner, coalesce(proacl, acldefault('f', proowner))
        FROM pg_extension e JOIN pg_depend ON refclassid = e.tableoid AND refobjid = e.oid AND deptype = 'e'
          JOIN pg_proc p ON classid = p.tableoid AND objid = p.oid
        WHERE extname = 'pg_walinspect') objects (place, ours, kind, id, object, owner, acl),
        aclexplode(nullif(acl, '{}'))
      WHERE grantee <> owner AND CASE place
        WHEN 'schema' THEN grantee <> (SELECT nspowner FROM pg_namespace WHERE nspname = '@name@')
          AND NOT (grantee = 'pg_database_owner'::regrole AND CASE kind
            WHEN 'SCHEMA' THEN privilege_type = 'USAGE'
            ELSE privilege_type = 'SELECT' AND (SELECT relkind IN ('r', 'S') FROM pg_class WHERE oid = id) END)
        WHEN 'large object' THEN (grantee, privilege_type) <> (0, 'SELECT')
        ELSE grantee <> 'pg_read_server_files'::regrole AND NOT EXISTS (
          SELECT FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid
          WHERE evtname ^@ 'tidemark_' AND f.proowner = grantee) END\
      """;

  /** The role whose relay reads the log. After a change of role, its nodes may still be at work. */
  static final String SLOT_HOLDER =
      """
      (SELECT usesysid FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
       WHERE slot_name = '@name@')\
      """;

  private static final String HOLDERS =
      """
      SELECT place, ours, string_agg(DISTINCT holder, ', ' ORDER BY holder) FROM (%s) strays
      WHERE place <> 'schema' OR grantee IS DISTINCT FROM %s
        AND grantee <> (SELECT oid FROM pg_roles WHERE rolname = current_user)
      GROUP BY place, ours ORDER BY place
      """
          .formatted(SQL, SLOT_HOLDER);

  private StrayGrants() {}

  public static List<Problem> problems(Database database, Names names) {
    return database.query(
        names.sql(HOLDERS),
        row -> problem(names, row.getString(1), row.getBoolean(2), row.getString(3)));
  }

  private static Problem problem(Names names, String place, boolean ours, String holders) {
    String cause =
        switch (place) {
          case "extension" ->
              "the functions of pg_walinspect, which show the log of every database, are granted to "
                  + holders;
          case "large object" -> "Tidemark's large objects have needless grants to " + holders;
          default ->
              "the schema %s or its objects have needless grants to %s"
                  .formatted(names.object(), holders);
        };
    return ours
        ? new Problem(
                cause, "have an administrator run the script that `tidemark check --sql` prints")
            .fixedByScript()
        : Problem.note(cause, "Tidemark did not make that extension, so revoke what is not meant");
  }
}
