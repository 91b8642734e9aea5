package dev.tidemark.merge.merger;

import dev.tidemark.model.chunk.Chunk;

/** Stops a lane whose topic has lost or refused records, and gets it going again. */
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
   * Records that were sent beside a refused one may have been seen, so their seqs are not reused.
   */
  static void resume(LaneState lane) {
    if (lane.refusedMillis != 0) {
      lane.emitter.jump(lane.refusedMillis);
      lane.refusedMillis = 0;
      lane.forceTruncate();
    }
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
