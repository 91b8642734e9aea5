package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings a forgotten lane back for the truncate that takes its kept rows. It is then forgotten
 * again, so the shard remembers it, or a late repeat of the mark would use that seq twice.
 */
final class Reclaims {
  /** Each checkpoint has them all. A repeat would have to be later than so many others. */
  private static final int MOST = 500;

  private final List<Placement.Slot> done;

  Reclaims(List<Placement.Slot> saved) {
    done = new ArrayList<>(saved);
  }

  List<Placement.Slot> save() {
    return List.copyOf(done);
  }

  /** Whether this shard is to obey the mark, which it then counts as done. */
  boolean admit(Mark.Reclaim mark, ShardContext shard, Lanes lanes) {
    Placement old = mark.capture().placement();
    Placement.Slot slot = old.slot(mark.lane());
    if (mark.epoch() != shard.epoch
        || old.shards().get(mark.lane()) != shard.index
        || done.contains(slot)
        || lanes.all().stream().anyMatch(lane -> lane.slot.equals(slot) || follows(lane, old))) {
      return false;
    }
    done.add(slot);
    if (done.size() > MOST) {
      done.removeFirst();
    }
    return true;
  }

  private static boolean follows(LaneState lane, Placement old) {
    return lane.placement.table().equals(old.table())
        && lane.placement.topic().equals(old.topic())
        && lane.placement.version() > old.version();
  }

  /** For a blank lane. */
  static void empty(LaneState lane, Mark.Reclaim mark) {
    LaneOutput output = lane.output;
    output.emitter.restore(
        new LaneEmitter.Saved(mark.seq(), mark.earlySeq(), mark.seq() + 1, Digest.EMPTY));
    output.setCapture(mark.capture());
    lane.setTable(mark.capture());
    output.note(Rows.Fact.WRITTEN);
    output.note(Rows.Fact.DISOWNED);
    output.empty(new LaneOutput.Cause.Retire());
    // The name's later placement has answered for its events since, so there is no gap.
    lane.note(new Events.Start(true));
    lane.note(Events.Simple.MOVE);
    lane.move(new Work.Retired(false));
    lane.shard.mustSave = true;
  }
}
