package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.postgres.connection.Database;
import java.util.Comparator;
import java.util.List;

/** Lists the tables. It uses statistics only: asking for a real size would wait behind DDL. */
public final class TableList {
  private TableList() {}

  public static List<Listing> of(Database database) {
    return IllegibleNames.without(database, () -> legible(database));
  }

  private static List<Listing> legible(Database database) {
    String sql =
        """
        SELECT n.nspname, c.relname, c.oid,
          c.relpages::bigint + coalesce((SELECT relpages FROM pg_class WHERE oid = c.reltoastrelid), 0),
          c.reltuples::bigint, pg_stat_get_live_tuples(c.oid),
          pg_stat_get_tuples_inserted(c.oid) + pg_stat_get_tuples_updated(c.oid)
            + pg_stat_get_tuples_deleted(c.oid), c.relhassubclass,
          c.relpages, %s
        %s AND c.relkind IN ('r', 'p')
        """
            .formatted(PartitionTrees.COLUMNS, Inventory.LEGIBLE_TABLES);
    PartitionTrees trees = new PartitionTrees();
    List<Listing> tables =
        database.query(
            sql,
            row -> {
              long measuredBytes = row.getLong(4) * 8192;
              long measuredRows = row.getLong(5);
              // Only values out of line make a row larger than a page. Without this floor, a
              // bloated
              // table would pass for one of a few huge rows.
              long pages = row.getLong(9);
              long rows = Math.max(pages, Math.max(measuredRows, row.getLong(6)));
              long rowBytes =
                  measuredRows > 0 ? measuredBytes / Math.max(pages, measuredRows) : 100;
              TableName name = new TableName(row.getString(1), row.getString(2));
              long bytes = Math.max(measuredBytes, rows * rowBytes);
              trees.add(row.getLong(3), name, row);
              return new Listing(
                  name,
                  row.getLong(3),
                  bytes,
                  rows,
                  row.getLong(7),
                  row.getBoolean(8),
                  List.of(),
                  Attachment.NONE);
            });
    return tables.stream()
        .filter(trees::isLeaf)
        .map(trees::attach)
        .sorted(Comparator.comparing(Listing::name))
        .toList();
  }
}
