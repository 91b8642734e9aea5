package dev.tidemark.recovery;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** What Kafka still has of a pipeline. */
public interface Remains {
  int shards();

  /** With those that have their partitions, and are not at work yet. */
  default int preparedShards() {
    return shards();
  }

  /** Whether {@link #catalog} throws until it has been rebuilt. */
  boolean isCatalogLost();

  /** Whether the catalog has lost its end, and was not just deleted. */
  boolean hasCatalogGoneBack();

  /** Whether the journal is known to end with a batch from this run of the source. */
  default boolean hasJournaled(long boot) {
    return false;
  }

  /** Whether Kafka may have restarted since the last merged batches, as any restore needs. */
  default boolean mayHaveRestarted() {
    return false;
  }

  Catalog catalog();

  /**
   * Fills a lost catalog with the placements that other topics tell of, and with this binding. Its
   * epoch is raised above any that the catalog is known to have had.
   */
  void rebuildCatalog(Catalog.Binding binding);

  ProgressView progress();

  /** Each table's columns and key, as consumers were last told. */
  Map<TableName, Shape> lastShapes();

  /** The tables that consumers know of, unless they were told of its end. */
  default Set<TableName> unendedTables() {
    return Set.of();
  }

  /** The highest seq at which any lane has been described. It is so wherever its seq jumps. */
  long describedSeq();

  /** Whether the lane's topic lacks the last records that a report at this position has counted. */
  default boolean lacksLastRecords(LaneProgress lane, long pos) {
    return false;
  }

  /** Lets the pipeline use these tables' topics, though they were deleted and made again. */
  default void readoptTopics(List<Placement> tables) {}

  /** Fences the shard's earlier owners. */
  ShardLog openShard(int shard, String owner);

  /**
   * Opens each shard of a range for this use, and returns the results in order. Uses may overlap.
   */
  default <T> List<T> withShards(
      int from, int to, String owner, BiFunction<Integer, ShardLog, T> use) {
    return IntStream.range(from, to).mapToObj(shard -> withShard(shard, owner, use)).toList();
  }

  default <T> T withShard(int shard, String owner, BiFunction<Integer, ShardLog, T> use) {
    try (ShardLog log = openShard(shard, owner)) {
      return use.apply(shard, log);
    }
  }
}
