package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceAdmin.Problem;

/**
 * Another role's code that PostgreSQL could run as it plans a query on a table. The planner works
 * out the constant parts of each index and statistics object, with the rights of whoever asks.
 */
public final class OwnersCode {
  private static final String TAKE_OVER =
      "once you trust that code and all that it calls, make it the administrator's with ALTER ... OWNER TO";

  private OwnersCode() {}

  /**
   * Describes some such code of the table {@code c}, or is null. It does not count if its owner has
   * the rights of {@code runner} anyway, or those of the administrator.
   *
   * <p>A range's own function serves to estimate a predicate. Built-in objects have no
   * dependencies, yet some reach a user's code: one loads a partition key, and others, which no
   * index may call, cast their arguments. An implicit cast can decide which operator compares an
   * enum.
   */
  public static String sql(String runner) {
    return """
    (SELECT CASE getdatabaseencoding() WHEN 'UTF8' THEN words ELSE regexp_replace(words, '[^[:ascii:]]', '_', 'g') END
     FROM (
      WITH carriers (catalog, id, tree) AS (
        SELECT 'pg_class'::regclass, indexrelid, concat(indexprs, indpred) FROM pg_index
        WHERE indrelid = c.oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
        UNION ALL
        SELECT tableoid, oid, stxexprs::text FROM pg_statistic_ext WHERE stxrelid = c.oid AND stxexprs IS NOT NULL)
      SELECT catalog, id, refclassid, refobjid, unnest(CASE refclassid
          WHEN 'pg_proc'::regclass THEN ARRAY(SELECT proowner FROM pg_proc WHERE oid = refobjid)
          WHEN 'pg_operator'::regclass THEN (
            SELECT ARRAY[oprowner, (SELECT proowner FROM pg_proc WHERE oid = oprcode)]
            FROM pg_operator WHERE oid = refobjid)
          WHEN 'pg_type'::regclass THEN ARRAY(
            SELECT typowner FROM pg_type WHERE typtype = 'd' AND oid = ANY (%2$s)) END)
      FROM carriers, LATERAL (SELECT * FROM pg_depend WHERE classid = catalog AND objid = id OFFSET 0) uses
      UNION ALL
      SELECT catalog, id, 'pg_proc'::regclass, called, c.relowner
      FROM carriers, CAST('satisfies_hash_partition'::regproc AS oid) called
      WHERE strpos(tree, ':funcid ' || called || ' ') > 0
      UNION ALL
      SELECT catalog, id, 'pg_proc'::regclass, rngsubdiff::oid, (SELECT proowner FROM pg_proc WHERE oid = rngsubdiff)
      FROM carriers, pg_range WHERE rngtypid >= 16384 AND tree ~ concat(' (', rngtypid, '|', rngmultitypid, ') ')
      UNION ALL
      SELECT catalog, id, k.tableoid, k.oid, (SELECT proowner FROM pg_proc WHERE oid = castfunc)
      FROM carriers, pg_cast k WHERE catalog = 'pg_statistic_ext'::regclass AND k.oid >= 16384
      UNION ALL
      SELECT 'pg_class'::regclass, c.oid, k.tableoid, k.oid, e.typowner
      FROM pg_cast k, LATERAL (SELECT typowner FROM pg_type WHERE oid = castsource AND typtype = 'e' OFFSET 0) e,
        LATERAL (SELECT FROM pg_attribute a
                 WHERE attrelid = c.oid AND atttypid >= 16384 AND castsource = ANY (%3$s) OFFSET 0) held
      WHERE k.oid >= 16384 AND castcontext = 'i'
     ) code (catalog, id, used_catalog, used, author), LATERAL (SELECT concat(
       pg_describe_object(catalog, id, 0), ' uses ', pg_describe_object(used_catalog, used, 0))) told (words)
     WHERE NOT pg_has_role(author, %1$s, 'USAGE') AND NOT EXISTS (
       SELECT FROM pg_namespace WHERE nspname = '@name@' AND pg_has_role(author, nspowner, 'USAGE'))
     LIMIT 1)\
    """
        .formatted(runner, TypeParts.of("refobjid"), TypeParts.of("a.atttypid"));
  }

  static Problem readInOneScan(TableName name, String code) {
    String cause =
        " read in one scan by one connection, so that no other role's code runs as Tidemark's";
    String remedy = "for a faster copy, " + TAKE_OVER;
    return Problem.note("%s is%s (%s)".formatted(name, cause, code), remedy)
        .grouped(name, "tables are" + cause, remedy);
  }

  /** Plain {@code COPY} gives no generated column, and needs at least one of the others. */
  public static Problem unreadable(TableName name, String code) {
    return new Problem(
        "%s cannot be read: its captured columns need a query, which could run another role's code as Tidemark's (%s)"
            .formatted(name, code),
        "put its generated columns in exclude_columns, or, " + TAKE_OVER);
  }
}
