package dev.tidemark.merge.shard;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.follow.journal.Sequencer;
import dev.tidemark.merge.delivery.Findings;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.merge.merger.Novelty;
import dev.tidemark.merge.merger.OutputLosses;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a shard's journal to its merger. After a takeover it first refills the windows, then
 * replays up to the last commit with the output muted, and only then emits.
 *
 * <pre>
 * windowsFrom ─ refill ─ checkpoint ─ replay ─ last commit ─ emit ─►
 * </pre>
 */
final class JournalReplayer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JournalReplayer.class);

  private enum Phase {
    REFILL,
    REPLAY,
    EMIT
  }

  private record Parsed(long offset, Batch batch, boolean hasChunks) {}

  private final Merger merger;
  private final Deque<Parsed> waiting = new ArrayDeque<>();
  private final int shard;
  private final ShardLog log;
  private final JournalPosition checkpoint;
  private final Checkpoint.Place committed;
  private final Findings findings;
  private final Archiving archiving;
  private final Sequencer.Listener refill;

  /** Places from which windows could be refilled, oldest first. */
  private final Deque<JournalPosition> bookmarks = new ArrayDeque<>();

  private Phase phase = Phase.REFILL;
  private Sequencer sequencer;
  private long offset;
  private long commitMillis;

  /** Until a restore of Kafka is ruled out, or every lane's seq is to jump. */
  private boolean mayRepeatSeqs = true;

  /** Null unless a chunk from before the takeover waits for it. */
  private @Nullable RestoreLookahead lookahead;

  JournalReplayer(
      int shard,
      ShardLog log,
      Merger merger,
      Checkpoint saved,
      Checkpoint.Place committed,
      Findings findings) {
    this.shard = shard;
    this.findings = findings;
    this.log = log;
    this.merger = merger;
    this.checkpoint = saved.at();
    this.committed = committed;
    this.archiving = new Archiving(log, merger, checkpoint.cursor().pos());
    this.refill = new Refill();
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

  boolean isInsideTransaction() {
    return phase == Phase.EMIT && !isAtRest();
  }

  /** Whether it has come at least as far as any earlier owner did. */
  boolean isFurthest() {
    return offset >= findings.journalEnd();
  }

  /** Whether a transaction comes next that may be long, and a new table is yet to be saved. */
  boolean awaitsSave() {
    return merger.mustSave()
        && !merger.isDamaged()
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
    return new Checkpoint(from, here, merger.save());
  }

  /** Merges waiting batches, and stops early after a slow one so that the caller can commit. */
  void advance(int waitMillis) {
    if (waiting.isEmpty()) {
      fetch(waitMillis);
    }
    boolean slow = false;
    while (!waiting.isEmpty() && !slow && !awaitsSave() && !awaitsRelay(waitMillis)) {
      Parsed next = waiting.removeFirst();
      slow = next.hasChunks() || !next.batch().from().betweenTransactions();
      merger.setNovelty(novelty(next.offset()));
      sequencer.accept(next.batch(), phase == Phase.REFILL ? refill : merger);
      if (!sequencer.cursor().betweenTransactions()) {
        merger.parkHeldChanges();
      }
      offset = next.offset() + 1;
      for (Entry entry : next.batch().entries().reversed()) {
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
    merger.close();
  }

  private Novelty novelty(long batchOffset) {
    if (phase != Phase.EMIT) {
      return Novelty.NONE;
    }
    return batchOffset >= findings.journalEnd() ? Novelty.ALL : new Novelty(sentPos(), false);
  }

  /** As far as the topics show, no earlier owner has stored a record above this position. */
  private long sentPos() {
    return committed.isFurthest() ? findings.aborted().lastPos() : Long.MAX_VALUE;
  }

  /**
   * An earlier owner may have taken a chunk, or found it lost and gone on without it. The topics
   * can show what it did only if Kafka has not gone back since.
   */
  private boolean awaitsRelay(int waitMillis) {
    if (lookahead == null && mayRepeatSeqs && hasAnOldChunk(waiting.getFirst())) {
      lookahead = new RestoreLookahead(here(), findings.journalEnd());
      for (Parsed next : waiting) {
        lookahead.read(next.offset(), next.batch());
      }
    }
    if (lookahead == null) {
      return false;
    }
    lookahead.poll(log, waitMillis);
    if (!lookahead.isDone()) {
      return true;
    }
    OptionalLong afterLoss = lookahead.afterLoss();
    lookahead = null;
    mayRepeatSeqs = false;
    if (afterLoss.isPresent()) {
      waiting.clear();
      lost("Kafka has gone back in time, or lost a later batch", afterLoss.getAsLong());
    } else {
      log.seek(waiting.getLast().offset() + 1);
    }
    return afterLoss.isPresent();
  }

  /** One that is lost and may have been sent is neither taken nor passed over, so it is no risk. */
  private boolean hasAnOldChunk(Parsed next) {
    return phase == Phase.EMIT
        && next.offset() < findings.journalEnd()
        && chunksOf(next.batch()).stream()
            .anyMatch(staged ->
                next.batch().to().pos() > sentPos() || log.staging().fetch(staged).isPresent());
  }

  private void fetch(int waitMillis) {
    List<ShardLog.Stored> fetched;
    try {
      fetched = log.poll(waitMillis);
    } catch (JournalLostException e) {
      if (isInsideTransaction()) {
        // Half a transaction must not be committed. The next owner meets the loss before it.
        throw e;
      }
      lost(e.getMessage(), -1);
      return;
    }
    if (here().equals(JournalPosition.START)
        && !fetched.isEmpty()
        && fetched.getFirst().offset() > 0) {
      // Only a merger trims the journal, so there has been one before.
      merger.journalLost(0);
    }
    if (offset < 0 && !fetched.isEmpty()) {
      // "The oldest that is kept" would mean something else once more of the journal is lost.
      offset = fetched.getFirst().offset();
      bookmarks.clear();
      bookmarks.add(here());
    }
    for (ShardLog.Stored stored : fetched) {
      try {
        Batch batch = BatchParser.parse(stored.batch());
        archiving.read(stored.batch().length());
        waiting.add(new Parsed(stored.offset(), batch, announceChunks(batch)));
      } catch (DamagedDataException e) {
        if (waiting.isEmpty()) {
          lost(e.getMessage(), stored.offset() + 1);
        } else {
          log.seek(stored.offset());
        }
        return;
      }
    }
  }

  private boolean announceChunks(Batch batch) {
    List<Staged> chunks = phase == Phase.REFILL ? List.of() : chunksOf(batch);
    chunks.forEach(log.staging()::expect);
    return !chunks.isEmpty();
  }

  private List<Staged> chunksOf(Batch batch) {
    List<Staged> chunks = new ArrayList<>();
    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Marked(long _, Mark.High high)) {
        Staged staged = high.stagedFor(shard);
        if (!staged.equals(Staged.NOTHING)) {
          chunks.add(staged);
        }
      }
    }
    return chunks;
  }

  private void advancePhase() {
    if (phase == Phase.REFILL && offset >= checkpoint.offset()) {
      phase = Phase.REPLAY;
      merger.setOutput(log.output().muted(), true);
      if (!here().isSameAs(checkpoint)) {
        diverged();
      }
    }
    if (phase == Phase.REPLAY && offset >= committed.at().offset()) {
      if (here().isSameAs(committed.at()) && merger.emitted() == committed.emitted()) {
        endReplay();
        merger.setOutput(log.output(), false);
      } else {
        diverged();
      }
    }
  }

  /** The tables whose topics have holes are answered for before any record is made. */
  private void endReplay() {
    Holes holes = phase == Phase.EMIT ? Holes.NONE : findings.holes();
    phase = Phase.EMIT;
    // A record that is held back is not known to be the last at its position, so it is dropped.
    merger.setOutput(log.output().muted(), true);
    merger.outputBroken(
        new OutputLosses(
            Set.of(),
            0,
            holes,
            holes.topics().isEmpty() ? List.of() : log.forgottenIn(holes.topics())));
    if (holes.inEarly()) {
      log.endedLanes().forEach(lane -> LastReports.announceLostEarly(lane, log.output()));
    }
  }

  private void diverged() {
    log.checkOwner();
    LOG.warn("Shard {} cannot be replayed as it was merged; its tables are copied again", shard);
    giveUpHistory();
  }

  private void lost(@Nullable String cause, long nextOffset) {
    log.checkOwner();
    LOG.warn("Shard {}: {}; its tables are copied again", shard, cause);
    offset = nextOffset;
    log.seek(offset);
    giveUpHistory();
  }

  /** Goes on from the furthest place known, with whatever the journal still has beyond it. */
  private void giveUpHistory() {
    mayRepeatSeqs = false;
    endReplay();
    JournalPosition last = committed.at();
    boolean behind =
        sequencer.epoch() != last.epoch()
            ? sequencer.epoch() < last.epoch()
            : sequencer.cursor().compareTo(last.cursor()) < 0;
    JournalPosition from = behind ? last : here();
    Cursor furthest = Cursor.after(from.cursor().pos());
    if (checkpoint.epoch() != 0
        && !Epochs.shareHistory(from.epoch(), Math.max(sequencer.epoch(), checkpoint.epoch()))) {
      // A commit inside a transaction has gone past a restore that the saved state knows nothing
      // of.
      merger.restart(from.epoch(), furthest.pos());
    }
    sequencer = new Sequencer(from.epoch(), from.boot(), furthest, null, from.sequencer().others());
    sequencer.noteLossAnswered(from.last() != null);
    merger.journalLost(sequencer.epoch());
    merger.recall(log::lastReport);
    merger.setOutput(log.output(), false);
    bookmarks.clear();
    bookmarks.add(here());
  }

  /** A gap or a restart ends every window, so none that is open can need what lies before one. */
  private final class Refill implements Sequencer.Listener {
    /** Positions of an earlier epoch would pass for recent ones. */
    @Override
    public void accept(Entry entry) {
      if (sequencer.epoch() == checkpoint.epoch()) {
        merger.restore(entry);
      }
    }

    @Override
    public void gap(long from, long to) {}

    @Override
    public void restart(int epoch, long pos) {}

    @Override
    public void renew(int epoch, long pos) {}
  }
}
