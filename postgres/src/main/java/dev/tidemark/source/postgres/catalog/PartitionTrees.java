package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives listed tables their parents. The partitioned tables come in the same query, so both are of
 * one moment, and walking up here costs less than in SQL for each of thousands of partitions. The
 * result must equal that of {@code attachments} in describe.sql.
 */
public final class PartitionTrees {
  /** For the select list of a query over {@link Inventory#TABLES}. */
  public static final String COLUMNS =
      """
      c.relkind = 'p' AS partitioned,
      CASE WHEN c.relispartition THEN (
        SELECT concat(inhparent, ':', xmin) FROM pg_inherits
        WHERE inhrelid = c.oid AND NOT inhdetachpending) END AS link,
      CASE WHEN c.relkind = 'p' THEN (
        SELECT partdefid FROM pg_partitioned_table WHERE partrelid = c.oid) END AS default_partition,
      c.relkind = 'p' AND EXISTS (
        SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary AND indisvalid) AS keyed
      """;

  private record Parent(TableName name, long defaultPartition, boolean keyed) {}

  private final Map<Long, Parent> parents = new HashMap<>();

  /** For each partition, its parent's id and the transaction that attached it. */
  private final Map<Long, String> links = new HashMap<>();

  /** Takes a row with {@link #COLUMNS}. */
  public void add(long relation, TableName name, ResultSet row) throws SQLException {
    String link = row.getString("link");
    if (link != null) {
      links.put(relation, link);
    }
    if (row.getBoolean("partitioned")) {
      parents.put(
          relation, new Parent(name, row.getLong("default_partition"), row.getBoolean("keyed")));
    }
  }

  public boolean isLeaf(Listing table) {
    return !parents.containsKey(table.relation());
  }

  /** Once all rows have been added. */
  public Listing attach(Listing table) {
    List<TableName> line = new ArrayList<>();
    Attachment attachment = Attachment.NONE;
    long top = table.relation();
    for (String link = links.get(top); link != null; link = links.get(top)) {
      long above = Long.parseLong(link, 0, link.indexOf(':'), 10);
      Parent parent = parents.get(above);
      if (parent == null) {
        break;
      }
      line.add(parent.name());
      boolean catchAll = attachment.catchAll() || parent.defaultPartition() == top;
      attachment = new Attachment(above, link + " " + attachment.stamp(), catchAll, parent.keyed());
      top = above;
    }
    return new Listing(
        table.name(),
        table.relation(),
        table.bytes(),
        table.rows(),
        table.writes(),
        table.hasChildren(),
        List.copyOf(line),
        attachment);
  }
}
