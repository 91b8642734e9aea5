package dev.tidemark.merge.merger;

import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.progress.TableState;

/** Stops a lane whose output cannot go on from where it is, and gets it going again. */
final class LaneRestarter {
  private static final String FRESH = "run tidemark resnapshot --fresh";

  private LaneRestarter() {}

  /** The lane writes nothing more, not even a truncate, until {@link #resume}. */
  static void refuse(LaneState lane, String reason) {
    lane.unfollow();
    lane.fail(reason + ", then " + (lane.canTruncate() ? "run tidemark resnapshot" : FRESH), false);
    lane.refusedMillis = lane.shard.wallMillis.getAsLong();
  }

  /**
   * Empties a damaged lane where its format allows; else the next repair settles it. Rows that no
   * copy may bring back stay until {@link #resume}.
   */
  static void heal(LaneState lane) {
    boolean lost = lane.damage() == LaneState.Damage.LOST;
    if (lane.isKnown() && lane.refusedMillis == 0) {
      if (keepsRows(lane, lost)) {
        lane.noteWritten();
        lane.owesTruncate = true;
        lane.refusedMillis = lost ? lane.shard.wallMillis.getAsLong() : 0;
      } else {
        if (lost) {
          lane.emitter.jump(lane.shard.wallMillis.getAsLong(), lane.shard.unreplayedSeqs());
        }
        // Even an empty table needs the record, as only a truncate may move seq or pos like this.
        lane.owesTruncate = false;
        lane.forceTruncate();
      }
    } else if (!lane.isKnown() && lane.emitter.save().seq() > 0) {
      // It goes on from a tombstone, whose records have positions of the earlier history.
      lane.owesTruncate |= !lost;
    }
    lane.healed();
  }

  /**
   * Emits the truncate that was put off, if any. Records that were sent beside a refused one may
   * have been seen, so their seqs are not reused.
   */
  static void resume(LaneState lane) {
    if (lane.refusedMillis != 0) {
      lane.emitter.jump(lane.refusedMillis, 0);
    }
    if (lane.refusedMillis != 0 || (lane.owesTruncate && lane.isKnown())) {
      lane.refusedMillis = 0;
      lane.owesTruncate = false;
      lane.forceTruncate();
      lane.shard.resumed = true;
    }
  }

  /**
   * Another history may lack a table that keeps its rows when it is dropped. After a loss, though,
   * a lane that was running does not know where its topic ends, and so could not report it.
   */
  private static boolean keepsRows(LaneState lane, boolean lost) {
    return lane.canTruncate()
        && lane.emitter.save().digest().rows() != 0
        && (lane.state() == TableState.RETIRED
            || (!lost && lane.capture().settings().keepOnDrop()));
  }

  static void resnapshot(LaneState lane, boolean fresh) {
    if (!Transition.RESNAPSHOT.leaves(lane.state())) {
      return;
    }
    lane.move(Transition.RESNAPSHOT);
    lane.approveNextStart();
    resume(lane);
    if (fresh && lane.isKnown() && lane.canTruncate()) {
      truncate(lane);
    } else if (fresh && lane.isWritten()) {
      lane.abandonOutput();
    }
  }

  static void outputLost(LaneState lane) {
    if (lane.canTruncate()) {
      truncate(lane);
      lane.freeze();
    } else if (lane.capture().isCompacted() && hasEmittedChunks(lane)) {
      // The repair's own records can have replaced those that it began with. The next counts them.
      lane.freeze();
    } else {
      lane.fail(
          "what was emitted cannot be read back from its topic, and the debezium format has no truncate; "
              + FRESH,
          false);
    }
  }

  /** A repair's chunks cut up only the hash axis. */
  private static boolean hasEmittedChunks(LaneState lane) {
    LaneCopy copy = lane.copy();
    return copy != null
        && copy.uncovered().stream().anyMatch(left -> !left.equals(Chunk.of(left.range())));
  }

  private static void truncate(LaneState lane) {
    lane.emitter.skipStrays();
    lane.forceTruncate();
  }
}
