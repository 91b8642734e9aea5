package dev.tidemark.merge.merger;

import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Lane;
import java.util.List;

/** Trades a dropped table's lane for its {@link Tombstone}, and back. */
final class Tombstones {
  private Tombstones() {}

  /**
   * A lane with no capture goes too, as a late mark for a forgotten table makes one. A consumer
   * that is behind must still learn how far the lane came, and old reports are trimmed, so its last
   * one goes to the schemas topic, which is kept.
   */
  static void forget(LaneState lane, Tombstone tombstone) {
    LaneEmitter.Saved emitted = lane.emitter.save();
    boolean idle = lane.state() == TableState.RETIRED || !lane.hasCapture();
    boolean hasRows = !emitted.digest().equals(Digest.EMPTY);
    if (!idle
        || !tombstone
            .raised(lane.index, emitted.seq(), emitted.earlySeq(), hasRows)
            .equals(tombstone)) {
      return;
    }
    if (lane.hasCapture()) {
      end(lane, lane.capture(), lane.lane().freshSeq());
    } else if (hasOwnGap(lane, tombstone)) {
      if (lane.freshSeq() != 0 && !hasRows) {
        // A consumer may go by the latest last report alone, and must still find the kept rows.
        lane.emitter =
            new LaneEmitter(
                lane.shard,
                new LaneEmitter.Saved(emitted.seq(), emitted.earlySeq(), 1, Digest.EMPTY));
      }
      Shape none = new Shape(lane.placement.table(), 0, 0, List.of(), List.of(), List.of());
      Settings any = new Settings(Format.JSON, false, false, false, false);
      end(lane, new Capture(none, lane.placement, any, List.of()), 0);
    }
    lane.shard.forgotten.add(lane.placement.table());
  }

  /** A lane that a late mark has made lacks the seqs, and must not replace the last report. */
  private static boolean hasOwnGap(LaneState lane, Tombstone tombstone) {
    LaneEmitter.Saved emitted = lane.emitter.save();
    return lane.state() == TableState.RETIRED
        && lane.following.gap() != null
        && lane.index < tombstone.seqs().size()
        && emitted.seq() == tombstone.seqs().get(lane.index)
        && emitted.earlySeq() == tombstone.earlySeqs().get(lane.index);
  }

  private static void end(LaneState lane, Capture capture, long freshSeq) {
    ShardContext shard = lane.shard;
    long micros = shard.transaction.commitMicros();
    ShardProgress last =
        new ShardProgress(
            shard.index,
            shard.epoch,
            shard.pos(),
            micros,
            0,
            false,
            List.of(LaneReporter.report(lane)));
    lane.emitter.schema(new Lane(capture, lane.index, freshSeq, last));
  }

  /** A lane that was not forgotten is at or beyond the tombstone, and stays as it is. */
  static void revive(LaneState lane, Tombstone tombstone) {
    if (!lane.hasCapture() && lane.index < tombstone.seqs().size()) {
      LaneEmitter.Saved emitted = lane.emitter.save();
      long seq = Math.max(emitted.seq(), tombstone.seqs().get(lane.index));
      long earlySeq = Math.max(emitted.earlySeq(), tombstone.earlySeqs().get(lane.index));
      lane.emitter =
          new LaneEmitter(lane.shard, new LaneEmitter.Saved(seq, earlySeq, seq + 1, Digest.EMPTY));
      if (tombstone.leavesRows()) {
        lane.abandonOutput();
      }
      // Kept rows stand until this table starts, which it may never do.
      Tombstone.Kept kept = tombstone.keptIn(lane.index).orElse(null);
      if (kept != null && kept.seq() == seq) {
        lane.emitter =
            new LaneEmitter(
                lane.shard, new LaneEmitter.Saved(seq, earlySeq, kept.firstSeq(), kept.digest()));
      }
    }
  }
}
