package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.ExclusionCheck;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives {@link ExclusionCheck} what they need from the catalog, for the rows of one query. */
public final class ExclusionLookup {
  /** The schemas, and then the names, of the tables that {@code c} is a partition of. */
  public static final String PARENTS =
      """
      (WITH RECURSIVE line (oid) AS (
         SELECT c.oid WHERE c.relispartition
         UNION ALL SELECT inhparent FROM line JOIN pg_inherits ON inhrelid = line.oid)
       SELECT coalesce(array_agg(s.nspname::text) || array_agg(p.relname::text), '{}')
       FROM line JOIN pg_class p USING (oid) JOIN pg_namespace s ON s.oid = p.relnamespace
       WHERE p.oid <> c.oid)
      """;

  private final Database database;
  private final SourceOptions options;
  private @Nullable List<TableName> all;

  public ExclusionLookup(Database database, SourceOptions options) {
    this.database = database;
    this.options = options;
  }

  /** The columns that {@link #about} needs of {@code c}. */
  public static String columns(Names names) {
    return PARENTS + " AS parents, " + names.sql(Originals.LISTED) + " AS originals";
  }

  /** For a row that begins with a table's schema and name, and has the {@link #columns}. */
  public Optional<Problem> about(ResultSet row) throws SQLException {
    TableName name = name(row);
    List<String> originals = Inventory.texts(row, "originals");
    List<TableName> parents = parents(row, row.findColumn("parents"));
    return options
        .exclusionCheck()
        .about(name, parents, this::all)
        .or(() -> Originals.problem(name, parents, originals, options.patterns()));
  }

  static List<TableName> parents(ResultSet row, int parentsColumn) throws SQLException {
    String[] parts = (String[]) row.getArray(parentsColumn).getArray();
    int count = parts.length / 2;
    return IntStream.range(0, count)
        .mapToObj(index -> new TableName(parts[index], parts[count + index]))
        .toList();
  }

  private List<TableName> all() {
    if (all == null) {
      all = List.copyOf(Inventory.names(database, "'r', 'p', 'm', 'f'").values());
    }
    return all;
  }

  private static TableName name(ResultSet row) throws SQLException {
    return new TableName(row.getString(1), row.getString(2));
  }
}
