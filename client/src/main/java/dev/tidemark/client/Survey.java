package dev.tidemark.client;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a partition holds that no report tells, noted from its records' headers before any is
 * delivered.
 *
 * <ul>
 *   <li>A <b>late</b> record was parked, and lies behind other lanes' records of higher positions.
 *   <li>A lane's <b>tail</b> is what it wrote after its last report of a lost history.
 * </ul>
 */
final class Survey {
  /** A lane's latest records of one epoch with no hole between them, and the same before that. */
  private record Run(long firstSeq, long lastSeq, SourcePosition place, @Nullable Run former) {
    Run then(LaneRecord next) {
      if (next.place().epoch() != place.epoch()) {
        return new Run(next.seq(), next.lastSeq(), next.place(), this);
      }
      long from = next.seq() <= lastSeq + 1 ? firstSeq : next.seq();
      return new Run(from, next.lastSeq(), next.place(), former);
    }
  }

  private final Map<LaneId, Run> runs = new HashMap<>();
  private final Map<LaneId, Long> lastLateSeqs = new HashMap<>();
  private SourcePosition highest = SourcePosition.START;
  private long offset;

  Survey(long offset) {
    this.offset = offset;
  }

  /** Where it goes on. */
  long offset() {
    return offset;
  }

  void reach(long nextOffset) {
    offset = Math.max(offset, nextOffset);
  }

  void note(LaneRecord record) {
    Run run = runs.get(record.lane());
    if (record.offset() < offset || (run != null && record.lastSeq() <= run.lastSeq)) {
      return;
    }
    runs.put(
        record.lane(),
        run == null
            ? new Run(record.seq(), record.lastSeq(), record.place(), null)
            : run.then(record));
    // Only a restore takes a lane's own positions back, and old records do not name their epochs.
    boolean restored = run != null && record.place().compareTo(run.place) < 0;
    if (restored || record.place().compareTo(highest) >= 0) {
      highest = record.place();
    } else {
      lastLateSeqs.put(record.lane(), record.lastSeq());
    }
  }

  boolean hasSeen(LaneId lane, long seq) {
    Run run = runs.get(lane);
    return run != null && run.lastSeq >= seq;
  }

  boolean hasReached(int epoch) {
    return highest.epoch() >= epoch;
  }

  Set<LaneId> lateLanes() {
    return lastLateSeqs.keySet();
  }

  boolean hasLateRecordAbove(LaneId lane, long seq) {
    return lastLateSeqs.getOrDefault(lane, 0L) > seq;
  }

  /** The last of the lane's records from before this epoch that go on from this seq. */
  long endOfTail(LaneId lane, long seq, int epoch) {
    Run run = runs.get(lane);
    while (run != null && run.place.epoch() >= epoch) {
      run = run.former;
    }
    return run != null && run.firstSeq <= seq + 1 ? run.lastSeq : 0;
  }
}
