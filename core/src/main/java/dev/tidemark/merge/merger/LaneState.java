package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Lane;
import dev.tidemark.source.Description;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One lane of one table. Its state changes only here, by a {@link Transition}, and {@link #check}
 * says what must hold in each. {@link LaneLifecycle} decides which move a mark calls for, {@link
 * LaneMerger} merges rows, and {@link EventContinuity} accounts for the changes that have no event.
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

  /** {@code relation} is zero unless a mark has named one. */
  record Failure(
      String reason,
      boolean retry,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long relation,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean damaged) {
    Failure(String reason, boolean retry, long relation) {
      this(reason, retry, relation, false);
    }
  }

  /** The log has said nothing about this relation since {@code pos}, and has had no gap. */
  record Watch(long relation, long pos) {}

  final ShardContext shard;
  final Placement placement;
  final int index;
  LaneEmitter emitter;
  final EventContinuity following;

  /** Whether any lane may have emitted rows. Set by marks alone, so that lanes agree on it. */
  private boolean written;

  /** Whether an operator has asked for the next start, and so accepts a change of shape. */
  private boolean approved;

  boolean paused;

  /** When it lost count of its topic's records, if it has emitted none since; else zero. */
  long refusedMillis;

  /** Whether its rows were kept through a restore or a loss, so that no record can follow them. */
  boolean owesTruncate;

  final RowStanding standing;

  /** See {@link LaneProgress#alteredBy}. */
  long alteredBy;

  Debts debts;

  /** The latest that the emitted rows are known to agree with. */
  @Nullable Fingerprint fingerprint;

  RowHasher hasher = new RowHasher(List.of());

  /** Whether the current transaction, and whether any since the last report, has touched it. */
  boolean touched;

  boolean unreported;

  private TableState state;
  private long generation;
  private long freshSeq;
  private Damage damage;
  private @Nullable Failure failure;
  private @Nullable LaneCopy copy;
  private @Nullable Next next;
  private @Nullable Watch watch;
  private @Nullable Lane lane;

  /** Whether it has its capture from a {@code Mark.Created} alone, and so may have no topic. */
  private boolean unstarted;

  LaneState(ShardContext shard, SavedLane saved) {
    this.shard = shard;
    placement = saved.placement();
    index = placement.shards().indexOf(shard.index);
    emitter = new LaneEmitter(shard, saved.emitter());
    state = saved.state();
    generation = saved.generation();
    following = new EventContinuity(saved);
    watch = saved.watch();
    unstarted = saved.unstarted();
    refusedMillis = saved.refusedMillis();
    freshSeq = saved.freshSeq();
    owesTruncate = saved.owesTruncate();
    standing = new RowStanding(saved);
    alteredBy = saved.alteredBy();
    debts = requireNonNullElse(saved.debts(), Debts.NONE);
    written = saved.written();
    approved = saved.approved();
    paused = saved.paused();
    damage = saved.damage();
    failure = saved.failure();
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

  TableState state() {
    return state;
  }

  long generation() {
    return generation;
  }

  Damage damage() {
    return damage;
  }

  @Nullable LaneCopy copy() {
    return copy;
  }

  @Nullable Next next() {
    return next;
  }

  @Nullable Failure failure() {
    return failure;
  }

  @Nullable Watch watched() {
    return watch;
  }

  long freshSeq() {
    return freshSeq;
  }

  /** Whether it is live, or has a copy that does not empty it. */
  boolean mirrorsItsTable() {
    return copy == null ? state == TableState.LIVE : !copy.empties();
  }

  boolean isJoining() {
    return following.isJoining();
  }

  boolean isFollowing() {
    return following.isActive();
  }

  void watch(long relation) {
    // A watch that comes after its table's drop was decided before it, and so tells nothing new.
    boolean outdated = following.stoppedAtADrop() && capture().shape().relation() == relation;
    if (!outdated) {
      following.doubtVacancy();
    }
    if (watch == null || watch.relation() != relation) {
      watch = new Watch(relation, shard.pos());
    }
  }

  /** The log says that some relation's definition has changed. */
  void overhear(Entry.Altered altered) {
    if (altered.now().isOf(placement.table())
        || (hasCapture() && capture().shape().relation() == altered.relation())) {
      alteredBy = shard.transaction.txid();
      unreported = true;
    }
    if (altered.now().isOf(placement.table())) {
      following.doubtVacancy();
    } else if (hasCapture() && capture().shape().relation() == altered.relation()) {
      standing.disowned |= !(altered.now() instanceof Description.Dropped);
    }
    if (watch != null && watch.relation() == altered.relation()) {
      watch = null;
    }
  }

  /** Whether the lane would know if the relation had lost its name or its logging after pos. */
  boolean hasWatched(long relation, long pos) {
    return follows(relation)
        || (watch != null && watch.relation() == relation && watch.pos() <= pos);
  }

  /**
   * Takes the changes of this capture's relation from here on. Unless this is the lane's first move
   * and {@code onTime}, the changes that it has missed are announced as a gap.
   */
  void follow(Capture capture, boolean onTime) {
    if (!follows(capture.shape().relation())) {
      unfollow();
    }
    if (onTime && generation == 0) {
      following.begin();
    }
    shard.followingChanged |= !following.isActive();
    following.resume(shard.pos());
    // A table that is to stop at a rewrite must also do so at one that the log did not announce,
    // and at a swap. A table that comes after its namesake was retired is simply new.
    if (!capture.settings().stopOnSchemaChange()
        || approved
        || !written
        || (state == TableState.RETIRED
            && capture().shape().relation() != capture.shape().relation())) {
      fingerprint = null;
    } else if (fingerprint != null) {
      fingerprint = fingerprint.acrossAGap();
    }
    dropCopy();
    setCapture(capture);
    next = null;
    watch = null;
    unstarted = false;
    standing.incomplete = false;
    standing.restored = false;
  }

  /** As {@link #follow}, for a table that has yet to be started. */
  void followCreated(Capture capture, boolean onTime) {
    // The start must still see that inherited rows await their truncate.
    boolean likeNew =
        !isKnown() || (hasInheritedRows() && capture.settings().format().hasTruncate());
    follow(capture, onTime);
    unstarted = likeNew;
    if (state != TableState.PENDING) {
      move(Transition.CREATE);
    }
  }

  /** From the present transaction on, changes have no events. */
  void unfollow() {
    unfollowAbove(shard.pos() - 1);
  }

  /** As {@link #unfollow}, for a table that has left its name or is no longer wanted. */
  void vacate() {
    shard.followingChanged |= following.isActive();
    following.vacate(shard.pos() - 1);
    next = null;
  }

  void unfollowAbove(long pos) {
    shard.followingChanged |= following.isActive();
    following.stop(pos);
    next = null;
  }

  /** Every transaction that was open when the present copy began has ended. */
  void passBarrier() {
    if (copy != null && !copy.retracting()) {
      shard.followingChanged |= following.isJoining();
      following.passBarrier(shard.pos());
    }
  }

  void announceGap(long from, long to) {
    shard.followingChanged = true;
    following.announce(from, to);
  }

  /**
   * Entries above {@code pos} may have been missed. Any of them could have given the relation
   * another name or taken it out of the log, so only a new start can say whose changes follow.
   */
  void interrupt(long pos, Damage cause) {
    // Zero stands for a lane that was itself lost.
    unfollowAbove(cause == Damage.LOST && pos > 0 ? Math.max(pos, shard.committedPos) : pos);
    watch = null;
    freeze();
    standing.restored |= cause == Damage.RESTORED && !standing.disowned;
    damage = cause.compareTo(damage) > 0 ? cause : damage;
  }

  /** Also voids any start that was based on the damaged lane. */
  void healed() {
    fingerprint = damage == Damage.RESTORED ? null : fingerprint;
    damage = Damage.NONE;
    freeze();
    generation = shard.pos();
  }

  void clearNext() {
    next = null;
  }

  void setNext(Shape shape) {
    Capture capture = capture().with(shape, List.of());
    next = new Next(new Lane(capture, index), capture.hasher());
  }

  /** Whether the table has ever been started. */
  boolean isKnown() {
    return hasCapture() && !unstarted;
  }

  boolean hasCapture() {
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

  /** Whether it may have used seqs that it does not know of, so that only a base lets it go on. */
  boolean awaitsBase() {
    return failure != null && failure.damaged();
  }

  /** Takes this capture for that of whatever its topic holds, if it knows no other. */
  void assume(Capture capture) {
    if (!isKnown()) {
      setCapture(isFollowing() ? capture() : capture);
      unstarted = false;
    }
  }

  boolean awaitsOperator() {
    return failure != null && !failure.retry();
  }

  /** A copy under way carries on, with its covered part and windows. */
  void setCapture(Capture capture) {
    lane = new Lane(capture, index, capture.settings().format().hasTruncate() ? 0 : freshSeq);
    hasher = capture.hasher();
    if (copy != null) {
      setCopy(copy.save(), copy.windows);
    }
  }

  /** A gap can hide from one lane the chunk that another has emitted. */
  void agreeOnWritten(boolean byAnyLane) {
    written |= byAnyLane && isKnown() && placement.lanes() > 1;
  }

  /** What was emitted stays as it is. A complete copy keeps its generation; all else ends it. */
  void move(Transition transition) {
    if (transition == Transition.RETIRE && state != TableState.RETIRED) {
      shard.followingChanged = true;
      following.abandon(shard.pos());
    }
    state = transition.from(state);
    standing.moved(state, written);
    generation = transition == Transition.COMPLETE ? generation : shard.pos();
    failure = null;
    dropCopy();
  }

  /** Asks for a new start, unless the lane is not being captured anyway. */
  void freeze() {
    if (Transition.FREEZE.leaves(state)) {
      move(Transition.FREEZE);
    }
  }

  void fail(String reason, boolean retry) {
    fail(new Failure(reason, retry, 0));
  }

  void fail(Failure cause) {
    move(Transition.FAIL);
    failure = cause;
    approved = false;
  }

  /** Throws if the parts of the lane contradict its state. */
  void check() {
    boolean consistent =
        switch (state) {
          case PENDING, FAILED -> copy == null;
          case COPYING, REPAIRING -> copy != null && (isFollowing() || copy.empties());
          case LIVE -> copy == null && isFollowing() && !following.isJoining() && next == null;
          case RETIRED -> copy == null && !isFollowing();
        };
    if (!consistent || (failure != null) != (state == TableState.FAILED)) {
      throw new IllegalStateException(
          "the lane of %s cannot be %s".formatted(placement.table(), state));
    }
  }

  void beginCopy(LaneCopy.Mode mode, long estimatedBytes, long estimatedRows) {
    owesTruncate = false;
    LaneCopy.Terms terms = beginGeneration(mode, estimatedBytes, estimatedRows);
    setCopy(LaneCopy.Saved.start(terms), new Windows(shard, Windows.Saved.NONE));
  }

  /**
   * Begins a generation with no start mark, and so with no new wait for open transactions. A table
   * that is truncated more often than those end would otherwise never be read.
   */
  void copyAfterTruncate() {
    LaneCopy.Saved ended = copy == null ? null : copy.save();
    LaneCopy.Terms terms =
        beginGeneration(written ? LaneCopy.Mode.REPAIR : LaneCopy.Mode.FRESH, 0, 0);
    setCopy(
        LaneCopy.Saved.afterTruncate(terms, ended, shard.transaction.txid()),
        new Windows(shard, Windows.Saved.NONE));
  }

  private LaneCopy.Terms beginGeneration(LaneCopy.Mode mode, long bytes, long rows) {
    move(mode == LaneCopy.Mode.FRESH ? Transition.COPY : Transition.REPAIR);
    LaneProgress.Frozen frozen =
        new LaneProgress.Frozen(emitter.save().seq(), emitter.save().digest());
    return new LaneCopy.Terms(generation, mode, frozen, bytes, rows);
  }

  boolean isWritten() {
    return written;
  }

  /** A chunk counts, so this lane or another may have rows from now on. */
  void noteWritten() {
    written = true;
  }

  /** The records so far add up to nothing, although no truncate has said so. */
  void noteEmpty() {
    emitter.emptied();
    written = false;
  }

  /** Passes the source's own truncate on. If the table {@code goesOn}, rows may follow at once. */
  void emitSourceTruncate(boolean goesOn) {
    emitter.truncate(lane(), true);
    written = goesOn;
  }

  /** As {@link #tryToEmpty}, even with no rows, for when seq or pos is about to break its run. */
  void forceTruncate() {
    written = true;
    tryToEmpty();
  }

  boolean isApproved() {
    return approved;
  }

  void approveNextStart() {
    approved = true;
  }

  /** An approval holds for one start only. */
  void useApproval() {
    approved = false;
  }

  /** Empties the output with a truncate record, if it has rows and its format has one. */
  void tryToEmpty() {
    if (written && canTruncate()) {
      emitter.truncate(lane(), false);
      written = false;
    }
  }

  /** Counts from nothing again, and leaves what was emitted standing. */
  void abandonOutput() {
    emitter.emptied();
    written = false;
    freshSeq = emitter.save().firstSeq();
    debts = debts.withAbandonedSeq(0);
    if (hasCapture()) {
      setCapture(capture());
    }
  }

  /**
   * Whether consumers hold rows or positions that the lane no longer counts, and that no truncate
   * has voided.
   */
  boolean hasInheritedRows() {
    return isKnown() ? freshSeq != 0 && !canTruncate() : freshSeq != 0 || owesTruncate;
  }

  void dropCopy() {
    if (copy != null) {
      copy.close();
      copy = null;
    }
  }

  boolean follows(long relation) {
    return isFollowing() && capture().shape().relation() == relation;
  }

  private void setCopy(LaneCopy.Saved saved, Windows windows) {
    copy = new LaneCopy(shard, capture(), saved, windows);
    copy.setPaused(paused);
  }
}
