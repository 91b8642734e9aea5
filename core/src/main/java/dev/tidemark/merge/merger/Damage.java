package dev.tidemark.merge.merger;

import dev.tidemark.output.RecordFlags;

/** Stops a lane whose records Kafka has lost, until a mark brings a base for its seq. */
final class Damage {
  private Damage() {}

  /** Its changes above {@code soundPos} may have no events. No replay leads here. */
  static void inflict(LaneState lane, String cause, long soundPos) {
    lane.output.emitter.release(RecordFlags.LAST);
    lane.interrupt(soundPos);
    if (!(lane.output.count() instanceof Count.Lost)) {
      String reason = cause + "; run tidemark resnapshot --fresh";
      lane.output.note(new Count.Lost(reason, lane.shard.pos()));
      lane.stop(reason);
    }
    lane.shard.mustSave = true;
    lane.shard.replayable = false;
  }
}
