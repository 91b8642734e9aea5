package dev.tidemark.control;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;

/**
 * Tells by their effects whether mergers have met an operator's marks. A position beyond a mark
 * does not show that, as the mark may lie in a gap.
 */
final class RequestEffects {
  private record LaneId(Placement table, int shard) {}

  private record Seen(int epoch, LaneProgress lane) {}

  private final List<ShardProgress> shards;
  private final Map<LaneId, Seen> lanes = new HashMap<>();

  /** Keeps what progress says now. */
  RequestEffects(ProgressView progress, int shardCount) {
    shards = progress.reports(shardCount).toList();
    for (ShardProgress shard : shards) {
      for (LaneProgress lane : shard.lanes()) {
        lanes.put(new LaneId(lane.placement(), shard.shard()), new Seen(shard.epoch(), lane));
      }
    }
  }

  /** Whether this lacks the effect of a mark that was written after {@code before}. */
  boolean lack(Mark mark, RequestEffects before) {
    return switch (mark) {
      case Mark.PauseAll all ->
          shards.stream().anyMatch(shard -> shard.paused() != all.paused())
              || lanes.values().stream().anyMatch(now -> now.lane().paused() != all.paused());
      case Mark.Pause one ->
          anyLane(one.placement(), this, (_, now) -> now.lane().paused() != one.paused());
      case Mark.Resnapshot one -> anyLane(one.placement(), before, RequestEffects::staysFailed);
      case Mark.FreshCopy one ->
          anyLane(
              one.placement(), before, (old, now) -> staysFailed(old, now) || keepsRows(old, now));
      default -> false;
    };
  }

  private boolean anyLane(Placement table, RequestEffects before, BiPredicate<Seen, Seen> test) {
    return table.shards().stream()
        .map(shard -> new LaneId(table, shard))
        .anyMatch(id -> {
          Seen old = before.lanes.get(id);
          Seen now = lanes.get(id);
          return old != null && now != null && test.test(old, now);
        });
  }

  /** A gap repairs every other table by itself. */
  private static boolean staysFailed(Seen old, Seen now) {
    return now.lane().state() == TableState.FAILED
        && (now.lane().generation() == old.lane().generation() || now.epoch() != old.epoch());
  }

  private static boolean keepsRows(Seen old, Seen now) {
    return now.lane().firstSeq() <= old.lane().seq()
        && now.lane().state() != TableState.RETIRED
        && (now.epoch() != old.epoch() || !Objects.equals(now.lane().gap(), old.lane().gap()));
  }
}
