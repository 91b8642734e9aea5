package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a shard's topics have turned out to lack, once a successor has caught up with them.
 *
 * @param broken the tables whose changes above {@code brokenPos} may not have reached their topics
 * @param forgotten the lanes of dropped tables whose topics have holes, with their last reports
 */
public record OutputLosses(Set<String> broken, long brokenPos, Holes holes, List<Lane> forgotten) {

  /** Returns whether any lane is concerned. */
  boolean inflict(Lanes lanes, TableEvents events) {
    Set<String> holed = new HashSet<>(holes.tables());
    // With its lane back, a dropped table gets its truncate again, and a namesake goes on from
    // that.
    for (Lane ended : forgotten) {
      ShardProgress last = requireNonNull(ended.lastReport());
      Map<TableName, Shape> shapes = Map.of(ended.capture().name(), ended.capture().shape());
      for (SavedLane saved : MergerState.salvaged(last, last.pos(), 0, shapes).lanes()) {
        lanes.bringBack(saved);
        holed.add(saved.placement().table().toString());
      }
    }
    boolean any = false;
    for (LaneState lane : lanes.all()) {
      String table = lane.placement.table().toString();
      boolean lost = holed.contains(table);
      if (lost || broken.contains(table)) {
        if (lost) {
          LaneRestarter.doubtDeletes(lane);
        }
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
