package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.postgres.connection.Database;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tables that have partitions. They are few, so reading them once costs less than walking up
 * from each of thousands of partitions.
 */
public final class PartitionedTables {
  private record Table(long relation, TableName name, long parent) {}

  private final Database database;
  private final Map<Long, Table> tables = new HashMap<>();

  public PartitionedTables(Database database) {
    this.database = database;
  }

  /**
   * This table and those above it; none for relation zero. The catalog is read at the first call
   * that needs it, so it knows a parent that was made just before its partition was listed.
   */
  public List<TableName> line(long relation) {
    if (relation != 0 && tables.isEmpty()) {
      read().forEach(table -> tables.put(table.relation(), table));
    }
    List<TableName> line = new ArrayList<>();
    for (Table table = tables.get(relation); table != null; table = tables.get(table.parent())) {
      line.add(table.name());
    }
    return List.copyOf(line);
  }

  private List<Table> read() {
    return database.query(
        """
        SELECT c.oid, nspname, relname, (SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid)
        FROM pg_partitioned_table JOIN pg_class c ON c.oid = partrelid
        JOIN pg_namespace n ON n.oid = relnamespace
        """,
        row ->
            new Table(
                row.getLong(1), new TableName(row.getString(2), row.getString(3)), row.getLong(4)));
  }
}
