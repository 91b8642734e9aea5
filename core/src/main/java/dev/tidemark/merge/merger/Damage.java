package dev.tidemark.merge.merger;

import dev.tidemark.output.RecordFlags;

/** Stops a lane whose records Kafka has lost, until a mark brings a base for its seq. */
final class Damage {
  private Damage() {}

  /** As {@link #abandon}, where consumers may have read records that Kafka no longer has. */
  static void loseOutput(LaneState lane, String cause, long soundPos) {
    abandon(lane, cause, soundPos);
    if (lane.writesEvents()) {
      // A failed lane obeys no start and passes no barrier, so its events may take another course.
      lane.eventsWriter.skipStrays();
    }
    lane.output.note(new Count.Lost(cause, lane.shard.pos(), true));
  }

  /** Its records above {@code soundPos} may be lost. */
  static void abandon(LaneState lane, String cause, long soundPos) {
    lane.output.emitter.release(RecordFlags.LAST);
    if (lane.work() instanceof Work.Retired
        && lane.output.isStarted()
        && !lane.output.isLeft()
        && lane.output.emitter.save().digest().holdsNoRows()) {
      oweRowsAgain(lane.output);
    }
    if (lane.eventsTopic() == null) {
      lane.interrupt(soundPos);
    } else {
      // Its events are not among the lost records.
      lane.doubtSince(soundPos);
    }
    if (!(lane.output.count() instanceof Count.Lost)) {
      String reason = cause + "; run tidemark resnapshot --fresh";
      lane.output.note(new Count.Lost(reason, lane.shard.pos(), false));
      lane.stop(reason);
    }
    lane.shard.mustSave = true;
  }

  /** For a lane that ended with no rows: the lost records may be those that took them back. */
  static void oweRowsAgain(LaneOutput output) {
    output.note(Rows.Fact.WRITTEN);
    output.note(Rows.Fact.DISOWNED);
  }
}
