package dev.tidemark.model.progress;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tidemark.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every lane of a shard has emitted all its records up to {@code pos}.
 *
 * @param epoch rises when the source is restored or replaced, and positions start anew
 * @param commitMicros the source's time at {@code pos}
 * @param changes a running count of the source changes that the shard has merged
 * @param full whether {@code lanes} has every lane, or only those that differ from the last report
 * @param paused whether all copying is, that of future tables too
 * @param pausedTables the names that are paused one by one; null if they are as in the last report
 * @param rollCall for consumers alone, so null in a report that a node has read back
 * @param gap the latest stretch of the log that the shard has missed, also for tables with no lane
 * @param shardCount how many shards it has told consumers of; zero unless it has been read back
 */
public record ShardProgress(
    int shard,
    int epoch,
    long pos,
    long commitMicros,
    long changes,
    boolean full,
    List<LaneProgress> lanes,
    boolean paused,
    @Nullable List<TableName> pausedTables,
    @Nullable RollCall rollCall,
    LaneProgress.@Nullable Gap gap,
    int shardCount) {

  public ShardProgress withLanes(List<LaneProgress> others) {
    return new ShardProgress(
        shard,
        epoch,
        pos,
        commitMicros,
        changes,
        full,
        others,
        paused,
        pausedTables,
        rollCall,
        gap,
        shardCount);
  }

  /** Says nothing of any lane. */
  public static ShardProgress none(int shard) {
    return new ShardProgress(shard, 0, 0, 0, 0, true, List.of(), false, List.of(), null, null, 0);
  }

  /** The first once its shard starts blank, and the last with the lanes that it had. */
  public ShardProgress blank(int nextEpoch, long nextPos, List<LaneProgress> ended) {
    return new ShardProgress(
        shard, nextEpoch, nextPos, 0, 0, true, ended, paused, pausedTables, null, null, 0);
  }

  /** Whether the shard has merged no commit since it began, or began again after a loss. */
  @JsonIgnore
  public boolean isBlank() {
    return commitMicros == 0;
  }

  /** The last report of a lane that ends here. */
  public static ShardProgress ending(
      int shard, int epoch, long pos, long micros, LaneProgress lane) {
    return new ShardProgress(
        shard, epoch, pos, micros, 0, false, List.of(lane), false, null, null, null, 0);
  }
}
