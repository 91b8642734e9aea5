package dev.tidemark.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.output.Lane;
import dev.tidemark.progress.LaneProgress;
import dev.tidemark.progress.TableState;
import dev.tidemark.row.RowHasher;
import dev.tidemark.table.Capture;
import dev.tidemark.table.Fingerprint;
import dev.tidemark.table.Placement;
import dev.tidemark.table.Shape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lane of one table: its state, and the few moves between states. {@link Lifecycle} decides
 * which move a mark calls for, and {@link Follower} merges rows.
 *
 * <pre>
 * pending ──start──► copying or repairing ──all covered──► live
 *    ▲                        │                              │
 *    └──── gap, change of shape, resnapshot ─────────────────┘      any ──► failed, retired
 * </pre>
 */
final class LaneState {
  /** Why the lane's output has to be emptied before anything else happens to it. */
  enum Damage {
    NONE,
    /** The source has another history. */
    RESTORED,
    /** Journal or staged data is gone, so records that were sent cannot be sent again alike. */
    LOST
  }

  /** The table's present shape, for early changes, while the lane holds rows of an older one. */
  record Next(Lane lane, RowHasher hasher) {}

  record Failure(String reason, boolean retry) {}

  record Saved(
      Placement placement,
      @Nullable Capture capture,
      @Nullable Shape nextShape,
      TableState state,
      long generation,
      boolean following,
      long followedToPos,
      boolean written,
      boolean approved,
      boolean paused,
      Damage damage,
      @Nullable Failure failure,
      LaneProgress.@Nullable Gap gap,
      Ledger.Saved ledger,
      Copy.@Nullable Saved copy,
      @Nullable Fingerprint fingerprint) {

    static Saved of(Placement placement) {
      return new Saved(
          placement,
          null,
          null,
          TableState.PENDING,
          0,
          false,
          0,
          false,
          false,
          false,
          Damage.NONE,
          null,
          null,
          Ledger.Saved.NEW,
          null,
          null);
    }
  }

  final Shard shard;
  final Placement placement;
  final int index;
  final Ledger ledger;

  TableState state;
  long generation;

  /** Whether the relation's changes belong to this table. */
  boolean following;

  /** Once it has stopped following, the position through which it missed no change; else zero. */
  private long followedToPos;

  /** Whether any lane may have emitted rows. Set by marks alone, so that lanes agree on it. */
  boolean written;

  /** Whether an operator has asked for the next start, and so accepts a change of shape. */
  boolean approved;

  boolean paused;
  Damage damage;
  @Nullable Failure failure;
  LaneProgress.@Nullable Gap gap;
  boolean gapIsUnreported;
  @Nullable Copy copy;
  @Nullable Next next;

  /** The latest that was logged since the present copy, or the last one, began. */
  @Nullable Fingerprint fingerprint;

  RowHasher hasher = new RowHasher(List.of());

  /** Whether the current transaction, and whether any since the last report, has touched it. */
  boolean touched;

  boolean unreported;

  private @Nullable Lane lane;

  LaneState(Shard shard, Saved saved) {
    this.shard = shard;
    placement = saved.placement();
    index = placement.shards().indexOf(shard.index);
    ledger = new Ledger(shard, saved.ledger());
    state = saved.state();
    generation = saved.generation();
    following = saved.following();
    followedToPos = saved.followedToPos();
    written = saved.written();
    approved = saved.approved();
    paused = saved.paused();
    damage = saved.damage();
    failure = saved.failure();
    gap = saved.gap();
    fingerprint = saved.fingerprint();
    if (saved.capture() != null) {
      setCapture(saved.capture());
    }
    if (saved.nextShape() != null) {
      setNext(saved.nextShape());
    }
    if (saved.copy() != null) {
      setCopy(saved.copy(), new Windows(shard, saved.copy().windows()));
    }
  }

  /** A report has room for one gap, which must cover all since the report before. */
  void noteGap(long from, long to) {
    gap =
        new LaneProgress.Gap(
            gapIsUnreported && gap != null ? Math.min(gap.from(), from) : from, to);
    gapIsUnreported = true;
  }

  /** Tells consumers of a gap if changes under this name went by unseen, as in a swap of tables. */
  void follow() {
    if (followedToPos != 0) {
      noteGap(followedToPos, shard.pos());
    }
    following = true;
    next = null;
    followedToPos = 0;
  }

  void unfollow() {
    if (following) {
      followedToPos = shard.pos() - 1;
    }
    following = false;
    next = null;
  }

  void setNext(Shape shape) {
    Capture capture = new Capture(shape, placement, capture().settings(), List.of());
    next = new Next(new Lane(capture, index), new RowHasher(shape.key()));
  }

  Saved save() {
    return new Saved(
        placement,
        isKnown() ? capture() : null,
        next == null ? null : next.lane().capture().shape(),
        state,
        generation,
        following,
        followedToPos,
        written,
        approved,
        paused,
        damage,
        failure,
        gap,
        ledger.save(),
        copy == null ? null : copy.save(),
        fingerprint);
  }

  LaneProgress progress() {
    Ledger.Saved emitted = ledger.save();
    return new LaneProgress(
        placement,
        index,
        state,
        isKnown() && (copy == null || !copy.retracting()) ? capture().shape().relation() : 0,
        isKnown() ? capture().shape().layout() : 0,
        isKnown() ? capture().settings() : null,
        generation,
        emitted.seq(),
        emitted.earlySeq(),
        emitted.firstSeq(),
        emitted.digest(),
        copy != null && copy.repair() ? copy.terms.frozen() : null,
        copy == null ? 0 : copy.copiedRows(),
        copy == null ? 0 : copy.copiedBytes(),
        copy == null ? 0 : copy.estimatedRows(),
        paused || shard.paused,
        copy != null && !copy.isPastBarrier(),
        failure == null ? null : failure.reason(),
        failure != null && failure.retry(),
        gap,
        copy == null ? "" : copy.map());
  }

  /** Whether the table has ever been started. */
  boolean isKnown() {
    return lane != null;
  }

  Lane lane() {
    return requireNonNull(lane);
  }

  Capture capture() {
    return lane().capture();
  }

  boolean canTruncate() {
    return capture().settings().format().hasTruncate();
  }

  boolean awaitsOperator() {
    return failure != null && !failure.retry();
  }

  /** A copy under way carries on, with its covered part and windows. */
  void setCapture(Capture capture) {
    lane = new Lane(capture, index);
    hasher = new RowHasher(capture.shape().key());
    if (copy != null) {
      setCopy(copy.save(), copy.windows);
    }
  }

  /** A gap can hide from one lane the chunk that another has emitted. */
  void agreeOnWritten(boolean byAnyLane) {
    written |= byAnyLane && isKnown() && placement.lanes() > 1;
  }

  /** Ends the generation. What was emitted stays as it is. */
  void enter(TableState target) {
    dropCopy();
    state = target;
    generation = shard.pos();
    failure = null;
  }

  /** Asks for a new start, unless the lane is not being captured anyway. */
  void freeze() {
    if (state != TableState.FAILED && state != TableState.RETIRED) {
      enter(TableState.PENDING);
    }
  }

  void fail(String reason, boolean retry) {
    enter(TableState.FAILED);
    failure = new Failure(reason, retry);
  }

  void beginCopy(Copy.Mode mode, long estimatedBytes, long estimatedRows) {
    enter(mode == Copy.Mode.FRESH ? TableState.COPYING : TableState.REPAIRING);
    fingerprint = null;
    LaneProgress.Frozen frozen =
        new LaneProgress.Frozen(ledger.save().seq(), ledger.save().digest());
    Copy.Terms terms = new Copy.Terms(generation, mode, frozen, estimatedBytes, estimatedRows);
    setCopy(Copy.Saved.start(terms), new Windows(shard, Windows.Saved.NONE));
  }

  /** Empties the output with a truncate record, if it has rows and its format has one. */
  void tryToEmpty() {
    if (written && canTruncate()) {
      ledger.truncate(lane(), false);
      written = false;
    }
  }

  void dropCopy() {
    if (copy != null) {
      copy.close();
      copy = null;
    }
  }

  private void setCopy(Copy.Saved saved, Windows windows) {
    copy = new Copy(shard, capture(), saved, windows);
    copy.setPaused(paused);
  }
}
