package dev.tidemark.merge.merger;

import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Sequencer;
import dev.tidemark.merge.window.SpillManager;
import dev.tidemark.merge.window.WindowStore;
import dev.tidemark.model.chunk.BlobValueException;
import dev.tidemark.model.chunk.UnorderedValueException;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.TableException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Merges one shard's entries, which a {@link Sequencer} gives it once each and in order. */
public final class Merger implements Sequencer.Listener, AutoCloseable {
  private final ShardContext shard;
  private final Lanes lanes;
  private final Siblings siblings;
  private final ShardGap gap;
  private final StagingFloor stagingFloor = new StagingFloor();
  private final RollCalls rollCalls = new RollCalls();
  private List<EventsWriter.Lost> endedEvents;
  private @Nullable Entry merging;
  private long changes;
  private boolean pausesUnreported;
  private boolean eventful;

  public Merger(
      int index,
      MergerState state,
      StagingReader staging,
      WindowStore windowStore,
      Output output,
      long budgetBytes,
      Path spillDirectory) {
    SpillManager spills = new SpillManager(budgetBytes, spillDirectory);
    shard = new ShardContext(index, staging, windowStore, spills, output, state);
    lanes = new Lanes(shard, state.lanes());
    siblings = new Siblings(lanes, this::apply);
    gap = new ShardGap(state.gap());
    changes = state.changes();
    endedEvents = state.endedEvents();
    lanes.all().stream().filter(lane -> lane.eventsWriter.owes()).forEach(LaneState::touch);
  }

  /** What a replay does has been logged before. */
  public void setOutput(Output output, boolean isReplaying) {
    shard.output = output;
    shard.events.mute(isReplaying);
  }

  /** An earlier owner has committed the events up to this position. */
  public void committedThrough(long pos) {
    shard.committedPos = pos;
  }

  /**
   * Fails these tables' lanes, whose records cannot go on from where they are. They emit nothing
   * more until a mark brings a base for their seq.
   *
   * @param soundPos their changes above this position may have no events
   */
  public void damage(Collection<Placement> tables, String reason, long soundPos) {
    merging = null;
    for (Placement table : tables) {
      List<Integer> own = table.lanesIn(shard.index);
      List<Integer> known = own.stream().filter(index -> has(table, index)).toList();
      for (int index : known.isEmpty() ? own : known) {
        apply(
            lanes.of(table, index),
            lane -> Damage.loseOutput(lane, reason, Math.min(soundPos, shard.pos())));
      }
    }
    eventful |= !tables.isEmpty();
  }

  /**
   * Brings a forgotten lane back as it ended. Call {@link #damage} next.
   *
   * @param lostEvents its events topic, if that has lost records too
   */
  public void recall(Lane ended, @Nullable EventsTopic lostEvents) {
    Tombstones.recall(lanes.of(ended.capture().placement(), ended.index()), ended, lostEvents);
  }

  /**
   * Brings a forgotten lane back as retired, unless its name has another. It is for {@link
   * #lostEvents}.
   */
  public void recallForEvents(Lane ended) {
    Placement table = ended.capture().placement();
    if (!lanes.hasAnyOf(table.table())) {
      apply(lanes.of(table, 0), lane -> Tombstones.recallForEvents(lane, ended));
    }
  }

  public boolean has(Placement table, int lane) {
    return lanes.has(table, lane);
  }

  /** Kafka has lost early records. No row depends on those, so nothing is copied again. */
  public void lostEarly() {
    for (LaneState lane : lanes.all()) {
      if (lane.output.emitter.save().earlySeq() > 0 && lane.eventsTopic() == null) {
        shard.events.lostEarly(lane);
        lane.announceGap(0, Math.max(shard.pos(), shard.committedPos));
        lane.unreported = true;
        eventful = true;
        shard.mustSave = true;
      }
    }
  }

  /** Kafka has lost records of these topics. An events topic among them goes on after a gap. */
  public void lostEvents(Set<String> topics) {
    for (LaneState lane : lanes.all()) {
      EventsTopic own = lane.eventsTopic();
      if (own != null && lane.writesEvents() && topics.contains(own.topic())) {
        long to = Math.max(shard.pos(), shard.committedPos);
        shard.events.lostEvents(lane);
        lane.announceGap(0, to);
        lane.eventsWriter.lose(to);
        eventful = true;
      }
    }
  }

  /** Between transactions, writes the gap records that a loss has called for. */
  public void releaseEvents() {
    shard.touched.forEach(lane -> lane.eventsWriter.release());
  }

  @Override
  public void accept(Entry entry) {
    merging = entry;
    shard.entry = entry.number();
    if (!(entry instanceof Entry.Truncate || entry instanceof Entry.Begin)) {
      shard.rootEvents.endTruncates(lanes);
    }
    if (entry instanceof Entry.Altered || entry instanceof Entry.Marked) {
      shard.rootEvents.fence();
    }

    switch (entry) {
      case Entry.Begin begin -> {
        shard.transaction = begin;
        rollCalls.begin(begin);
        if (!endedEvents.isEmpty()) {
          endedEvents.forEach(table -> table.announceEnd(shard));
          endedEvents = List.of();
        }
      }
      case Entry.Row row -> row(row);
      case Entry.Commit _ -> release();
      case Entry.Marked marked -> mark(marked.mark());
      case Entry.Truncate(long _, long relation) ->
          lanes
              .of(relation)
              .forEach(lane -> apply(lane, _ -> SourceChanges.truncate(lane, relation)));
      case Entry.Altered altered -> altered(altered);
    }
    // A row may be large.
    merging = null;
  }

  /** Takes an entry from before the saved state, to refill the windows. */
  public void restore(Entry entry) {
    if (entry instanceof Entry.Begin begin) {
      shard.transaction = begin;
    } else if (entry instanceof Entry.Row row) {
      LaneMerger.Row hashed = new LaneMerger.Row(row);
      lanes.of(row.relation()).forEach(lane -> LaneMerger.restore(lane, hashed));
    }
  }

  @Override
  public void gap(long from, long to) {
    shard.events.gap(lanes.all().size(), from, to);
    shard.transaction = new Entry.Begin(to, 0, shard.transaction.commitMicros());
    for (LaneState lane : lanes.all()) {
      lane.touch();
      lane.interrupt(from);
      lane.announceGap(from, to);
    }
    gap.open(from);
    release();
    stagingFloor.forget();
    rollCalls.forget();
    eventful = true;
    shard.mustSave = true;
  }

  /** Only for a merger whose lanes are all debts. */
  @Override
  public void restart(int epoch, long pos) {
    if (!lanes.all().stream().allMatch(LaneState::isDebt)) {
      throw new IllegalStateException("no lane may cross into epoch " + epoch);
    }
    shard.epoch = epoch;
    shard.transaction = new Entry.Begin(pos, 0, shard.transaction.commitMicros());
    eventful = true;
    shard.mustSave = true;
  }

  /** Call after each batch whose transaction goes on, to keep what waits within the budget. */
  public void parkHeldChanges() {
    for (LaneState lane : shard.touched) {
      lane.output.emitter.park();
      lane.eventsWriter.park();
    }
    shard.output.waiting().forEach(shard.spills::count);
    shard.spills.spillWaiting();
  }

  public MergerState save() {
    shard.mustSave = false;
    shard.unsavedChunkPos = 0;
    List<SavedLane> saved = lanes.all().stream().map(LaneState::save).toList();
    return new MergerState(
        shard.epoch,
        shard.transaction,
        changes,
        shard.emitted,
        shard.paused,
        List.copyOf(shard.pausedTables),
        gap.save(),
        saved,
        shard.numberedAbove,
        endedEvents);
  }

  public ShardProgress report(long pos, boolean full) {
    eventful = false;
    List<LaneProgress> reported = new ArrayList<>();
    for (LaneState lane : lanes.all()) {
      if (full || lane.unreported) {
        reported.add(LaneReporter.report(lane));
      }
    }
    List<TableName> pauses = full || pausesUnreported ? List.copyOf(shard.pausedTables) : null;
    pausesUnreported = false;
    return new ShardProgress(
        shard.index,
        shard.epoch,
        pos,
        shard.transaction.commitMicros(),
        changes,
        full,
        reported,
        shard.paused,
        pauses,
        rollCalls.latest(),
        gap.report(pos),
        0);
  }

  /** What has happened to tables since the last call, other than in a replay. */
  public List<TableEvent> takeEvents() {
    return shard.events.take();
  }

  /** Whether something has happened since the last report that others are waiting to hear. */
  public boolean isEventful() {
    return eventful;
  }

  /** Whether the next commit must save the state. */
  public boolean mustSave() {
    return shard.mustSave;
  }

  /**
   * Whether a replay from the saved state would need a chunk or its window, which Kafka may lose.
   */
  public boolean hasUnsavedChunk() {
    return shard.unsavedChunkPos != 0;
  }

  /** Whether the present transaction has brought such a chunk. */
  public boolean isMergingAChunk() {
    return shard.unsavedChunkPos == shard.pos();
  }

  public long emitted() {
    return shard.emitted;
  }

  /** How many changes this run has made for events topics. */
  public long writtenEvents() {
    return shard.writtenEvents;
  }

  public Path spillDirectory() {
    return shard.spills.directory();
  }

  public void setBudget(long bytes) {
    shard.spills.setBudget(bytes);
  }

  public long spilledBytes() {
    return shard.spills.spilledBytes();
  }

  /** The copies that this shard plans. */
  public List<CopyView> copies() {
    return lanes.planned();
  }

  /** See {@link Lanes#scanReads}. */
  public Set<Long> scanReads() {
    return lanes.scanReads();
  }

  /**
   * Between transactions, stores the changes of long windows that need the journal this far back.
   */
  public void archiveWindows(long olderThanPos) {
    lanes.archiveWindows(olderThanPos);
  }

  /** The offsets in the {@link WindowStore} that are needed, from the first to the last. */
  public LongSummaryStatistics archivedOffsets() {
    return lanes.archivedOffsets();
  }

  /** The lowest position that a window needs from the journal; the maximum if none does. */
  public long neededPos() {
    return lanes.neededPos();
  }

  /** By partition of staging, the offset below which no chunk can count any more. */
  public Map<Integer, Long> stagingFloor() {
    return stagingFloor.floor(lanes.oldestLowPos());
  }

  @Override
  public void close() {
    lanes.all().forEach(LaneState::dropCopies);
    shard.spills.clearParking();
  }

  private void row(Entry.Row row) {
    LaneMerger.Row hashed = new LaneMerger.Row(row);
    boolean merged = false;
    for (LaneState lane : lanes.of(row.relation())) {
      if (lane.follows(row.relation())) {
        boolean isOwn = hashed.concerns(lane);
        if (isOwn || lane.writesEvents()) {
          apply(lane, same -> LaneMerger.row(same, hashed));
        }
        merged |= isOwn;
      }
    }
    changes += merged ? 1 : 0;
  }

  /** Some table may have taken any name that is free, whether that has a lane or not. */
  private void loseTrack() {
    gap.open(shard.pos() - 1);
    rollCalls.forget();
    rollCalls.begin(shard.transaction);
    for (LaneState lane : lanes.all()) {
      if (!lane.events().following() && !lane.events().left(Events.Departure.MOVED)) {
        apply(lane, LaneState::unfollow);
      }
    }
    eventful = true;
    shard.mustSave = true;
  }

  /** No start or retirement need ever come to announce what a retired name has missed. */
  private void regainTrack() {
    for (LaneState lane : lanes.all()) {
      if (lane.work() instanceof Work.Retired && lane.events() instanceof Events.Missing) {
        apply(lane, _ -> lane.note(Events.Simple.RETIRE));
      }
    }
    shard.mustSave = true;
  }

  private void altered(Entry.Altered altered) {
    if (altered.relation() == LogListener.UNKNOWN_RELATION) {
      loseTrack();
    }
    for (LaneState lane : lanes.all()) {
      if (SourceChanges.concerns(lane, altered)) {
        if (SourceChanges.leavesFamily(lane, altered)) {
          siblings.freezeHeirs(lane);
        }
        apply(lane, _ -> SourceChanges.altered(lane, altered));
      }
    }
  }

  private void mark(Mark mark) {
    switch (mark) {
      case Mark.Heartbeat heartbeat -> heartbeat(heartbeat);
      case Mark.Unsent unsent ->
          lanes.all().forEach(lane -> apply(lane, _ -> SourceChanges.unsent(lane, unsent)));
      case Mark.Undecoded lost -> undecoded(lost);
      case Mark.PauseAll pause -> {
        shard.paused = pause.paused();
        if (!pause.paused()) {
          shard.pausedTables.clear();
          pausesUnreported = true;
        }
        lanes.all().forEach(lane -> lane.unreported = true);
        eventful = true;
      }
      case Mark.Pause pause -> pause(pause.placement().table(), pause.paused());
      // The lost stretch may have announced another table under the name, whose events are owed.
      case Mark.Start start when gap.save() != null ->
          markTable(start.confirmed(start.describedAfter(), true));
      case Mark.Created created -> created(created);
      case Mark.Obsolete _ -> {}
      case Mark.ForTable one -> markTable(one);
    }
  }

  private void undecoded(Mark.Undecoded lost) {
    Set<Mark.Undecoded.Name> ended = Set.copyOf(lost.ended());
    for (LaneState lane : lanes.all()) {
      apply(lane, _ -> SourceChanges.undecoded(lane, lost.above(), ended));
    }
    gap.open(lost.above());
    loseTrack();
  }

  private void pause(TableName table, boolean paused) {
    eventful |= paused ? shard.pausedTables.add(table) : shard.pausedTables.remove(table);
    pausesUnreported = true;
    lanes.all().forEach(lane -> lane.unreported |= lane.placement.table().equals(table));
  }

  private void created(Mark.Created created) {
    Placement next = created.placement();
    if (next.version() > 0) {
      Placement.Id former = new Placement.Id(next.table(), next.version() - 1);
      lanes.all().stream()
          .filter(lane -> lane.placement.id().equals(former))
          .forEach(lane -> apply(lane, _ -> LaneLifecycle.superseded(lane, created)));
    }
    markTable(created);
  }

  private void markTable(Mark.ForTable mark) {
    for (int index : mark.placement().lanesIn(shard.index)) {
      if (mark instanceof Mark.High high) {
        stagingFloor.saw(high.staged().get(index), shard.pos());
      }
      if (lanes.has(mark.placement(), index) || LaneLifecycle.makesALane(mark)) {
        markLane(lanes.of(mark.placement(), index), mark);
      }
    }
  }

  private void markLane(LaneState lane, Mark.ForTable mark) {
    boolean wasStarted = lane.output.isStarted();
    Work before = lane.work();
    FreshCopies.tellOtherPlacements(lane, mark, lanes.all(), this::apply);
    apply(lane, _ -> LaneLifecycle.mark(lane, mark));

    if (mark instanceof Mark.Start || mark instanceof Mark.Created) {
      lanes.reindex();
      shard.mustSave |= !wasStarted;
    } else if (mark instanceof Mark.Retire
        && lane.placement.family()
        && !(before instanceof Work.Retired)
        && lane.generation() == shard.pos()) {
      siblings.freezeHeirs(lane);
    }
    eventful |= !(mark instanceof Mark.Low || mark instanceof Mark.Watch);
  }

  private void heartbeat(Mark.Heartbeat heartbeat) {
    for (LaneState lane : lanes.all()) {
      lane.streamThrough(heartbeat);
      LaneCopy copy = lane.copy();
      if (copy != null) {
        lane.unreported |= !copy.isPastBarrier();
        copy.heartbeat(heartbeat);
        if (copy.isPastBarrier()) {
          lane.note(Events.Simple.BARRIER);
        }
      }
    }
    if (heartbeat.absent() != null) {
      rollCalls.take(heartbeat.token(), heartbeat.absent());
      if (gap.close(rollCalls.latest(), heartbeat.token(), shard.transaction)) {
        regainTrack();
      }
    }
    for (Fingerprint now : heartbeat.fingerprints()) {
      for (LaneState lane : lanes.of(now.relation())) {
        if (lane.follows(now.relation())) {
          apply(lane, _ -> SourceChanges.inspected(lane, now, heartbeat.token()));
        }
      }
    }
  }

  // Comparing the tables' columns would cost each row their number.
  @SuppressWarnings("ReferenceEquality")
  private void apply(LaneState lane, Consumer<LaneState> step) {
    lane.touch();
    Work before = lane.work();
    Rows rows = lane.output.rows();
    LaneCopy retraction = lane.retraction();
    LaneState.Table table = lane.isLive() ? lane.table() : null;
    try {
      step.accept(lane);
    } catch (UnorderedValueException e) {
      lane.freeze();
    } catch (TableException | BlobValueException e) {
      lane.stop(String.valueOf(e.getMessage()));
    }
    lane.check();
    if (lane.state() != before.state()) {
      eventful = true;
      shard.events.moved(lane, before, rows, retraction != null, merging);
    } else if (table != null && table != lane.table()) {
      shard.events.reshaped(lane, table.capture().shape());
    }
    if (lane.placement.family() && lane.isDeletingLate() && retraction != lane.retraction()) {
      siblings.freezeSiblings(lane);
    }
  }

  private void release() {
    shard.rootEvents.endTruncates(lanes);
    shard.rootEvents.endTransaction();
    for (LaneState lane : shard.touched) {
      lane.output.emitter.release(LaneMerger.ending(lane));
      lane.eventsWriter.release();
      lane.touched = false;
    }
    shard.touched.clear();
    shard.spills.clearParking();
  }
}
