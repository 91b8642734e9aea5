package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.output.Lane;
import dev.tidemark.source.Description;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One lane of one table. Its state is four small machines, each with one transition function: its
 * {@link Work}, its {@link Events}, and in its {@link LaneOutput} the {@link Rows} and their {@link
 * Count}. {@link #check} says what must hold between them.
 *
 * <p>It has two captures. The {@link #table} is the one whose changes it takes, and the output's is
 * that of the topic's records. They differ from DDL, or from a new table's taking the name, until a
 * start has dealt with the old rows. Changes are early events meanwhile.
 */
final class LaneState {
  /**
   * The log has had no gap since {@code pos}.
   *
   * @param latest what it has last said about this relation since; null if nothing
   * @param redirects those that came with {@code latest}
   */
  record Watch(
      long relation,
      long pos,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Description latest,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Redirect> redirects) {}

  /**
   * The table with what is derived from it for each change.
   *
   * @param events null unless this lane writes the table's events topic
   */
  record Table(Capture capture, Lane early, @Nullable Lane events, RowHasher hasher) {}

  final ShardContext shard;
  final Placement placement;
  final Placement.Slot slot;
  final int index;
  final LaneOutput output;
  final Gaps gaps;
  final EventsWriter eventsWriter;

  /** Whether the current transaction, and whether any since the last report, has touched it. */
  boolean touched;

  boolean unreported;

  private Work work;
  private long generation;
  private Events events;
  private @Nullable Table table;
  private @Nullable LaneCopy copy;
  private @Nullable LaneCopy retraction;
  private @Nullable Fingerprint fingerprint;
  private @Nullable Watch watch;
  private long alteredBy;
  private long attachedTo;
  private long stoppedPos;
  private boolean overwritten;
  private @Nullable Recopy recopy;

  LaneState(ShardContext shard, SavedLane saved) {
    this.shard = shard;
    placement = saved.placement();
    slot = saved.slot();
    index = placement.lanesIn(shard.index).get(saved.rank() - placement.firstRank());
    eventsWriter = new EventsWriter(this, saved.eventsWriter());
    output = new LaneOutput(shard, index, saved.output(), eventsWriter);
    gaps = new Gaps(saved.gap());

    work = saved.work();
    generation = saved.generation();
    events = saved.events();
    fingerprint = saved.fingerprint();
    watch = saved.watch();
    alteredBy = saved.alteredBy();
    attachedTo = saved.attachedTo();
    stoppedPos = firstStop(saved.stoppedPos());
    overwritten = saved.overwritten();
    recopy = saved.recopy();
    Optional.ofNullable(saved.table() == null ? saved.output().capture() : saved.table())
        .ifPresent(this::setTable);
    copy = saved.copy() == null ? null : new LaneCopy(this, table().capture(), saved.copy());
    retraction = saved.retraction() == null ? null : newRetraction(saved.retraction());
  }

  SavedLane save() {
    LaneOutput.Saved emitted = output.save();
    return new SavedLane(
        placement,
        work,
        generation,
        events,
        gaps.latest(),
        table == null || table.capture().equals(emitted.capture()) ? null : table.capture(),
        emitted,
        copy == null ? null : copy.save(),
        retraction == null ? null : retraction.save(),
        fingerprint,
        watch,
        alteredBy,
        attachedTo,
        overwritten,
        slot.rank(),
        stoppedPos,
        recopy,
        eventsWriter.save());
  }

  void touch() {
    unreported = true;
    if (!touched) {
      touched = true;
      shard.touched.add(this);
    }
  }

  Work work() {
    return work;
  }

  TableState state() {
    return work.state();
  }

  boolean isLive() {
    return work instanceof Work.Live;
  }

  /** The position of the latest move, by which a mark is known to be stale. */
  long generation() {
    return generation;
  }

  /** Ends the generation and any copy. What was emitted stays as it is. */
  void move(Work.Move move) {
    if (move != Work.Step.FREEZE || work.active() || work instanceof Work.Pending) {
      if (move instanceof Work.Failed) {
        explain(Recopy.FAILURE);
      }
      setWork(work.after(move));
      generation = shard.pos();
      stoppedPos = work.active() ? 0 : firstStop(stoppedPos);
      dropCopies();
    }
  }

  private long firstStop(long known) {
    return known == 0 && (work.awaitsOperator() || work instanceof Work.Retired)
        ? generation
        : known;
  }

  private void setWork(Work next) {
    work = next;
    recopy = (next instanceof Work.Live || next instanceof Work.Retired) ? null : recopy;
  }

  /**
   * Call before the table's next read is called for. Mostly the first cause stands until it is
   * live.
   */
  void explain(Recopy why) {
    if ((recopy == null || why.overrides(recopy))
        && output.isStarted()
        && !(work instanceof Work.Retired)) {
      recopy = why;
    }
  }

  @Nullable Recopy recopy() {
    return recopy;
  }

  void freeze() {
    freeze(Recopy.DOUBT);
  }

  void freeze(Recopy why) {
    explain(why);
    move(Work.Step.FREEZE);
  }

  /** Fails until an operator has acted. */
  void stop(String reason) {
    move(new Work.Failed(reason, false, 0));
  }

  /** The last chunk is out. The generation stays, as nothing has cast doubt on it. */
  void complete() {
    output.goLive(table().capture().shape());
    setWork(work.after(Work.Step.COMPLETE));
    dropCopies();
  }

  Events events() {
    return events;
  }

  void note(Events.Fact fact) {
    long from = events.eventsTo(shard.pos());
    Events.Outcome outcome = events.after(fact, shard.pos());
    if (fact == Events.Simple.MOVE) {
      eventsWriter.await(null);
    } else if (!outcome.next().following()) {
      eventsWriter.leaveAwaited(false);
    }
    // What a saved lane says of its events then holds up to the last commit.
    shard.mustSave |= outcome.next().getClass() != events.getClass();
    // A migration mostly grants its table before the first row, and then nothing has stopped.
    boolean mayMissNothing =
        fact instanceof Events.Block block && block.awaitsGrant() && !events.following();
    if (!(events instanceof Events.Missing)
        && outcome.next() instanceof Events.Missing
        && !mayMissNothing) {
      eventsWriter.noteStop();
    }
    events = outcome.next();
    if (outcome.gap()) {
      announceGap(from, shard.pos());
    }
  }

  /** From the present transaction on, changes have no events. */
  void unfollow() {
    note(new Events.Break(shard.pos() - 1));
  }

  void announceGap(long from, long to) {
    shard.mustSave = true;
    gaps.announce(from, to);
    eventsWriter.owe(from, to);
  }

  /**
   * Entries above {@code pos} may have been missed. Any of them could have given the relation
   * another name or taken it out of the log, so only a mark can say whose changes follow.
   */
  void interrupt(long pos) {
    note(new Events.Break(pos));
    doubtSince(pos);
  }

  /** As {@link #interrupt}, but it goes on following its table. */
  void doubtSince(long pos) {
    if (pos < generation) {
      output.note(Rows.Fact.UNDONE);
    }
    watch = null;
    freeze(Recopy.GAP);
  }

  /** Whether it has crossed a lost history, and has yet to settle what it owes. */
  boolean isDebt() {
    return output.isInherited() || eventsWriter.isInherited();
  }

  boolean hasTable() {
    return table != null;
  }

  /** The one that it follows, or has last followed. */
  Table table() {
    return requireNonNull(table);
  }

  boolean isOf(long relation) {
    return table != null && table.capture().shape().relation() == relation;
  }

  boolean follows(long relation) {
    return events.following() && isOf(relation);
  }

  /** Takes this table's changes from here on, in place of any other's. */
  void follow(Capture capture, Events.Fact how) {
    if (events.following() && !isOf(capture.shape().relation())) {
      note(Events.Simple.RENAME);
    }
    note(how);
    announceOtherEvents(capture.events());
    eventsWriter.noteStart();
    dropCopies();
    setTable(capture);
    watch = null;
    if (capture.shape().attachment() != null) {
      confirmAttachment(capture.shape().relation());
    }
  }

  /** Its table's events go here from now on, and nothing else changes. */
  void redirectEvents(@Nullable EventsTopic next) {
    boolean wroteEvents = writesEvents();
    announceOtherEvents(next);
    setTable(table().capture().withEvents(next));
    if (output.isStarted()) {
      output.setCapture(output.capture().withEvents(next));
    }
    if (wroteEvents != writesEvents()) {
      // Consumers of early must know which of its seqs they will not find there.
      output.describe(table().capture());
    }
    shard.mustSave = true;
  }

  /** Where its events go from here on, the earlier ones are lacking. */
  private void announceOtherEvents(@Nullable EventsTopic next) {
    if (next != null && !writesEvents() && output.count() instanceof Count.Lost) {
      // The loss has not made its events jump, as it had no topic for them then.
      eventsWriter.skipStrays();
    }
    // The first lane alone writes an events topic, so going from one to another is its gap alone.
    boolean leavesItToTheFirst = index != 0 && eventsTopic() != null && next != null;
    if (table != null && !leavesItToTheFirst && !EventsTopic.areSame(eventsTopic(), next)) {
      if (writesEvents()) {
        // The rest of this transaction goes elsewhere.
        eventsWriter.release();
      }
      announceGap(0, shard.pos());
    }
  }

  /** That of the table which it follows, or has last followed. */
  @Nullable EventsTopic eventsTopic() {
    return table == null ? null : table.capture().events();
  }

  /** If so, it needs every change of its table, whichever lane has the row. */
  boolean writesEvents() {
    return table != null && table.events() != null;
  }

  /** For a change that its topic does not get. With an events topic, that has it already. */
  void emitEarly(@Nullable Slice before, @Nullable Slice after) {
    if (eventsTopic() == null) {
      output.emitter.early(table().early(), before, after);
    }
  }

  void confirmAttachment(long relation) {
    attachedTo = isOf(relation) ? 0 : attachedTo;
    if (overwritten && follows(relation)) {
      overwritten = false;
      if (output.isOf(relation)) {
        output.giveUp(0, false);
        freeze();
      }
    }
  }

  /** Whether DDL that the lane has not heard of may have taken this table out of its topic. */
  boolean mayHaveLeft(long relation) {
    return placement.tie() != null
        && (!follows(relation) || (attachedTo != 0 && shard.pos() > attachedTo));
  }

  /** If not, any change may freeze it. */
  boolean isKnownToBeAttached() {
    return placement.tie() == null || attachedTo == 0;
  }

  /** Call before a change or a truncate, which is then early if the table {@link #mayHaveLeft}. */
  void holdIfUnconfirmed(long relation) {
    if (mayHaveLeft(relation) && mirrorsItsTable()) {
      freeze();
    }
  }

  /** A copy under way carries on, with its covered part and windows. */
  void setTable(Capture capture) {
    EventsTopic topic = capture.events();
    Lane history =
        topic == null || index != 0 ? null : new Lane(eventsWriter.encoding(topic, capture), 0);
    table = new Table(capture, new Lane(capture, index), history, capture.hasher());
    copy = copy == null ? null : copy.reshaped(capture);
  }

  /** Null unless the table is being read. */
  @Nullable LaneCopy copy() {
    return copy;
  }

  /** Null unless its rows are being deleted one by one. */
  @Nullable LaneCopy retraction() {
    return retraction;
  }

  /** Whether it is deleting keys that other leaves may have been started with. */
  boolean isDeletingLate() {
    return retraction != null && (output.isInherited() || stoppedPos != 0);
  }

  /** Below this position no other leaf has been started in the range of those keys. */
  long leftPos() {
    return output.isInherited() ? 0 : stoppedPos;
  }

  Stream<LaneCopy> copies() {
    return Stream.concat(Stream.ofNullable(retraction), Stream.ofNullable(copy));
  }

  /** Whether it is live or is being copied. */
  boolean mirrorsItsTable() {
    return isLive() || copy != null;
  }

  /** Begins a generation. */
  void beginCopy(LaneCopy.Mode mode, long estimatedBytes, long estimatedRows) {
    move(mode == LaneCopy.Mode.FRESH ? Work.Step.COPY : Work.Step.REPAIR);
    LaneCopy.Terms terms = terms(mode, estimatedBytes, estimatedRows);
    copy = new LaneCopy(this, table().capture(), LaneCopy.Saved.start(terms, table().capture()));
  }

  /**
   * Begins a generation with no start mark, and so with no new wait for open transactions. A table
   * that is truncated more often than those end would otherwise never be read.
   */
  void copyAfterTruncate() {
    LaneCopy.Saved ended = copy == null ? null : copy.save();
    boolean fresh = output.rows() == Rows.NONE;
    explain(Recopy.TRUNCATE);
    move(fresh ? Work.Step.COPY : Work.Step.REPAIR);
    LaneCopy.Terms terms = terms(fresh ? LaneCopy.Mode.FRESH : LaneCopy.Mode.REPAIR, 0, 0);
    long txid = shard.transaction.txid();
    copy = new LaneCopy(this, table().capture(), LaneCopy.Saved.afterTruncate(terms, ended, txid));
  }

  /**
   * Begins a generation in which it is live as before, or its copy goes on where it was. No mark or
   * read that knew the former columns counts in it.
   */
  void goOnAltered(Capture next) {
    LaneCopy.Saved ended = copy == null ? null : copy.save();
    move(ended == null ? Work.Step.COMPLETE : Work.Step.COPY);
    setTable(next);
    if (ended != null) {
      copy = new LaneCopy(this, next, ended.afterAlteration(generation, shard.transaction.txid()));
    }
  }

  /** Closes the gap of a late start once the transactions that were open then have ended. */
  void streamThrough(Mark.Heartbeat heartbeat) {
    if (work instanceof Work.Streaming(long known) && events instanceof Events.Joining) {
      long barrier = Barrier.after(known, generation, heartbeat, shard.transaction.txid());
      work = new Work.Streaming(barrier);
      if (heartbeat.token().seesAllBelow(barrier)) {
        note(Events.Simple.BARRIER);
      }
    }
  }

  /** Begins a generation that deletes its rows. */
  void beginRetraction() {
    dropCopies();
    work = work.after(Work.Step.REPAIR);
    generation = shard.pos();
    long rows = output.emitter.save().digest().rows();
    retraction =
        newRetraction(
            LaneCopy.Saved.start(terms(LaneCopy.Mode.RETRACT, 0, rows), output.capture()));
  }

  void endRetraction() {
    requireNonNull(retraction).close();
    retraction = null;
    output.retracted();
  }

  void dropCopies() {
    if (copy != null || retraction != null) {
      copies().forEach(LaneCopy::close);
      copy = null;
      retraction = null;
    }
  }

  /** The latest that the emitted rows are known to agree with. */
  @Nullable Fingerprint fingerprint() {
    return fingerprint;
  }

  void setFingerprint(@Nullable Fingerprint latest) {
    fingerprint = latest;
  }

  @Nullable Watch watch() {
    return watch;
  }

  void setWatch(@Nullable Watch latest) {
    watch = latest;
  }

  /** See {@link LaneProgress#alteredBy}. */
  long alteredBy() {
    return alteredBy;
  }

  void noteAltered() {
    alteredBy = shard.transaction.txid();
    unreported = true;
  }

  boolean isPaused() {
    return shard.paused || shard.pausedTables.contains(placement.table());
  }

  /**
   * Whether its rows must go before it may retire. One that was stopped keeps them as they are,
   * unless a fresh copy has given them up.
   */
  boolean owesDeletes() {
    return output.rows() == Rows.OWED
        && (!work.awaitsOperator()
            || output.obstacle().isPresent()
            || output.count() instanceof Count.GivenUp);
  }

  /** Throws if the parts of the lane contradict each other. */
  void check() {
    boolean idle = copy == null && retraction == null;
    boolean consistent =
        switch (work) {
          case Work.Pending _, Work.Failed _ -> idle;
          case Work.Copying _ -> !idle && output.isStarted();
          case Work.Live _ ->
              idle
                  && events instanceof Events.Steady
                  && output.rows() == Rows.STANDING
                  && output.count() instanceof Count.Exact;
          case Work.Streaming _ -> idle && events.following() && !output.isStarted();
          case Work.Retired _ -> idle && !events.following();
        };
    if (!consistent) {
      throw new IllegalStateException(
          "the lane of %s cannot be %s with %s and rows that are %s"
              .formatted(placement.table(), work, events, output.rows()));
    }
  }

  private LaneCopy.Terms terms(LaneCopy.Mode mode, long bytes, long rows) {
    LaneEmitter.Saved emitted = output.emitter.save();
    LaneProgress.Frozen frozen = new LaneProgress.Frozen(emitted.seq(), emitted.digest());
    return new LaneCopy.Terms(generation, mode, frozen, bytes, rows);
  }

  private LaneCopy newRetraction(LaneCopy.Saved saved) {
    return new LaneCopy(this, output.capture().with(output.capture().shape(), List.of()), saved);
  }
}
