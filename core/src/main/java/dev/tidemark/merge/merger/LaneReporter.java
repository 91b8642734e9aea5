package dev.tidemark.merge.merger;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Shape;
import org.jspecify.annotations.Nullable;

/** Says how far a lane has come, as the progress topic shows it. */
final class LaneReporter {
  private static final String INCOMPLETE =
      " while it was not live, so the rows that stay in its topic may be incomplete or out of date; look in early for changes that awaited a copy";

  private LaneReporter() {}

  /** The lane counts as reported from here on. */
  static LaneProgress report(LaneState lane) {
    lane.unreported = false;
    LaneEmitter.Saved emitted = lane.output.emitter.save();
    LaneCopy copy = lane.copies().findFirst().orElse(null);
    Work.Failed failure = lane.work() instanceof Work.Failed failed ? failed : null;
    Capture capture =
        copy != null
            ? copy.capture()
            : lane.output.isStarted() && !lane.output.hasOnlyItsDebt()
                ? lane.output.capture()
                : null;
    boolean streams =
        capture == null
            && lane.hasTable()
            && !lane.table().capture().isCopied()
            && !lane.output.isInherited();
    Shape shape =
        streams ? lane.table().capture().shape() : capture == null ? null : capture.shape();
    long relation = shape == null || lane.retraction() != null ? 0 : shape.relation();
    boolean disowned =
        lane.owesDeletes() || (lane.output.isInherited() && !(lane.work() instanceof Work.Retired));
    return new LaneProgress(
        lane.placement,
        lane.index,
        lane.state(),
        relation,
        shape == null ? 0 : shape.layout(),
        capture == null ? null : capture.settings(),
        lane.generation(),
        emitted.seq(),
        emitted.earlySeq(),
        emitted.firstSeq(),
        emitted.digest(),
        copy != null && copy.repair() ? copy.frozen() : null,
        copy == null ? 0 : copy.copiedRows(),
        copy == null ? 0 : copy.copiedBytes(),
        copy == null ? 0 : copy.estimatedRows(),
        lane.isPaused(),
        copy == null ? lane.watch() != null && lane.generation() == 0 : !copy.isPastBarrier(),
        error(lane),
        failure != null && failure.retry(),
        lane.gaps.report(),
        lane.events() instanceof Events.Steady ? null : lane.events().eventsTo(lane.shard.pos()),
        copy == null ? "" : copy.map(),
        copy == null ? 0 : copy.scanPercent(),
        failure == null ? 0 : failure.relation(),
        lane.alteredBy(),
        lane.output.freshSeq(),
        disowned,
        null,
        lane.output.isDoubted(),
        intake(lane),
        awaitsItsJump(lane) ? emitted.seq() : null,
        lane.output.ownSeq(),
        lane.output.isLeft(),
        disowned && relation == 0 ? lane.output.owner() : 0,
        copy != null && copy.capture().byPage(),
        lane.recopy(),
        lane.eventsTopic());
  }

  private static boolean awaitsItsJump(LaneState lane) {
    return lane.output.count() instanceof Count.GivenUp given
        && given.seqBase() > lane.output.emitter.save().seq()
        && !lane.output.isInherited()
        && !(lane.work() instanceof Work.Retired);
  }

  static LaneProgress.@Nullable Intake intake(LaneState lane) {
    if (!lane.hasTable()) {
      return null;
    }
    Shape shape = lane.table().capture().shape();
    return lane.placement.lanes() > 1
            && !lane.writesEvents()
            && lane.follows(shape.relation())
            && lane.isKnownToBeAttached()
        ? new LaneProgress.Intake(
            shape.relation(), shape.layout(), lane.table().hasher().laneCells(), keptHashes(lane))
        : null;
  }

  /** A change of parents can give it an events topic, for which it needs every change. */
  private static @Nullable RowHashes keptHashes(LaneState lane) {
    Capture capture = lane.table().capture();
    RowHashes hashes = capture.hashes();
    return hashes != null
            && capture.settings().evolves()
            && capture.shape().parents().equals(lane.placement.parents())
        ? hashes.ofLanesOnly()
        : null;
  }

  static @Nullable String error(LaneState lane) {
    return switch (lane.work()) {
      case Work.Failed failed -> failed.reason();
      case Work.Retired(boolean incomplete, _) when incomplete ->
          (lane.events().left(Events.Departure.MOVED) ? "it left its topic" : "it was dropped")
              + INCOMPLETE;
      default -> null;
    };
  }
}
