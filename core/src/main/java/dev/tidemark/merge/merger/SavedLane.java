package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.WasLive;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LaneState} as a checkpoint stores it.
 *
 * @param table null if it is the capture of {@code output}, as it nearly always is
 * @param attachedTo above this position its table may have been detached with no word in the log;
 *     zero once a mark has confirmed that it was not
 * @param overwritten whether a sibling has the last record of one of its keys, so that this
 *     confirmation calls for a fresh copy
 * @param verdict null if it is open, as it nearly always is
 * @param passedParents as {@link LaneState#passedParents}
 * @param lostRows as {@link LaneState#hasLostRows}
 * @param rank as in its {@link Placement.Slot}
 * @param debutPos as {@link LaneState#debutPos}
 * @param stoppedPos where it first failed or retired since its last copy began; or zero
 * @param wasLive as in {@link LaneProgress}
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
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Verdict verdict,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<TableName> passedParents,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lostRows,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int rank,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long debutPos,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long stoppedPos,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable WasLive wasLive) {

  static SavedLane blank(Placement placement, int index) {
    return blank(placement, index, LaneOutput.Saved.NEW, Verdict.OPEN, null);
  }

  static SavedLane blank(
      Placement placement,
      int index,
      LaneOutput.Saved output,
      Verdict verdict,
      @Nullable WasLive wasLive) {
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
        verdict,
        List.of(),
        false,
        placement.slot(index).rank(),
        0,
        0,
        wasLive);
  }
}
