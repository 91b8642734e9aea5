package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Placement;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LaneState} as a checkpoint stores it.
 *
 * @param table null if it is the capture of {@code output}, as it nearly always is
 * @param attachedTo above this position its table may have been detached with no word in the log;
 *     zero once a mark has confirmed that it was not
 * @param overwritten whether a sibling has the last record of one of its keys, so that this
 *     confirmation calls for a fresh copy
 * @param rank as in its {@link Placement.Slot}
 * @param stoppedPos where it first failed or retired since its last copy began; or zero
 * @param recopy as in its report
 */
record SavedLane(
    Placement placement,
    Work work,
    long generation,
    Events events,
    LaneProgress.@Nullable Gap gap,
    @Nullable Capture table,
    LaneOutput.Saved output,
    LaneCopy.@Nullable Saved copy,
    LaneCopy.@Nullable Saved retraction,
    @Nullable Fingerprint fingerprint,
    LaneState.@Nullable Watch watch,
    long alteredBy,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long attachedTo,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean overwritten,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int rank,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long stoppedPos,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Recopy recopy,
    @JsonInclude(JsonInclude.Include.NON_NULL) EventsWriter.@Nullable Saved eventsWriter) {

  Placement.Slot slot() {
    return new Placement.Slot(placement.id(), rank);
  }

  static SavedLane blank(Placement placement, int index) {
    return blank(placement, index, LaneOutput.Saved.NEW);
  }

  static SavedLane blank(Placement placement, int index, LaneOutput.Saved output) {
    return blank(placement, index, output, null);
  }

  static SavedLane blank(
      Placement placement,
      int index,
      LaneOutput.Saved output,
      EventsWriter.@Nullable Saved eventsWriter) {
    Work work = new Work.Pending(false);
    Events events = new Events.Unseen();

    return new SavedLane(
        placement,
        work,
        0,
        events,
        null,
        null,
        output,
        null,
        null,
        null,
        null,
        0,
        0,
        false,
        placement.slot(index).rank(),
        0,
        null,
        eventsWriter);
  }
}
