package dev.tidemark.source.postgres.setup;

import dev.tidemark.config.TablePatterns;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceOptions.Patterns;
import dev.tidemark.source.postgres.catalog.IllegibleNames;
import dev.tidemark.source.postgres.catalog.Inventory;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A right that Tidemark's role needs in order to read the tables that have yet to be made.
 * PostgreSQL cannot limit one to a pattern, or to some columns.
 *
 * @param scope what comes before GRANT or REVOKE
 * @param exact whether it opens nothing that the config or the present grants keep back
 */
record FutureGrant(String scope, String privilege, boolean exact) {
  /** Who owns each schema, or a table in it, and whether the role may read what they will make. */
  private static final String PLACES =
      """
      WITH owners (owner, namespace, partly) AS (
        SELECT relowner, n.oid,
          has_any_column_privilege(c.oid, 'SELECT') AND NOT has_table_privilege(c.oid, 'SELECT')
        %s AND c.relkind IN ('r', 'p')
        UNION ALL
        SELECT CASE pg_get_userbyid(nspowner) WHEN 'pg_database_owner' THEN datdba ELSE nspowner END, n.oid, false
        FROM pg_namespace n, pg_database
        WHERE datname = current_database() AND nspname !~ '^(pg_|tidemark_|information_schema$)')
      SELECT pg_get_userbyid(owner), nspname, bool_or(bool_or(partly)) OVER (PARTITION BY nspname),
        has_schema_privilege(n.oid, 'USAGE'),
        pg_has_role('pg_read_all_data', 'USAGE') OR pg_has_role(owner, 'USAGE') OR EXISTS (
          SELECT FROM pg_default_acl, aclexplode(defaclacl)
          WHERE defaclrole = owner AND defaclnamespace IN (0, n.oid) AND defaclobjtype = 'r'
            AND privilege_type = 'SELECT' AND (grantee = 0 OR pg_has_role(grantee, 'USAGE')))
      FROM owners JOIN pg_namespace n ON n.oid = namespace
      WHERE NOT ARRAY[nspname, pg_get_userbyid(owner)] && %s
      GROUP BY owner, nspname, n.oid ORDER BY 1, 2
      """
          .formatted(Inventory.LEGIBLE_TABLES, IllegibleNames.FOUND);

  private record Place(
      String owner, String schema, boolean partlyGranted, boolean usable, boolean readable) {}

  static Set<FutureGrant> missing(Database database, Patterns patterns) {
    var _ = IllegibleNames.search(database);
    List<Place> places =
        database.query(
            PLACES,
            row ->
                new Place(
                    row.getString(1),
                    row.getString(2),
                    row.getBoolean(3),
                    row.getBoolean(4),
                    row.getBoolean(5)));
    boolean everySchema =
        patterns.exclude().isEmpty()
            && matchAllOf(patterns.include(), "")
            && places.stream().noneMatch(Place::partlyGranted);
    Set<FutureGrant> grants = new LinkedHashSet<>();
    for (Place place : places) {
      if (patterns.include().stream().noneMatch(one -> one.contains("*") && mayMatchIn(one, place))
          || matchAllOf(patterns.exclude(), place.schema)) {
        continue;
      }
      boolean exact =
          matchAllOf(patterns.include(), place.schema)
              && patterns.exclude().stream().noneMatch(one -> mayMatchIn(one, place))
              && !place.partlyGranted;
      String schema = "SCHEMA " + Names.quote(place.schema);
      String scope = "ALTER DEFAULT PRIVILEGES FOR ROLE " + Names.quote(place.owner) + " ";
      if (!place.usable) {
        grants.add(new FutureGrant("", "USAGE ON " + schema, exact));
      }
      if (!place.readable && everySchema) {
        grants.add(new FutureGrant(scope, "SELECT ON TABLES", true));
        grants.add(new FutureGrant(scope, "USAGE ON SCHEMAS", true));
      } else if (!place.readable) {
        grants.add(new FutureGrant(scope + "IN " + schema + " ", "SELECT ON TABLES", exact));
      }
    }
    return grants;
  }

  String grant(String role) {
    return scope + "GRANT " + privilege + " TO " + Names.quote(role);
  }

  String revoke(String role) {
    return scope + "REVOKE " + privilege + " FROM " + Names.quote(role);
  }

  private static boolean matchAllOf(List<String> patterns, String schema) {
    return new TablePatterns(patterns.stream().filter(one -> one.endsWith("*")).toList())
        .matches(new TableName(schema, ""));
  }

  private static boolean mayMatchIn(String pattern, Place place) {
    String prefix = new TableName(place.schema, "").toString();
    int star = pattern.indexOf('*');
    return pattern.startsWith(prefix)
        || (star >= 0 && prefix.startsWith(pattern.substring(0, star)));
  }
}
