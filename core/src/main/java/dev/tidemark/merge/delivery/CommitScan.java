package dev.tidemark.merge.delivery;

import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks a partition against the last commit, as it is read on from that commit's marker.
 *
 * <pre>
 * ── records ──[commit]|── aborted records ──[abort] ──►
 *                 saved offset
 * </pre>
 *
 * <p>The partition's end alone proves nothing, as one that has gone back in time may have been
 * filled again. But nothing is ever committed on top of a hole, so the saved offset then follows no
 * commit marker. Committed records beyond it show that the checkpoints have gone back instead, or
 * that a marker has come late. A coordinator can repeat a marker, though, and so fill a small hole.
 * After an election, the scan therefore begins at the commit's last record, which no marker may
 * have replaced.
 *
 * <p>Once offsets are deleted that no takeover has seen, nothing shows whether they filled a hole,
 * so they count as one if there has been an election. That includes the marker's own offset if a
 * write may have followed, as one that fills a hole exactly leaves nothing beyond it. So an owner
 * records its intent before each write, outside the transaction. It does not where the marker has
 * already expired, as no committed record is left to lose there. Kafka can lose the intent too,
 * which a {@link Takeover} allows for after a long outage.
 */
public final class CommitScan implements Scan {
  private final Offsets.Next saved;
  private final Offsets.Next end;
  private final Set<Long> openProducers = new HashSet<>();
  private long next;
  private boolean wentBack;
  private boolean hasExpired;
  private @Nullable Written ahead;

  /** {@code end} is the word of the true leader, after all transactions have ended. */
  CommitScan(Offsets.Next saved, Offsets.Next end) {
    this.saved = saved;
    this.end = end;
    next = saved.offset() - (saved.followsRecord() && !end.hasLeadersOf(saved) ? 2 : 1);
    wentBack = end.lacks(saved);
  }

  /** Those of these ends that a takeover would find nothing wrong with, if they were saved. */
  public static Map<Destination, Offsets.Next> soundAmong(
      Map<Destination, Offsets.Next> ends, Consumer<Map<Destination, CommitScan>> read) {
    Map<Destination, CommitScan> scans = new TreeMap<>();
    ends.forEach((one, end) -> scans.put(one, new CommitScan(end, end)));
    scans.values().removeIf(scan -> scan.from() < 0);
    read.accept(scans);
    Map<Destination, Offsets.Next> sound = new TreeMap<>(ends);
    scans.values().removeIf(scan -> !scan.agrees());
    sound.keySet().retainAll(scans.keySet());
    return sound;
  }

  @Override
  public long from() {
    return next;
  }

  @Override
  public void begin(long offset) {
    wentBack |= offset > Math.max(next, saved.seen()) && !end.hasLeadersOf(saved);
    hasExpired |= offset >= saved.offset();
    next = offset;
  }

  /** Whether a batch that ends here lies before the commit's marker, so that it may be skipped. */
  public boolean isBeforeTheMarker(long offset) {
    return offset < saved.offset() - 1;
  }

  /** One of Tidemark's records, in a transaction. */
  public void record(long offset, long producerId) {
    if (!isBeforeTheMarker(offset)) {
      wentBack |= offset < saved.offset();
      openProducers.add(producerId);
    }
    next = offset + 1;
  }

  /** Passes over a batch that is in no transaction. */
  public void skip(long lastOffset) {
    next = lastOffset + 1;
  }

  @Override
  public void marker(long offset, long producerId, boolean commits) {
    wentBack |= isBeforeTheMarker(offset) || (offset < saved.offset() && !commits);
    if (openProducers.remove(producerId) && commits) {
      ahead = new Written(end.topicId(), saved.offset(), offset);
    }
    next = offset + 1;
  }

  @Override
  public boolean isDone(long offset) {
    return wentBack || offset >= end.offset();
  }

  boolean wentBack() {
    return wentBack;
  }

  /** Whether the marker has gone since an owner last looked, and a leader may have changed too. */
  boolean hasExpiredAcrossAnElection() {
    return hasExpired && !saved.isExpired() && !end.hasLeadersOf(saved);
  }

  /** The stretch beyond the saved offset that has committed records. */
  Optional<Written> ahead() {
    return Optional.ofNullable(ahead);
  }

  boolean agrees() {
    return !wentBack && ahead == null;
  }

  Offsets.Next saved() {
    return saved;
  }

  /** The saved offset, with all that has been read as seen. */
  Offsets.Next checked() {
    Offsets.Next at = saved.seenTo(next).after((next < end.offset() ? saved : end).elections());
    return hasExpired ? at.expired() : at;
  }
}
