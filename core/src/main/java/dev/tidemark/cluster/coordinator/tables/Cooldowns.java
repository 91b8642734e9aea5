package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Tables that are left alone for now. Progress trails the log, so after a mark a table looks
 * unchanged until its shards have got that far.
 */
final class Cooldowns {
  private final ProgressView progress;
  private final Map<Placement.Id, Hold> cooldowns = new HashMap<>();

  /** Of each shard's report, from before any of this round's lanes were read. */
  private final Map<Integer, Integer> epochs = new HashMap<>();

  private record Hold(List<Integer> shards, long pos, long untilMillis) {}

  Cooldowns(ProgressView progress) {
    this.progress = progress;
  }

  /** Until each of the table's shards has reached the position, and the time has come. */
  void hold(Placement placement, long pos, long untilMillis) {
    cooldowns.put(placement.id(), new Hold(placement.shards(), pos, untilMillis));
  }

  /** Call this before reading lanes, so that they are at least as new as the positions. */
  void release(long nowMillis) {
    epochs.clear();
    cooldowns
        .values()
        .removeIf(hold ->
            nowMillis >= hold.untilMillis()
                && hold.shards().stream().allMatch(shard -> progress.pos(shard) >= hold.pos()));
  }

  /**
   * The table's lanes, unless it is held, or one of its shards has yet to reach what another has
   * acted on. That may be the mark of an earlier coordinator, whose holds have gone with it.
   */
  Optional<List<LaneProgress>> lanesIfDue(Placement placement) {
    if (held(placement)) {
      return Optional.empty();
    }
    placement.shards().forEach(this::epoch);
    long reached = placement.shards().stream().mapToLong(progress::pos).min().orElseThrow();
    // A shard begins where its first relay did, so until it has reported it may yet miss a start.
    if (reached == 0 && placement.lanes() > 1) {
      return Optional.empty();
    }
    List<LaneProgress> lanes = progress.lanes(placement);
    for (LaneProgress lane : lanes) {
      long ownPos = progress.pos(placement.shards().get(lane.lane()));
      if (reached < lane.generation() && lane.generation() <= ownPos) {
        return Optional.empty();
      }
    }
    return Optional.of(lanes);
  }

  /**
   * Whether the table's lanes may be of another history, whose generations mean nothing in this.
   */
  boolean isOutdated(Placement placement, int epoch) {
    return placement.shards().stream()
        .map(this::epoch)
        .anyMatch(reported -> reported != 0 && reported != epoch);
  }

  private int epoch(int shard) {
    return epochs.computeIfAbsent(
        shard, _ -> progress.shard(shard).map(ShardProgress::epoch).orElse(0));
  }

  boolean held(Placement placement) {
    return cooldowns.containsKey(placement.id());
  }
}
