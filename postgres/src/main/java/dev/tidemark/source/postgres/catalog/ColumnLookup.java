package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.TableColumns;
import dev.tidemark.source.TableColumns.Member;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds tables' columns as they are now. It takes no lock on the tables. */
public record ColumnLookup(Database database, Names names) {
  /**
   * A column that is as its table was made has the same writer as the link to the table's row type.
   * The system columns would not do, as a grant writes their rows too.
   */
  private static final String COLUMNS =
      """
      SELECT c.oid, n.nspname, c.relname, a.attnum, a.attname,
        NOT has_column_privilege(c.oid, a.attnum, 'SELECT'), NOT has_schema_privilege(n.oid, 'USAGE'),
        coalesce(age(a.xmin) BETWEEN 0 AND (
          SELECT age(catalog_xmin) FROM pg_replication_slots WHERE slot_name = '@name@'), false)
        AND NOT EXISTS (SELECT FROM pg_depend d WHERE d.classid = 'pg_type'::regclass
          AND d.objid = c.reltype AND d.deptype = 'i' AND d.xmin = a.xmin)
      FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
      WHERE c.oid = ANY (?::bigint[]::oid[]) ORDER BY c.oid, a.attnum
      """;

  private record Table(long relation, TableName name) {}

  /**
   * Of the included tables that have excluded columns, and the published ones that the role may not
   * read whole. It may have lost a right while no node was there to tell the log.
   */
  public List<TableColumns> ofListed(SourceOptions options) {
    record Listed(Table table, boolean partial) {}
    options.exclusions().refresh();
    String sql =
        "SELECT c.oid, n.nspname, c.relname, NOT has_table_privilege(c.oid, 'SELECT') AND "
            + Inventory.PUBLISHED
            + Inventory.TABLES
            + " AND c.relkind = 'r'";
    return of(
        database
            .query(
                sql,
                row ->
                    new Listed(
                        new Table(
                            row.getLong(1), new TableName(row.getString(2), row.getString(3))),
                        row.getBoolean(4)),
                names.object())
            .stream()
            .filter(one ->
                one.partial()
                    || options.hidesColumns(one.table().relation(), one.table().name())
                    || options.exclusions().hasDropped(one.table().relation(), one.table().name()))
            .map(one -> one.table().relation())
            .toList());
  }

  public List<TableColumns> of(List<Long> relations) {
    record Found(
        Table table,
        int number,
        String name,
        boolean ungranted,
        boolean shutOut,
        boolean altered) {}
    long[] wanted = relations.stream().mapToLong(Long::longValue).toArray();
    Map<Long, GeneratedColumns> generated = GeneratedColumns.take(database, wanted);
    Map<Table, List<Member>> tables = new LinkedHashMap<>();
    Set<Table> shutOut = new HashSet<>();
    for (Found found :
        database.query(
            names.sql(COLUMNS),
            row ->
                new Found(
                    new Table(row.getLong(1), new TableName(row.getString(2), row.getString(3))),
                    row.getInt(4),
                    row.getString(5),
                    row.getBoolean(6),
                    row.getBoolean(7),
                    row.getBoolean(8)),
            (Object) wanted)) {
      if (found.shutOut()) {
        shutOut.add(found.table());
      }
      GeneratedColumns own =
          generated.getOrDefault(found.table().relation(), GeneratedColumns.NONE);
      tables
          .computeIfAbsent(found.table(), _ -> new ArrayList<>())
          .add(
              new Member(
                  found.number(),
                  found.name(),
                  own.inputsOf(found.name()),
                  found.ungranted(),
                  own.withoutInputs().contains(found.name()),
                  found.altered()));
    }
    List<TableColumns> all = new ArrayList<>();
    tables.forEach((table, columns) ->
        all.add(
            new TableColumns(table.relation(), table.name(), columns, shutOut.contains(table))));
    return all;
  }
}
