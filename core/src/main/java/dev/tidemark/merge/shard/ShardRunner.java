package dev.tidemark.merge.shard;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.Halts;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.merge.merger.TableEvent;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** One owner's run of a shard, from taking it over until a call throws. */
public final class ShardRunner implements AutoCloseable {

  private static final int IDLE_WAIT_MILLIS = 50;
  private static final int COMMIT_MILLIS = 20;
  private static final int PROGRESS_MILLIS = 200;
  private static final int PLAN_MILLIS = 20;

  /** Output would wait behind a commit that only reports, so those get this part of the time. */
  private static final int BARE_REPORTS_PART = 4;

  private static final int LONGEST_PROGRESS_MILLIS = 1000;

  /** Within the second that a node gives its roles to end. */
  private static final int FINISH_MILLIS = 800;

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
  private final PartialStates states;
  private final Function<JournalLostException, RuntimeException> onLoss;

  private volatile Consumer<TableEvent> listener = _ -> {};
  private JournalPosition reported;
  private long committedEmitted;
  private long committedEvents;
  private long committedSourceMillis;
  private long uncommittedMillis;
  private boolean hasState;
  private boolean commitIsOwed;
  private long savedEmitted;
  private long plannedEmitted;
  private long fullMillis = Long.MIN_VALUE;
  private long committedMillis = Long.MIN_VALUE;
  private long reportedMillis = Long.MIN_VALUE;
  private long savedMillis = Long.MIN_VALUE;
  private long plannedMillis = Long.MIN_VALUE;

  /**
   * Takes the shard over, unless it is halted. A loss that this run finds halts it.
   *
   * @param opener fences the earlier owners
   */
  public static ShardRunner open(
      int shard,
      Catalog catalog,
      Supplier<ShardLog> opener,
      Planning planning,
      long budgetBytes,
      Path spillDirectory) {
    Optional<Catalog.Binding> binding = catalog.binding();
    binding.ifPresent(bound -> Halts.heed(bound, halt -> halt.covers(shard)));
    Function<JournalLostException, RuntimeException> onLoss =
        loss ->
            binding
                .<RuntimeException>map(
                    bound -> Halts.raise(catalog, bound, Halt.of(shard, loss.reason())))
                .orElse(loss);
    return new ShardRunner(
        shard, opener.get(), planning, budgetBytes, spillDirectory, binding, onLoss);
  }

  /** A run that only throws at a loss. It takes over the log, and closes it also if that fails. */
  public ShardRunner(
      int shard, ShardLog log, Planning planning, long budgetBytes, Path spillDirectory) {
    this(shard, log, planning, budgetBytes, spillDirectory, Optional.empty(), loss -> loss);
  }

  private ShardRunner(
      int shard,
      ShardLog log,
      Planning planning,
      long budgetBytes,
      Path spillDirectory,
      Optional<Catalog.Binding> binding,
      Function<JournalLostException, RuntimeException> onLoss) {
    this.log = log;
    states = new PartialStates(log::takesPartialStates);
    this.planning = planning;
    this.onLoss = onLoss;
    try {
      Resumption from = Resumption.of(shard, log, binding);
      hasState = from.isSaved();
      merger =
          new Merger(
              shard,
              from.checkpoint().merger(),
              log.staging(),
              log.windowStore(),
              log.output(),
              budgetBytes,
              spillDirectory);
      Cursor cursor = from.place().at().cursor();
      if (!from.place().stateIsBehind()) {
        merger.committedThrough(cursor.betweenTransactions() ? cursor.pos() : cursor.pos() - 1);
      }
      replayer =
          new JournalReplayer(
              shard, log, merger, from.checkpoint(), from.place(), from.findings().holes());
      reported = JournalPosition.START;
    } catch (RuntimeException e) {
      try (log) {
        throw e instanceof JournalLostException loss ? answer(loss) : e;
      }
    }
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
        && ((isDue && nowMillis >= committedMillis + COMMIT_MILLIS)
            || replayer.awaitsSave()
            || hasManyEvents())) {
      commit(replayer.here(), nowMillis);
    }
    commitPartIfDue(nowMillis);
    long dueMillis = committedMillis + gapMillis;
    try {
      replayer.advance(
          nowMillis < dueMillis
              ? (int) Math.min(dueMillis - nowMillis, PLAN_MILLIS)
              : IDLE_WAIT_MILLIS);
    } catch (JournalLostException loss) {
      throw answer(loss);
    }
  }

  /**
   * Call before an orderly close. It commits what has been sent, and waits a moment for that.
   * Aborted records that expire before a successor has seen them would pass for a hole.
   */
  public void finish(LongSupplier millis) {
    long nowMillis = millis.getAsLong();
    AtomicBoolean committed = new AtomicBoolean();
    log.afterNextCommit(() -> committed.set(true));
    if (replayer.isAtRest()) {
      commitIsOwed = true;
      commit(replayer.here(), nowMillis);
    } else if (replayer.mayCommitPart() && hasState) {
      commitPart(nowMillis);
    } else {
      return;
    }
    while (!committed.get() && millis.getAsLong() < nowMillis + FINISH_MILLIS) {
      // This throws if the commit has failed, as when a successor has come.
      var _ = log.poll(COMMIT_MILLIS);
    }
  }

  /** What a successor has trimmed or committed looks just like a loss. */
  private RuntimeException answer(JournalLostException loss) {
    log.checkOwner();
    return onLoss.apply(loss);
  }

  /** The listener hears of each event once it is committed. */
  public ShardRunner withListener(Consumer<TableEvent> events) {
    listener = events;
    return this;
  }

  /** Whether the replay is over, and no transaction is half merged. */
  public boolean isAtRest() {
    return replayer.isAtRest();
  }

  /** The position that this run has come to. */
  public long pos() {
    return replayer.here().cursor().pos();
  }

  /** How many seqs the shard has used, up to where this run has come. */
  public long emitted() {
    return merger.emitted();
  }

  /** For a share of the heap that has shrunk, as there are more shards now. Call between steps. */
  public void setBudget(long bytes) {
    merger.setBudget(bytes);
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
      long pos = pos();
      planning.observe(log.senderLoad(), log.parkedTables());
      planning.plan(List.copyOf(merger.copies()), pos, Math.min(pos, log.storedPos()), nowMillis);
      plannedMillis = nowMillis;
      plannedEmitted = merger.emitted();
    }
  }

  /** A transaction may take longer to emit than Kafka lets one stay open. */
  private void commitPartIfDue(long nowMillis) {
    if (!replayer.mayCommitPart() || merger.emitted() == committedEmitted) {
      uncommittedMillis = nowMillis;
    } else if ((nowMillis - uncommittedMillis >= log.patienceMillis() || hasManyEvents())
        && hasState) {
      commitPart(nowMillis);
    }
  }

  private boolean hasManyEvents() {
    return merger.writtenEvents() - committedEvents >= JournalReplayer.EVENTS_PER_COMMIT;
  }

  private void commitPart(long nowMillis) {
    // A state from inside a transaction cannot be continued.
    log.commitPart(replayer.place().encode());
    committedEmitted = merger.emitted();
    committedEvents = merger.writtenEvents();
    uncommittedMillis = nowMillis;
    commitIsOwed = true;
  }

  private void commit(JournalPosition here, long nowMillis) {
    boolean moved = !here.equals(reported);
    boolean save =
        merger.mustSave()
            || merger.hasUnsavedChunk()
            || (moved && nowMillis >= savedMillis + SAVE_MILLIS)
            || (merger.emitted() >= savedEmitted + BUSY_SEQS
                && nowMillis >= savedMillis + BUSY_SAVE_MILLIS)
            || merger.emitted() >= savedEmitted + SAVE_AFTER_SEQS;
    boolean full = save && nowMillis >= fullMillis + SAVE_MILLIS;
    boolean awaited =
        commitIsOwed
            || merger.emitted() != committedEmitted
            || (nowMillis >= committedMillis + PROGRESS_MILLIS && !log.parkedTables().isEmpty());
    long progressMillis =
        awaited
            ? PROGRESS_MILLIS
            : Math.clamp(
                BARE_REPORTS_PART * log.lastCommitMillis(),
                PROGRESS_MILLIS,
                LONGEST_PROGRESS_MILLIS);
    // A saved lane does not say whether its gap has been reported, so it must have been.
    boolean report =
        save || merger.isEventful() || (moved && nowMillis >= reportedMillis + progressMillis);
    if (!save && !report && !awaited) {
      return;
    }
    Checkpoint checkpoint = save ? replayer.checkpoint() : null;
    merger.takeEvents().forEach(event -> log.afterNextCommit(() -> listener.accept(event)));
    log.afterNextCommit(planning.beforeCommit(merger.scanReads(), nowMillis));
    log.commit(
        replayer.place().encode(),
        states.encode(checkpoint),
        report ? merger.report(here.cursor().pos(), full) : null);
    committedEmitted = merger.emitted();
    committedEvents = merger.writtenEvents();
    committedMillis = nowMillis;
    committedSourceMillis = replayer.commitMillis();
    commitIsOwed = false;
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
      log.trim(replayer.neededOffset(checkpoint), merger.stagingFloor());
    }
  }
}
