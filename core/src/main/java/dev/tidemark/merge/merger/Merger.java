package dev.tidemark.merge.merger;

import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Sequencer;
import dev.tidemark.model.chunk.UnorderedValueException;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Output;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.source.TableException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges one shard's entries, which a {@link Sequencer} gives it once each and in order. */
public final class Merger implements Sequencer.Listener, AutoCloseable {
  /** A topic has refused a record of these tables, which was emitted at or below {@code pos}. */
  public record Refusal(Predicate<Placement> tables, String reason, long pos) {}

  private final List<Refusal> refusals = new ArrayList<>();
  private final ShardContext shard;
  private final Lanes lanes;
  private final RestoreJumps restoreJumps;
  private final StagingFloor stagingFloor = new StagingFloor();
  private final List<LaneState> touched = new ArrayList<>();
  private final RollCalls rollCalls = new RollCalls();
  private final TableEvents events;
  private @Nullable Entry merging;
  private long changes;
  private boolean damaged = true;
  private boolean hasDamagedNewcomer;
  private boolean replaying;
  private boolean eventful;
  private boolean reshaped;
  private boolean replayable = true;

  public Merger(
      int index,
      MergerState state,
      StagingReader staging,
      WindowStore windowStore,
      Output output,
      long budgetBytes,
      Path spillDirectory) {
    this(index, state, staging, windowStore, output, budgetBytes, spillDirectory, () -> 0);
  }

  public Merger(
      int index,
      MergerState state,
      StagingReader staging,
      WindowStore windowStore,
      Output output,
      long budgetBytes,
      Path spillDirectory,
      LongSupplier wallMillis) {
    shard =
        new ShardContext(
            index,
            staging,
            windowStore,
            new SpillManager(budgetBytes, spillDirectory),
            output,
            wallMillis);
    shard.resume(state);
    lanes = new Lanes(shard, state.lanes());
    restoreJumps = new RestoreJumps(shard);
    events = shard.events;
    changes = state.changes();
  }

  /** While replaying what was committed before, lost data is noted, and answered afterwards. */
  public void setOutput(Output output, boolean isReplaying) {
    shard.output = output;
    replaying = isReplaying;
    events.mute(isReplaying);
  }

  public void setNovelty(Novelty novelty) {
    shard.novelty = novelty;
  }

  /** An earlier owner has committed the events up to this position, whatever is lost since. */
  public void committedThrough(long pos) {
    shard.committedPos = pos;
  }

  /** Kafka has lost early changes. No row depends on those, so they are only a gap. */
  public void lostEarly() {
    for (LaneState lane : lanes.all()) {
      if (lane.emitter.save().earlySeq() > 0) {
        events.lostEarly(lane);
        lane.announceGap(0, Math.max(shard.pos(), shard.committedPos));
        lane.unreported = true;
        eventful = true;
        replayable = false;
      }
    }
  }

  /**
   * Fails these tables' lanes, whose records cannot go on from where they are. They emit nothing
   * more until a mark brings a base for their seq. No replay leads here, so the state must be
   * saved.
   *
   * @param soundPos their changes above this position may have no events
   */
  public void damage(Collection<Placement> tables, String reason, long soundPos) {
    for (Placement table : tables) {
      LaneState lane = lanes.of(table);
      if (!lane.awaitsBase()) {
        TableState before = lane.state();
        lane.emitter.release(RecordFlags.LAST);
        lane.unfollowAbove(Math.min(soundPos, shard.pos()));
        lane.fail(
            new LaneState.Failure(reason + "; run tidemark resnapshot --fresh", false, 0, true));
        lane.unreported = true;
        events.moved(lane, before, false, null);
        eventful = true;
        reshaped = true;
        replayable = false;
      }
    }
  }

  @Override
  public void accept(Entry entry) {
    merging = entry;
    lanes.overhear(entry);
    switch (entry) {
      case Entry.Begin begin -> {
        shard.transaction = begin;
        rollCalls.begin(begin);
        if (!refusals.isEmpty() && !replaying) {
          failRefused();
        }
        if (damaged) {
          heal();
        }
      }
      case Entry.Row row -> {
        changes++;
        apply(row.relation(), lane -> LaneMerger.row(lane, row));
      }
      case Entry.Commit _ -> {
        // The next batch may be committed as a part, which has no report. It must not hold a
        // table's first record, as a salvage looks only at tables that were reported.
        if (hasDamagedNewcomer) {
          heal();
        }
        release();
      }
      case Entry.Marked marked -> mark(marked.mark());
      case Entry.Truncate truncate -> {
        apply(truncate.relation(), LaneLifecycle::truncate);
        // If the checkpoints are lost, only a report tells that these rows must not be kept.
        eventful |= lanes.of(truncate.relation()).stream().anyMatch(lane -> lane.standing.disowned);
      }
      case Entry.Altered altered ->
          apply(altered.relation(), lane -> LaneLifecycle.altered(lane, altered));
    }
  }

  /** Takes an entry from before the saved state, to refill the windows. */
  public void restore(Entry entry) {
    if (entry instanceof Entry.Begin begin) {
      shard.transaction = begin;
    } else if (entry instanceof Entry.Row row) {
      for (LaneState lane : lanes.of(row.relation())) {
        if (lane.isFollowing()) {
          LaneMerger.restore(lane, row);
        }
      }
    }
  }

  @Override
  public void gap(long from, long to) {
    events.interrupted(
        lanes.all().size(),
        "the source's log lacks the changes from %d to %d, which will have no events"
            .formatted(from, to),
        "repaired");
    interrupt(from, to, LaneState.Damage.NONE);
    lanes.all().forEach(lane -> lane.announceGap(from, to));
  }

  @Override
  public void restart(int epoch, long pos) {
    events.interrupted(
        lanes.all().size(),
        "the source was restored or replaced, or cannot show that it was not",
        "truncated and copied again");
    // A successor that finds uncommitted records goes on from the highest position among them.
    // After a restore positions fall, so these records must wait for a transaction.
    shard.output.withhold();
    refusals.clear();
    shard.committedPos = 0;
    shard.epoch = epoch;
    // Nothing says where the two histories part, so any change of the new one may lack its event.
    interrupt(0, pos, LaneState.Damage.RESTORED);
  }

  /** Journal that was, or may have been, merged before is gone. */
  public void journalLost(int epoch) {
    // A replay cannot go on from here, so this is news even during one.
    events.mute(false);
    events.interrupted(
        lanes.all().size(), "Kafka has lost part of the journal", "truncated and copied again");
    events.mute(replaying);
    shard.epoch = epoch;
    shard.orphaned = true;
    restoreJumps.giveUp();
    replayable = false;
    // A record that is held back may have been sent once with other flags, so it is dropped.
    Output output = shard.output;
    shard.output = output.muted();
    interrupt(Math.max(0, shard.pos() - 1), shard.pos(), LaneState.Damage.LOST);
    shard.output = output;
  }

  /** Has the tables fail before they emit again what was refused. */
  public void avoid(Refusal refusal) {
    refusals.add(refusal);
  }

  /** This new refusal, and the earlier ones whose effect may not be committed yet. */
  public List<Refusal> refusals(Predicate<Placement> tables, String reason) {
    Refusal latest = new Refusal(tables, reason, shard.pos());
    return Stream.concat(refusals.stream(), Stream.of(latest)).toList();
  }

  /** Lets go of the batch that has just been merged, as its transaction goes on. */
  public void parkHeldChanges() {
    touched.forEach(lane -> lane.emitter.park());
  }

  public MergerState save() {
    reshaped = false;
    shard.followingChanged = false;
    shard.resumed = false;
    shard.hasUnsavedChunk = false;
    replayable = true;
    restoreJumps.saved();
    List<SavedLane> saved = lanes.all().stream().map(SavedLane::of).toList();
    return shard.state(changes, saved);
  }

  public ShardProgress report(long pos, boolean full) {
    eventful = false;
    List<LaneProgress> reported = new ArrayList<>();
    for (LaneState lane : lanes.all()) {
      if (full || lane.unreported) {
        reported.add(LaneReporter.report(lane));
      }
    }
    return new ShardProgress(
        shard.index,
        shard.epoch,
        1,
        pos,
        shard.transaction.commitMicros(),
        changes,
        full,
        reported,
        shard.paused,
        rollCalls.latest());
  }

  /** What has happened to tables since the last call, other than in a replay. */
  public List<TableEvent> takeEvents() {
    return events.take();
  }

  /** Whether something has happened since the last report that others are waiting to hear. */
  public boolean isEventful() {
    return eventful;
  }

  /** Whether lanes may be out of step with their topics until the next transaction begins. */
  public boolean isDamaged() {
    return damaged;
  }

  /** Whether the next commit must save the state, as a replay might not lead to it. */
  public boolean mustSave() {
    return reshaped || shard.followingChanged || shard.resumed;
  }

  /** Whether a replay from the saved state would need staging, which Kafka may lose. */
  public boolean hasUnsavedChunk() {
    return shard.hasUnsavedChunk;
  }

  /** False if Kafka has lost data since the state was saved, so that no replay would lead here. */
  public boolean isReplayable() {
    return replayable;
  }

  public long emitted() {
    return shard.emitted;
  }

  public long spilledBytes() {
    return shard.spills.spilledBytes();
  }

  /** The copies that this shard plans. */
  public List<CopyView> copies() {
    return lanes.planned();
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
    lanes.all().forEach(LaneState::dropCopy);
    shard.spills.clearParking();
  }

  private void mark(Mark mark) {
    switch (mark) {
      case Mark.Heartbeat heartbeat -> heartbeat(heartbeat);
      case Mark.PauseAll pause -> {
        shard.paused = pause.paused();
        for (LaneState lane : lanes.all()) {
          // Resuming all also lifts the pauses of single tables.
          if (!pause.paused()) {
            LaneLifecycle.mark(lane, new Mark.Pause(lane.placement, false));
          }
          lane.unreported = true;
        }
        eventful = true;
      }
      case Mark.ForTable one -> markTable(one);
    }
  }

  private void markTable(Mark.ForTable mark) {
    boolean isNew = !lanes.has(mark.placement());
    LaneState lane = lanes.of(mark.placement());
    if (mark instanceof Mark.High high) {
      stagingFloor.saw(high.stagedFor(shard.index), shard.pos());
    }
    boolean wasKnown = lane.isKnown();
    if (shard.orphaned && !wasKnown && mark instanceof Mark.Created created) {
      // The lost journal may have held an earlier start of this table, so its early records could
      // repeat seqs that were already sent. The mark is ignored, and its start will announce a gap.
      LaneRestarter.createdAfterALoss(lane, created);
      return;
    }
    apply(lane, same -> LaneLifecycle.mark(same, KeyOrder.review(same, mark)));
    if (shard.orphaned && !wasKnown && lane.isKnown()) {
      lane.interrupt(0, LaneState.Damage.LOST);
      damaged = true;
      hasDamagedNewcomer = true;
    }
    if (isNew || mark instanceof Mark.Start || mark instanceof Mark.Created) {
      lanes.reindex();
      reshaped |= !wasKnown;
    }
    eventful |= !(mark instanceof Mark.Low || mark instanceof Mark.Watch);
  }

  private void heartbeat(Mark.Heartbeat heartbeat) {
    for (LaneState lane : lanes.all()) {
      LaneCopy copy = lane.copy();
      if (copy != null) {
        lane.unreported |= !copy.isPastBarrier();
        copy.heartbeat(heartbeat);
        if (copy.isPastBarrier()) {
          lane.passBarrier();
        }
      }
    }
    if (heartbeat.absent() != null) {
      rollCalls.take(heartbeat.token(), heartbeat.absent());
    }
    for (Fingerprint now : heartbeat.fingerprints()) {
      apply(now.relation(), lane -> LaneLifecycle.inspected(lane, now));
    }
  }

  private void apply(long relation, Consumer<LaneState> step) {
    for (LaneState lane : lanes.of(relation)) {
      if (lane.isFollowing()) {
        apply(lane, step);
      }
    }
  }

  private void apply(LaneState lane, Consumer<LaneState> step) {
    if (lane.damage() != LaneState.Damage.NONE) {
      return;
    }
    touch(lane);
    TableState before = lane.state();
    boolean hadRows = lane.isWritten();
    Capture described = merging instanceof Entry.Altered && lane.isKnown() ? lane.capture() : null;
    try {
      step.accept(lane);
    } catch (UnorderedValueException e) {
      lane.freeze();
    } catch (TableException e) {
      lane.fail(String.valueOf(e.getMessage()), false);
    }
    lane.check();
    if (lane.state() != before) {
      eventful = true;
      events.moved(lane, before, hadRows, merging);
    } else if (described != null
        && before == TableState.LIVE
        && !described.shape().columns().equals(lane.capture().shape().columns())) {
      events.reshaped(lane);
    }
    replayable &= !lane.awaitsBase();
  }

  private void touch(LaneState lane) {
    lane.unreported = true;
    if (!lane.touched) {
      lane.touched = true;
      touched.add(lane);
    }
  }

  private void failRefused() {
    for (Refusal refusal : refusals) {
      if (shard.pos() <= refusal.pos()) {
        for (LaneState lane : lanes.all()) {
          if (lane.isKnown() && !lane.awaitsBase() && refusal.tables().test(lane.placement)) {
            touch(lane);
            TableState before = lane.state();
            LaneRestarter.refuse(lane, refusal.reason());
            events.moved(lane, before, false, merging);
            replayable = false;
            eventful = true;
            reshaped = true;
          }
        }
      }
    }
  }

  private void heal() {
    boolean newcomers = hasDamagedNewcomer;
    damaged = false;
    hasDamagedNewcomer = false;
    long restoredSeq = restoreJumps.next(lanes.all(), replaying);
    for (LaneState lane : lanes.all()) {
      boolean lost = lane.damage() == LaneState.Damage.LOST;
      if (lost ? replaying : LaneRestarter.jumpsForARestore(lane) && restoredSeq == 0) {
        damaged = true;
      } else if (lane.damage() != LaneState.Damage.NONE) {
        touch(lane);
        replayable &= !lost;
        LaneRestarter.heal(lane, newcomers, restoredSeq);
        eventful = true;
        reshaped = true;
      }
    }
  }

  private void release() {
    shard.handovers.commit(LaneMerger::ending);
    for (LaneState lane : touched) {
      lane.emitter.release(LaneMerger.ending(lane));
      lane.touched = false;
      eventful |= KeptRows.needAReport(lane);
    }
    touched.clear();
    shard.spills.clearParking();
  }

  /** Entries above {@code from} may be missing, and the log goes on after {@code pos}. */
  private void interrupt(long from, long pos, LaneState.Damage damage) {
    shard.handovers.interrupt();
    shard.transaction = new Entry.Begin(pos, 0, shard.transaction.commitMicros());
    for (LaneState lane : lanes.all()) {
      touch(lane);
      lane.interrupt(from, damage);
    }
    release();
    stagingFloor.forget();
    rollCalls.forget();
    damaged = true;
    eventful = true;
    reshaped = true;
  }
}
