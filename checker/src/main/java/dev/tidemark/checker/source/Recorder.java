package dev.tidemark.checker.source;

import dev.tidemark.checker.evidence.Acknowledgements;
import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Hold;
import dev.tidemark.checker.evidence.Longs;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.SourceChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Copies a source's baseline into the evidence, and then its log, on a thread of its own. It never
 * stops reading, even while the evidence is being judged, since the log may expire.
 */
public final class Recorder implements SourceLog.Sink, AutoCloseable {
  private final SourceLog log;
  private final Evidence evidence;
  private final Acknowledgements acknowledgements;
  private final ReentrantLock evidenceLock = new ReentrantLock();
  private final Thread thread = Thread.ofPlatform().name("checker-source").unstarted(this::run);
  private final List<String> tables = new ArrayList<>();
  private final Longs images = new Longs();
  private final BitSet rewritten = new BitSet();
  private final List<Commit> commits = new ArrayList<>();
  private long readPos;
  private volatile long recordedPos;
  private volatile long changes;
  private volatile boolean closed;
  private volatile @Nullable RuntimeException failure;

  /** Its writes end at index {@code end} of those that wait. */
  private record Commit(long pos, long identity, int end) {}

  /** The tables in {@code emptied} have an earlier history, which the baseline replaces. */
  public Recorder(
      SourceLog log, Evidence evidence, Acknowledgements acknowledgements, Set<String> emptied) {
    this.log = log;
    this.evidence = evidence;
    this.acknowledgements = acknowledgements;
    long start = log.start();
    readPos = start;
    recordedPos = start;
    long none = RowIdentity.NONE;
    for (String table : emptied) {
      evidence.source(table, new SourceChange(start, SourceChange.Kind.TRUNCATE, none, none, 0));
    }
    log.baseline((table, before, after) ->
        evidence.source(
            table, new SourceChange(start, SourceChange.Kind.EXISTING, before, after, 0)));
    // What was acknowledged until now may lie in the baseline, where it has no id.
    acknowledgements.forget();
    thread.setDaemon(true);
    thread.start();
  }

  public SourceLog log() {
    return log;
  }

  public long changes() {
    return changes;
  }

  /** Returns a position, at or above every commit so far, up to which all is recorded. */
  public long catchUp(Deadline deadline) throws TimeoutException {
    long target = deadline.retry(log::touch);
    while (recordedPos < target) {
      if (failure != null) {
        throw new IllegalStateException("the checker lost the source's log", failure);
      }
      deadline.pause(() -> "the checker has recorded the log only up to " + recordedPos);
    }
    return target;
  }

  /** What is read meanwhile waits in memory. */
  public Hold hold() {
    evidenceLock.lock();
    return evidenceLock::unlock;
  }

  public long recordedPos() {
    return recordedPos;
  }

  private void run() {
    while (!closed) {
      try {
        log.follow(readPos, this);
      } catch (IOException passing) {
        dropUncommitted();
        Deadline.nap();
      } catch (RuntimeException e) {
        failure = e;
        return;
      }
    }
  }

  private void dropUncommitted() {
    int kept = commits.isEmpty() ? 0 : commits.getLast().end();
    tables.subList(kept, tables.size()).clear();
    images.truncate(2 * kept);
    rewritten.clear(kept, Integer.MAX_VALUE);
  }

  @Override
  public void write(String table, long before, long after) {
    tables.add(table);
    images.add(before);
    images.add(after);
  }

  @Override
  public void rewritten(String table, long row) {
    rewritten.set(tables.size());
    write(table, RowIdentity.NONE, row);
  }

  @Override
  public void commit(long pos, long txid, long commitMicros) {
    if (pos <= readPos) {
      dropUncommitted();
      return;
    }
    readPos = pos;
    acknowledgements.logged(txid);
    commits.add(new Commit(pos, RowIdentity.commit(txid, commitMicros), tables.size()));
    if (evidenceLock.tryLock()) {
      try {
        handOver();
      } finally {
        evidenceLock.unlock();
      }
    }
  }

  private void handOver() {
    int index = 0;
    for (Commit commit : commits) {
      for (; index < commit.end(); index++) {
        long before = images.get(2 * index);
        long after = images.get(2 * index + 1);
        SourceChange.Kind kind =
            rewritten.get(index) ? SourceChange.Kind.EXISTING : SourceChange.Kind.WRITE;
        if (before == RowIdentity.NONE && after == RowIdentity.NONE) {
          kind = SourceChange.Kind.TRUNCATE;
        }
        long identity = rewritten.get(index) ? 0 : commit.identity();
        evidence.source(
            tables.get(index), new SourceChange(commit.pos(), kind, before, after, identity));
      }
    }
    long total = changes + index;
    changes = total;
    commits.clear();
    tables.clear();
    images.clear();
    rewritten.clear();
    recordedPos = readPos;
  }

  @Override
  public void close() {
    closed = true;
    log.close();
    Deadline.join(thread);
  }
}
