package dev.tidemark.kafka;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A lane whose records are searched for excluded columns. Its figures must be older than the
 * search, so that the schemas of the records that they count are known.
 *
 * @param excluded the names that none of its records may have
 * @param former names that an excluded column once had here, and that another may have taken since
 * @param heirs by excluded column, the names that it may have had before a gap hid its renaming
 * @param gapPos the position after which the lane's latest gap begins; zero if it has none
 * @param gapEndPos where that gap ends
 * @param earlySeq of its last record in early
 * @param awaitsStart whether early may have a newer shape than any schema
 */
public record SoughtLane(
    Placement table,
    int index,
    Set<String> excluded,
    Set<String> former,
    Map<String, List<String>> heirs,
    long gapPos,
    long gapEndPos,
    long seq,
    long firstSeq,
    long earlySeq,
    boolean awaitsStart,
    Lineage lineage) {

  /**
   * What the lane can tell of other lanes' columns, or must learn from them.
   *
   * @param family the same for all names of one table, and for the partitions of one
   * @param ended whether its table was dropped or renamed, or is no longer captured
   * @param alwaysExcluded whether its excluded columns are known not to have been renamed from
   *     captured ones as they were excluded
   */
  public record Lineage(TableName family, boolean ended, boolean alwaysExcluded) {}

  public String name() {
    return table.table().toString();
  }

  public int shard() {
    return table.shards().get(index);
  }
}
