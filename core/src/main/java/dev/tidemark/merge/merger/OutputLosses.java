package dev.tidemark.merge.merger;

import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.output.RecordFlags;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a shard's topics have turned out to lack, once a successor has caught up with them.
 *
 * @param broken the tables whose changes above {@code brokenPos} may not have reached their topics
 * @param forgotten the last reports of the dropped tables whose topics have holes
 */
public record OutputLosses(
    Set<String> broken, long brokenPos, Holes holes, List<ShardProgress> forgotten) {

  /** Returns whether any lane is concerned. */
  boolean inflict(Lanes lanes, TableEvents events) {
    Set<String> holed = new HashSet<>(holes.tables());
    // With its lane back, a dropped table gets its truncate again, and a namesake goes on from
    // that.
    for (ShardProgress last : forgotten) {
      for (SavedLane saved : MergerState.salvaged(last).lanes()) {
        lanes.bringBack(saved);
        holed.add(saved.placement().table().toString());
      }
    }
    boolean any = false;
    for (LaneState lane : lanes.all()) {
      String table = lane.placement.table().toString();
      boolean lost = holed.contains(table);
      if (lost || broken.contains(table)) {
        events.broken(lane);
        lane.emitter.release(RecordFlags.LAST);
        long pos = lost ? 0 : Math.max(0, Math.min(brokenPos, lane.shard.pos() - 1));
        lane.interrupt(pos, LaneState.Damage.LOST);
        any = true;
      }
      // No row depends on early, so nothing is copied again.
      if (holes.inEarly() && lane.emitter.save().earlySeq() > 0) {
        events.lostEarly(lane);
        lane.announceGap(0, Math.max(lane.shard.pos(), lane.shard.committedPos));
        lane.unreported = true;
        any = true;
      }
    }
    return any;
  }
}
