package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import org.jspecify.annotations.Nullable;

/** A {@link LaneState} as a checkpoint stores it. */
record SavedLane(
    Placement placement,
    @Nullable Capture capture,
    boolean unstarted,
    @Nullable Shape nextShape,
    TableState state,
    long generation,
    boolean following,
    boolean joining,
    long followedToPos,
    boolean written,
    boolean approved,
    boolean paused,
    LaneState.Damage damage,
    LaneState.@Nullable Failure failure,
    LaneProgress.@Nullable Gap gap,
    @JsonProperty("ledger") LaneEmitter.Saved emitter,
    LaneCopy.@Nullable Saved copy,
    @Nullable Fingerprint fingerprint,
    LaneState.@Nullable Watch watch,
    long refusedMillis,
    long freshSeq,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean owesTruncate,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Debts debts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean vacant,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean strayed,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean dropped,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean disowned,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restored,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean incomplete,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long alteredBy) {

  static SavedLane of(Placement placement) {
    return new SavedLane(
        placement,
        null,
        false,
        null,
        TableState.PENDING,
        0,
        false,
        false,
        0,
        false,
        false,
        false,
        LaneState.Damage.NONE,
        null,
        null,
        LaneEmitter.Saved.NEW,
        null,
        null,
        null,
        0,
        0,
        false,
        null,
        false,
        false,
        false,
        false,
        false,
        false,
        0);
  }

  static SavedLane of(LaneState lane) {
    LaneState.Next next = lane.next();
    LaneCopy copy = lane.copy();
    return new SavedLane(
        lane.placement,
        lane.hasCapture() ? lane.capture() : null,
        lane.hasCapture() && !lane.isKnown(),
        next == null ? null : next.lane().capture().shape(),
        lane.state(),
        lane.generation(),
        lane.isFollowing(),
        lane.isJoining(),
        requireNonNullElse(lane.following.eventsTo(), 0L),
        lane.isWritten(),
        lane.isApproved(),
        lane.paused,
        lane.damage(),
        lane.failure(),
        lane.following.gap(),
        lane.emitter.save(),
        copy == null ? null : copy.save(),
        lane.fingerprint,
        lane.watched(),
        lane.refusedMillis,
        lane.freshSeq(),
        lane.owesTruncate,
        lane.debts.equals(Debts.NONE) ? null : lane.debts,
        lane.following.isVacant(),
        lane.following.hasStrayed(),
        lane.following.stoppedAtADrop(),
        lane.standing.disowned,
        lane.standing.restored,
        lane.standing.incomplete,
        lane.alteredBy);
  }
}
