package dev.tidemark.merge.delivery;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks a partition against the last commit of an owner that kept to transactions.
 *
 * <pre>
 * ── records ──[commit]|── aborted records ──[abort] ──►
 *                 saved offset
 * </pre>
 *
 * <p>The partition's end alone proves nothing, as one that has gone back in time may have been
 * filled again. But nothing is ever committed on top of a hole, so the saved offset then follows no
 * commit marker. Committed records beyond it show that the checkpoints have gone back instead.
 */
public final class CommitScan implements Scan {
  private final Offsets.Next saved;
  private final long end;
  private final Map<Long, Map<String, Tails.Last>> open = new HashMap<>();
  private final Map<String, Tails.Last> committed = new TreeMap<>();
  private long committedEnd;
  private long next;
  private long lastPos;
  private boolean wentBack;

  /** {@code end} is the word of the true leader, after all transactions have ended. */
  CommitScan(Offsets.Next saved, long end) {
    this.saved = saved;
    this.end = end;
    committedEnd = saved.offset();
    next = saved.offset() - 1;
  }

  @Override
  public long from() {
    return next;
  }

  @Override
  public void begin(long offset) {
    noteHoleBelow(offset);
    next = offset;
  }

  @Override
  public boolean wants(long producerId, boolean transactional) {
    return transactional;
  }

  @Override
  public void record(long offset, long producerId, String table, long seq, long pos, int part) {
    wentBack |= offset < saved.offset();
    noteHoleBelow(offset);
    lastPos = Math.max(lastPos, pos);
    open.computeIfAbsent(producerId, _ -> new HashMap<>())
        .put(table, new Tails.Last(seq, pos, part + 1));
    next = offset + 1;
  }

  @Override
  public void skip(long firstOffset, long lastOffset) {
    noteHoleBelow(firstOffset);
    next = lastOffset + 1;
  }

  @Override
  public void marker(long offset, long producerId, int producerEpoch, boolean commits) {
    wentBack |= offset < saved.offset() && !commits;
    noteHoleBelow(offset);
    Map<String, Tails.Last> ended = open.remove(producerId);
    if (ended != null && commits) {
      committed.putAll(ended);
      committedEnd = offset + 1;
    }
    next = offset + 1;
  }

  /** A new leader shows less than it has, until its followers have checked in. */
  @Override
  public boolean isDone(long offset, long shownEnd) {
    return wentBack || offset >= end;
  }

  @Override
  public Map<String, Tails.Last> tables() {
    return committed;
  }

  @Override
  public boolean isWhole() {
    return true;
  }

  boolean wentBack() {
    return wentBack;
  }

  /** No record beyond the saved offset has a higher position, nor had one that is gone. */
  long lastPos() {
    return next < end ? Long.MAX_VALUE : lastPos;
  }

  /** Retention or compaction may have taken aborted records. */
  private void noteHoleBelow(long offset) {
    if (offset > Math.max(next, saved.offset())) {
      lastPos = Long.MAX_VALUE;
    }
  }

  Offsets.Next end() {
    return new Offsets.Next(saved.topicId(), committedEnd);
  }
}
