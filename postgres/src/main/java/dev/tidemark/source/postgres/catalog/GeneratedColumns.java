package dev.tidemark.source.postgres.catalog;

import dev.tidemark.source.postgres.connection.Database;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The generated columns of one table. One such as {@code lower(mail)} gives away the column that it
 * is computed from, so it is excluded along with that column.
 *
 * @param inputs by generated column, the columns that its expression reads. None of those is itself
 *     generated, as PostgreSQL forbids that.
 */
public record GeneratedColumns(Map<String, Set<String>> inputs) {
  public static final GeneratedColumns NONE = new GeneratedColumns(Map.of());

  /** Before 18 the log has no generated column, so what one reads does not matter. */
  private static final String SQL =
      """
      SELECT * FROM (
        SELECT g.attrelid, g.attname, i.attname FROM pg_attrdef e
        JOIN pg_attribute g ON g.attrelid = e.adrelid AND g.attnum = e.adnum AND g.attgenerated <> ''
        JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = e.oid
          AND d.refclassid = 'pg_class'::regclass AND d.refobjid = e.adrelid AND d.deptype = 'n'
        JOIN pg_attribute i ON i.attrelid = e.adrelid AND i.attnum = d.refobjsubid
        WHERE current_setting('server_version_num')::int >= 180000
        UNION ALL
        SELECT attrelid, attname, NULL FROM pg_attribute WHERE attgenerated <> '' AND NOT attisdropped
          AND current_setting('server_version_num')::int < 180000) links (relation, name, input)
      """;

  /** By relation, for each table that has any. */
  public static Map<Long, GeneratedColumns> take(Database database) {
    return query(database, SQL);
  }

  static Map<Long, GeneratedColumns> take(Database database, long[] relations) {
    return query(database, SQL + " WHERE relation = ANY (?::bigint[]::oid[])", (Object) relations);
  }

  private static Map<Long, GeneratedColumns> query(
      Database database, String sql, Object... parameters) {
    record Link(long relation, String column, @Nullable String input) {}
    Map<Long, GeneratedColumns> tables = new HashMap<>();
    for (Link link :
        database.query(
            sql, row -> new Link(row.getLong(1), row.getString(2), row.getString(3)), parameters)) {
      tables.merge(
          link.relation(),
          new GeneratedColumns(
              Map.of(link.column(), link.input() == null ? Set.of() : Set.of(link.input()))),
          GeneratedColumns::and);
    }
    return tables;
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

  /** What either of the two says. */
  public GeneratedColumns and(GeneratedColumns other) {
    Map<String, Set<String>> both = new HashMap<>();
    for (GeneratedColumns one : new GeneratedColumns[] {this, other}) {
      one.inputs.forEach(
          (column, read) -> both.computeIfAbsent(column, _ -> new HashSet<>()).addAll(read));
    }
    return new GeneratedColumns(both);
  }
}
