package dev.tidemark.merge.shard;

import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.merge.delivery.Findings;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.TableEvent;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One owner's run of a shard, from taking it over until a call throws. */
public final class ShardRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRunner.class);
  private static final int IDLE_WAIT_MILLIS = 50;
  private static final int COMMIT_MILLIS = 20;
  private static final int PROGRESS_MILLIS = 200;
  private static final int PLAN_MILLIS = 20;

  /**
   * The journal arrives in lumps. Taking one for a backlog would cut every gap short, and more
   * batches slow each of the brokers' writes.
   */
  private static final int BEHIND_MILLIS = 400;

  /** Bounds the replay after a takeover. */
  private static final int SAVE_MILLIS = 2000;

  private static final int BUSY_SAVE_MILLIS = 500;
  private static final int BUSY_SEQS = 20_000;
  private static final int SAVE_AFTER_SEQS = 500_000;

  private final ShardLog log;
  private final Planning planning;
  private final JournalReplayer replayer;
  private final Merger merger;

  private volatile Consumer<TableEvent> listener = _ -> {};
  private volatile long storedEmitted = -1;
  private JournalPosition reported;
  private long committedEmitted;
  private long committedSourceMillis;
  private long uncommittedMillis;
  private boolean hasState;
  private boolean commitIsOwed;
  private boolean stateIsPartial;
  private long savedEmitted;
  private long plannedEmitted;
  private long fullMillis = Long.MIN_VALUE;
  private long committedMillis = Long.MIN_VALUE;
  private long reportedMillis = Long.MIN_VALUE;
  private long savedMillis = Long.MIN_VALUE;
  private long plannedMillis = Long.MIN_VALUE;

  /** Takes over the log, and closes it also if recovery fails. */
  public ShardRunner(
      int shard, ShardLog log, Planning planning, long budgetBytes, Path spillDirectory) {
    this(shard, log, planning, budgetBytes, spillDirectory, System::currentTimeMillis);
  }

  /** As above, with the clock that numbers records after a loss of Kafka's data. */
  public ShardRunner(
      int shard,
      ShardLog log,
      Planning planning,
      long budgetBytes,
      Path spillDirectory,
      LongSupplier wallMillis) {
    this.log = log;
    this.planning = planning;
    try {
      Optional<ShardLog.Saved> saved = log.recover();
      hasState = saved.isPresent();
      Optional<Checkpoint> last = saved.map(found -> Checkpoint.decode(found.state()));
      Optional<ShardProgress> report = hasState ? Optional.empty() : log.lastReport();
      Findings findings =
          log.takeOver(
              last.map(Checkpoint::merger)
                  .or(() -> report.map(MergerState::salvaged))
                  .orElse(MergerState.EMPTY)
                  .started());
      if (!findings.overtaken().isEmpty()) {
        throw new JournalLostException(
            "the checkpoints are older than the records in " + findings.overtaken());
      }
      Checkpoint checkpoint = last.orElseGet(() -> afresh(report, log));
      Checkpoint.Place place =
          saved
              .map(found -> Checkpoint.Place.decode(found.place()))
              .orElse(new Checkpoint.Place(checkpoint.at(), 0));
      merger =
          new Merger(
              shard,
              checkpoint.merger(),
              log.staging(),
              log.windowStore(),
              log.output(),
              budgetBytes,
              spillDirectory,
              wallMillis);
      if (saved.isPresent()) {
        merger.takeOver(
            place.emitted(),
            place.restoreJumps(),
            Checkpoint.Place.pairedRepairs(saved.get().place()));
      }
      Cursor cursor = place.at().cursor();
      if (!place.stateIsBehind()) {
        merger.committedThrough(cursor.betweenTransactions() ? cursor.pos() : cursor.pos() - 1);
      }
      replayer = new JournalReplayer(shard, log, merger, checkpoint, place, findings);
      reported = JournalPosition.START;
    } catch (RuntimeException e) {
      log.close();
      throw e;
    }
  }

  private static Checkpoint afresh(Optional<ShardProgress> report, ShardLog log) {
    report.ifPresent(last ->
        LOG.warn("Shard {} has lost its checkpoints; its tables are copied again", last.shard()));
    return report.map(last -> Checkpoint.salvaged(last, log)).orElse(Checkpoint.FIRST);
  }

  /** Does a slice of work, waiting briefly if there is none. */
  public void step(long nowMillis) {
    planIfDue(nowMillis);
    int gapMillis = Math.max(COMMIT_MILLIS, log.commitGapMillis());
    // The pause between commits is there to gather changes into fewer batches. A merger that is
    // behind has them already, so the pause is also over once it has merged that much of the
    // source's time.
    boolean isDue =
        nowMillis >= committedMillis + gapMillis
            || replayer.commitMillis() >= committedSourceMillis + gapMillis + BEHIND_MILLIS;
    if (replayer.isAtRest()
        && !merger.isDamaged()
        && ((isDue && nowMillis >= committedMillis + COMMIT_MILLIS) || replayer.awaitsSave())) {
      commit(replayer.here(), nowMillis);
    }
    commitPartIfDue(nowMillis);
    long dueMillis = committedMillis + gapMillis;
    replayer.advance(
        nowMillis < dueMillis
            ? (int) Math.min(dueMillis - nowMillis, PLAN_MILLIS)
            : IDLE_WAIT_MILLIS);
  }

  /** The listener hears of each event once it is committed. */
  public ShardRunner withListener(Consumer<TableEvent> events) {
    listener = events;
    return this;
  }

  /** As {@link Merger#avoid}. */
  public void avoid(Merger.Refusal refusal) {
    merger.avoid(refusal);
  }

  /** As {@link Merger#refusals}, for the next run. */
  public List<Merger.Refusal> refusals(Predicate<Placement> tables, String reason) {
    return merger.refusals(tables, reason);
  }

  /** Whether the replay is over, and no transaction is half merged. */
  public boolean isAtRest() {
    return replayer.isAtRest();
  }

  /** How many seqs the shard has used, up to where this run has come. */
  public long emitted() {
    return merger.emitted();
  }

  /** As {@link #emitted}, at this run's last complete commit; negative before its first. */
  public long storedEmitted() {
    return storedEmitted;
  }

  /** The bytes of windows that this run has spilled to disk. */
  public long spilledBytes() {
    return merger.spilledBytes();
  }

  /** Drops what is not sent; the next owner emits it. */
  @Override
  public void close() {
    try (log) {
      replayer.close();
    }
  }

  private void planIfDue(long nowMillis) {
    boolean afterChunk = merger.isEventful() && merger.emitted() != plannedEmitted;
    if (replayer.isAtRest() && (afterChunk || nowMillis >= plannedMillis + PLAN_MILLIS)) {
      long pos = replayer.here().cursor().pos();
      planning.plan(merger.copies(), pos, Math.min(pos, log.storedPos()), nowMillis);
      plannedMillis = nowMillis;
      plannedEmitted = merger.emitted();
    }
  }

  /** A transaction may take longer to emit than Kafka lets one stay open. */
  private void commitPartIfDue(long nowMillis) {
    if (!replayer.isInsideTransaction() || merger.emitted() == committedEmitted) {
      uncommittedMillis = nowMillis;
    } else if (nowMillis - uncommittedMillis >= log.patienceMillis()
        && (hasState || !merger.isReplayable())) {
      // A state from inside a transaction cannot be continued. Saving one, with a place that fits
      // no replay, makes a successor copy the tables again.
      stateIsPartial |= !merger.isReplayable();
      hasState = true;
      JournalPosition here = replayer.here();
      log.commitPart(
          new Checkpoint.Place(
                  here,
                  stateIsPartial ? -1 : merger.emitted(),
                  merger.mustSave(),
                  false,
                  merger.restoreJumps())
              .encode(),
          stateIsPartial ? new Checkpoint(here, here, merger.save()).encode() : null);
      committedEmitted = merger.emitted();
      uncommittedMillis = nowMillis;
      commitIsOwed = true;
    }
  }

  private void commit(JournalPosition here, long nowMillis) {
    boolean moved = !here.equals(reported);
    boolean save =
        merger.mustSave()
            || merger.hasUnsavedChunk()
            || stateIsPartial
            || (moved && nowMillis >= savedMillis + SAVE_MILLIS)
            || (merger.emitted() >= savedEmitted + BUSY_SEQS
                && nowMillis >= savedMillis + BUSY_SAVE_MILLIS)
            || merger.emitted() >= savedEmitted + SAVE_AFTER_SEQS;
    boolean full = save && nowMillis >= fullMillis + SAVE_MILLIS;
    // A saved lane does not say whether its gap has been reported, so it must have been.
    boolean report =
        save || merger.isEventful() || (moved && nowMillis >= reportedMillis + PROGRESS_MILLIS);
    boolean awaited = commitIsOwed || merger.emitted() != committedEmitted;
    if (!save && !report && !awaited) {
      return;
    }
    Checkpoint checkpoint = save ? replayer.checkpoint() : null;
    merger.takeEvents().forEach(event -> log.afterNextCommit(() -> listener.accept(event)));
    long emitted = merger.emitted();
    log.afterNextCommit(() -> storedEmitted = emitted);
    log.commit(
        new Checkpoint.Place(here, merger.emitted(), false, replayer.isFurthest(), List.of())
            .encode(),
        checkpoint == null ? null : checkpoint.encode(),
        report ? merger.report(here.cursor().pos(), full) : null);
    committedEmitted = merger.emitted();
    committedMillis = nowMillis;
    committedSourceMillis = replayer.commitMillis();
    commitIsOwed = false;
    stateIsPartial = false;
    if (report) {
      reported = here;
      reportedMillis = nowMillis;
    }
    if (checkpoint != null) {
      hasState = true;
      savedEmitted = merger.emitted();
      savedMillis = nowMillis;
    }
    if (checkpoint != null && full) {
      fullMillis = nowMillis;
      // The last batch stays, for the next relay to compare with the source.
      log.trim(Math.max(0, checkpoint.windowsFrom().offset() - 1), merger.stagingFloor());
    }
  }
}
