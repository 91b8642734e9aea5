package dev.tidemark.merge.shard;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.BatchParts;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.follow.journal.Sequencer;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.table.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Feeds a shard's journal to its merger. After a takeover it first refills the windows, then
 * replays up to the last commit with the output muted, and only then emits.
 *
 * <pre>
 * windowsFrom ─ refill ─ checkpoint ─ replay ─ last commit ─ emit ─►
 * </pre>
 */
final class JournalReplayer implements AutoCloseable {
  /**
   * A commit is due after so many events. With one more step and one more batch, they stay below
   * what an events topic's seq skips after a loss.
   */
  static final long EVENTS_PER_COMMIT = 100_000;

  private enum Phase {
    REFILL,
    REPLAY,
    EMIT
  }

  private record Parsed(long offset, long nextOffset, Batch batch, boolean hasChunks) {}

  private final Merger merger;
  private final Deque<Parsed> waiting = new ArrayDeque<>();
  private final BatchParts parts;
  private final int shard;
  private final ShardLog log;
  private final JournalPosition checkpoint;
  private final Checkpoint.Place committed;
  private final Holes holes;
  private final Archiving archiving;
  private final Sequencer sequencer;
  private final Sequencer.Listener merge;
  private final long seqBase;
  private final List<Placement> started;

  /** Places from which windows could be refilled, oldest first. */
  private final Deque<JournalPosition> bookmarks = new ArrayDeque<>();

  private final List<HoleNotices.Given> unsavedLosses = new ArrayList<>();

  private Phase phase = Phase.REFILL;

  private long offset;

  /** Of the last batch that was no late repeat; zero until this run has met one. */
  private long headOffset;

  private long commitMillis;

  JournalReplayer(
      int shard,
      ShardLog log,
      Merger merger,
      Checkpoint saved,
      Checkpoint.Place committed,
      Holes holes) {
    parts = new BatchParts(merger.spillDirectory());
    this.shard = shard;
    this.holes = holes;
    this.log = log;
    this.merger = merger;
    this.checkpoint = saved.at();
    this.committed = committed;
    this.archiving = new Archiving(log, merger, checkpoint.cursor().pos());
    merge = new PresentEntries(merger, saved);
    seqBase = saved.seqBase();
    started = saved.merger().started();
    sequencer = saved.windowsFrom().sequencer();
    offset = saved.windowsFrom().offset();
    bookmarks.add(saved.windowsFrom());
    log.seek(offset);
    advancePhase();
  }

  /** Whether the merger is emitting and between transactions, so that it may commit and plan. */
  boolean isAtRest() {
    return phase == Phase.EMIT && sequencer.cursor().betweenTransactions();
  }

  /** Whether it is inside a transaction, and not one with a chunk, which is always short. */
  boolean mayCommitPart() {
    return phase == Phase.EMIT && !isAtRest() && !merger.isMergingAChunk();
  }

  /** Whether a transaction comes next that may be long, and the state must be saved first. */
  boolean awaitsSave() {
    return (merger.mustSave() || merger.hasUnsavedChunk())
        && isAtRest()
        && !waiting.isEmpty()
        && !waiting.getFirst().batch().to().betweenTransactions();
  }

  /** When the source committed the last transaction that has been merged, by its own clock. */
  long commitMillis() {
    return commitMillis;
  }

  JournalPosition here() {
    return new JournalPosition(
        offset,
        sequencer.epoch(),
        sequencer.boot(),
        sequencer.cursor(),
        sequencer.last(),
        sequencer.others());
  }

  Checkpoint checkpoint() {
    JournalPosition here = here();
    archiving.beforeSave(here.cursor().pos());
    bookmarks.add(here);
    long neededPos = merger.neededPos();
    JournalPosition from = bookmarks.removeFirst();
    while (!bookmarks.isEmpty()
        && (bookmarks.getFirst().cursor().pos() < neededPos
            || bookmarks.getFirst().epoch() < here.epoch())) {
      from = bookmarks.removeFirst();
    }
    bookmarks.addFirst(from);
    unsavedLosses.clear();
    return new Checkpoint(from, here, merger.save(), seqBase);
  }

  /** The furthest batch stays, for the next relay to compare with the source. */
  long neededOffset(Checkpoint saved) {
    return Math.clamp(saved.windowsFrom().offset() - 1, 0, headOffset);
  }

  /** For a commit that is made now. */
  Checkpoint.Place place() {
    ShardLog.Extent schemas = log.schemas();
    return new Checkpoint.Place(
        here(),
        merger.emitted(),
        merger.mustSave(),
        schemas.start(),
        schemas.end(),
        List.copyOf(unsavedLosses));
  }

  /** Merges waiting batches, and stops early after a slow one so that the caller can commit. */
  void advance(int waitMillis) {
    if (waiting.isEmpty()) {
      fetch(waitMillis);
    }
    boolean slow = false;
    long lastEvent = merger.writtenEvents() + EVENTS_PER_COMMIT;
    while (!waiting.isEmpty() && !slow && !awaitsSave() && merger.writtenEvents() < lastEvent) {
      Parsed next = waiting.removeFirst();
      slow = next.hasChunks() || !next.batch().from().betweenTransactions();
      Sequencer.Listener listener = phase == Phase.REFILL ? this::refill : merge;
      if (!sequencer.accept(next.batch(), listener, this::stopsShort)) {
        requireSameCourse(phase == Phase.EMIT || here().isSameAs(checkpoint));
        waiting.addFirst(next);
        advancePhase();
        return;
      }
      if (next.batch().lineage().epoch() == sequencer.epoch()
          && next.batch().to().equals(sequencer.cursor())) {
        headOffset = next.offset();
      }
      if (!sequencer.cursor().betweenTransactions()) {
        merger.parkHeldChanges();
      }
      offset = next.nextOffset();
      for (Entry entry : next.batch().outline().reversed()) {
        if (entry instanceof Entry.Begin begin) {
          commitMillis = begin.commitMicros() / 1000;
          break;
        }
      }
      advancePhase();
    }
  }

  @Override
  public void close() {
    try (parts) {
      merger.close();
    }
  }

  /**
   * No commit may have a chunk that its state lacks, as Kafka may lose what a replay would need. So
   * a checkpoint can lie within a batch, just before the transaction that it leaves open.
   */
  private boolean stopsShort() {
    return switch (phase) {
      case REFILL -> offset == checkpoint.offset();
      case REPLAY -> false;
      case EMIT -> merger.hasUnsavedChunk();
    };
  }

  private void fetch(int waitMillis) {
    List<Journaled> fetched =
        log.poll(waitMillis).stream().flatMap(record -> parts.join(record).stream()).toList();
    if (here().equals(JournalPosition.START)
        && !fetched.isEmpty()
        && fetched.getFirst().offset() > 0) {
      // Only a merger trims the journal, so there has been one before.
      throw new JournalLostException("Kafka has lost the checkpoints");
    }
    if (offset < 0 && !fetched.isEmpty()) {
      // "The oldest that is kept" would mean something else once more of the journal is lost.
      offset = fetched.getFirst().offset();
      bookmarks.clear();
      bookmarks.add(here());
    }
    for (Journaled stored : fetched) {
      try {
        Batch batch = BatchParser.parse(stored.batch());
        archiving.read(stored.batch().length());
        waiting.add(new Parsed(stored.offset(), stored.nextOffset(), batch, announceChunks(batch)));
      } catch (DamagedDataException e) {
        if (waiting.isEmpty()) {
          throw JournalLostException.ofDamage();
        }
        log.seek(stored.offset());
        return;
      }
    }
  }

  private boolean announceChunks(Batch batch) {
    List<List<Staged>> chunks = phase == Phase.REFILL ? List.of() : chunksOf(batch);
    chunks.forEach(log.staging()::expect);
    return !chunks.isEmpty();
  }

  private List<List<Staged>> chunksOf(Batch batch) {
    List<List<Staged>> chunks = new ArrayList<>();
    for (Entry entry : batch.outline()) {
      if (entry instanceof Entry.Marked(long _, Mark.High high)) {
        chunks.add(
            high.stagedFor(shard).stream().filter(part -> !part.equals(Staged.NOTHING)).toList());
      }
    }
    chunks.removeIf(List::isEmpty);
    return chunks;
  }

  private void advancePhase() {
    if (phase == Phase.REFILL && (offset > checkpoint.offset() || here().isSameAs(checkpoint))) {
      requireSameCourse(here().isSameAs(checkpoint));
      phase = Phase.REPLAY;
      merger.setOutput(log.output().muted(), true);
    }
    if (phase == Phase.REPLAY) {
      committed.losses().stream()
          .filter(loss -> loss.offset() == offset)
          .forEach(loss -> {
            tell(loss.holes());
            showGaps();
          });
    }
    if (phase == Phase.REPLAY && offset >= committed.at().offset()) {
      requireSameCourse(here().isSameAs(committed.at()) && merger.emitted() == committed.emitted());
      phase = Phase.EMIT;
      if (!holes.equals(Holes.NONE)) {
        tell(holes);
      }
      merger.setOutput(log.output(), false);
      if (!holes.equals(Holes.NONE)) {
        showGaps();
      }
    }
  }

  private void tell(Holes found) {
    HoleNotices.give(found, started, merger, log, phase == Phase.REPLAY);
    unsavedLosses.add(new HoleNotices.Given(offset, found));
  }

  /** An events topic gets its gap record in the commit that reports the loss. */
  private void showGaps() {
    if (sequencer.cursor().betweenTransactions()) {
      merger.releaseEvents();
    }
  }

  private static void requireSameCourse(boolean same) {
    if (!same) {
      throw new JournalLostException("Kafka has lost what a replay up to the last commit needs");
    }
  }

  /** A restart ends every window, so none that is open can need what lies before one. */
  private void refill(Entry entry) {
    // Positions of an earlier epoch would pass for recent ones.
    if (sequencer.epoch() == checkpoint.epoch()) {
      merger.restore(entry);
    }
  }
}
