package dev.tidemark.source.postgres.catalog;

import dev.tidemark.source.Source.Problem;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The included tables as they stand, for {@code check}, which must work before set-up. */
public record Inventory(List<Table> tables, SourceOptions options, String role) {
  /** The user's tables, as {@code c} with schema {@code n}. */
  public static final String TABLES =
      """
       FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
      WHERE c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
        AND NOT (c.relname = 'tidemark_state' AND starts_with(n.nspname, 'tidemark_'))
      """;

  public static final String READABLE =
      "has_schema_privilege(c.relnamespace, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')";

  /** Whether {@code c} is in the publication that a parameter names. */
  public static final String PUBLISHED =
      "EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication b ON b.oid = prpubid"
          + " WHERE prrelid = c.oid AND pubname = ?)";

  /** {@code restoreIdentity} is the clause that gives the table its present replica identity. */
  public record Table(
      TableName name,
      boolean ordinary,
      boolean logged,
      boolean fullIdentity,
      String restoreIdentity,
      boolean readable,
      boolean rowSecurity,
      List<String> columns,
      List<String> virtualColumns,
      List<String> unloggedColumns,
      boolean published,
      Optional<Problem> doubt) {

    /** One that is being captured goes on, as a guess must not end its output. */
    public boolean isHeldBack() {
      return doubt.isPresent() && !published;
    }
  }

  public static Inventory take(Database database, SourceOptions options, String role) {
    String columns =
        "ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0"
            + " AND NOT attisdropped";
    String sql =
        """
        SELECT n.nspname, c.relname, c.relkind = 'r', c.relpersistence = 'p', c.relreplident,
          (SELECT x.relname FROM pg_index JOIN pg_class x ON x.oid = indexrelid
           WHERE indrelid = c.oid AND indisreplident),
          %s, row_security_active(c.oid), %s), %2$s AND attgenerated = 'v'),
          %2$s AND attgenerated = 's' AND current_setting('server_version_num')::int < 180000),
          %4$s, %5$s
        %3$s AND c.relkind IN ('r', 'm', 'f') ORDER BY 1, 2
        """
            .formatted(READABLE, columns, TABLES, Doubter.PARENTS, PUBLISHED);
    Doubter doubter = new Doubter(database, options);
    List<Table> all =
        database.query(
            sql,
            row ->
                new Table(
                    new TableName(row.getString(1), row.getString(2)),
                    row.getBoolean(3),
                    row.getBoolean(4),
                    row.getString(5).equals("f"),
                    identityClause(row.getString(5), row.getString(6)),
                    row.getBoolean(7),
                    row.getBoolean(8),
                    List.of((String[]) row.getArray(9).getArray()),
                    List.of((String[]) row.getArray(10).getArray()),
                    List.of((String[]) row.getArray(11).getArray()),
                    row.getBoolean(13),
                    doubter.about(row, 12)),
            Names.of(options.pipeline()).object());
    return new Inventory(
        all.stream().filter(table -> options.included().test(table.name())).toList(),
        options,
        role);
  }

  public List<Problem> problems() {
    List<Problem> problems = new ArrayList<>();
    for (Table table : tables) {
      TableName name = table.name();
      if (table.isHeldBack()) {
        problems.add(table.doubt().orElseThrow());
        continue;
      }
      table
          .doubt()
          .map(
              doubt -> new Problem(doubt.cause() + "; it is being captured", doubt.remedy(), false))
          .ifPresent(problems::add);
      if (!table.ordinary()) {
        problems.add(
            new Problem(
                name + " is a materialized view or foreign table, which the log does not cover",
                "exclude it",
                false));
        continue;
      }
      Obstacles.inTable(
              name,
              table.logged(),
              table.fullIdentity(),
              table.virtualColumns(),
              table.columns(),
              options.excludedColumns().apply(name))
          .ifPresent(problems::add);
      Obstacles.forRole(name, role, table.readable(), table.rowSecurity()).ifPresent(problems::add);
      for (String column : table.unloggedColumns()) {
        if (!options.excludedColumns().apply(name).contains(column)) {
          problems.add(
              new Problem(
                  "%s is captured without its generated column %s".formatted(name, column),
                  "list it in exclude_columns, or use PostgreSQL 18, which logs it",
                  false));
        }
      }
    }
    return problems;
  }

  private static String identityClause(String identity, @Nullable String index) {
    if (index != null) {
      return "USING INDEX " + Names.quote(index);
    }
    return identity.equals("d") ? "DEFAULT" : "NOTHING";
  }
}
