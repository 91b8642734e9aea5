package dev.tidemark.source.postgres.catalog;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tools.jackson.core.type.TypeReference;

/**
 * The generated columns of one table. One such as {@code lower(mail)} gives away the column that it
 * is computed from, so it is excluded along with that column.
 *
 * @param inputs by generated column, the columns that its expression reads. None of those is itself
 *     generated, as PostgreSQL forbids that.
 */
public record GeneratedColumns(Map<String, Set<String>> inputs) {

  /**
   * An aggregate over a table's rows {@code g} of pg_attribute. Before 18 the log has no generated
   * column, so what one reads does not matter.
   */
  static final String SQL =
      """
      coalesce(json_object_agg(g.attname, ARRAY(
        SELECT i.attname FROM pg_attrdef e
          JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = e.oid
            AND d.refclassid = 'pg_class'::regclass AND d.refobjid = e.adrelid AND d.deptype = 'n'
          JOIN pg_attribute i ON i.attrelid = e.adrelid AND i.attnum = d.refobjsubid
        WHERE e.adrelid = g.attrelid AND e.adnum = g.attnum
          AND current_setting('server_version_num')::int >= 180000))
        FILTER (WHERE g.attgenerated <> '' AND NOT g.attisdropped), '{}')
      """;

  /** From a row that has {@link #SQL} as "generated". */
  static GeneratedColumns in(ResultSet row) throws SQLException {
    return new GeneratedColumns(
        Definition.JSON.readValue(row.getString("generated"), new TypeReference<>() {}));
  }

  /** These columns, and those that are generated from any of them. */
  public Set<String> widen(Set<String> excluded) {
    Set<String> all = new HashSet<>(excluded);
    inputs.forEach((column, read) -> {
      if (!Collections.disjoint(read, excluded)) {
        all.add(column);
      }
    });
    return all;
  }

  public Set<String> inputsOf(String column) {
    return inputs.getOrDefault(column, Set.of());
  }
}
