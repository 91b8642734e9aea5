package dev.tidemark.merge.merger;

import dev.tidemark.model.progress.LaneProgress;

/** Says how far a lane has come, as the progress topic shows it. */
final class LaneReporter {
  private LaneReporter() {}

  /** The lane counts as reported from here on. */
  static LaneProgress report(LaneState lane) {
    lane.unreported = false;
    lane.following.reported();
    LaneEmitter.Saved emitted = lane.emitter.save();
    LaneCopy copy = lane.copy();
    LaneState.Failure failure = lane.failure();
    boolean known = lane.isKnown();
    return new LaneProgress(
        lane.placement,
        lane.index,
        lane.state(),
        known && (copy == null || !copy.retracting()) ? lane.capture().shape().relation() : 0,
        known ? lane.capture().shape().layout() : 0,
        known ? lane.capture().settings() : null,
        lane.generation(),
        emitted.seq(),
        emitted.earlySeq(),
        emitted.firstSeq(),
        emitted.digest(),
        copy != null && copy.repair() ? copy.terms.frozen() : null,
        copy == null ? 0 : copy.copiedRows(),
        copy == null ? 0 : copy.copiedBytes(),
        copy == null ? 0 : copy.estimatedRows(),
        lane.paused || lane.shard.paused,
        copy == null ? lane.watched() != null && lane.generation() == 0 : !copy.isPastBarrier(),
        failure == null ? KeptRows.caveat(lane) : failure.reason(),
        failure != null && failure.retry(),
        lane.following.gap(),
        lane.following.eventsTo(),
        copy == null ? "" : copy.map(),
        copy == null ? 0 : copy.scanPercent(),
        failure == null ? 0 : failure.relation(),
        lane.alteredBy,
        copy != null && copy.isComplete(),
        known ? lane.lane().freshSeq() : 0,
        lane.standing.disowned,
        null);
  }
}
