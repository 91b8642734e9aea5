package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Says when P1 lets a debezium row have a count that is neither its old one nor the source's: its
 * records would fill over eight chunks, and come 100 or more at a time, on the way to their goal.
 */
final class Parts {
  private static final int LEAST_RECORDS = 100;
  private static final int CHUNKS = 8;

  /** Records of one row that follow each other at one position, and add {@code growth} copies. */
  private record Run(long row, long records, long growth, int recordBytes) {
    static final Run NONE = new Run(RowIdentity.NONE, 0, 0, 0);
  }

  private final long chunkBytes;

  /** The runs at this position that are long enough or of an unfinished row, by row. */
  private final Map<Long, Run> runs = new HashMap<>();

  /** The rows that have come in a part, and have yet to reach the source's count. */
  private final Set<Long> unfinished = new HashSet<>();

  private Run latest = Run.NONE;

  Parts(long chunkBytes) {
    this.chunkBytes = chunkBytes;
  }

  void note(Received record) {
    if (record.commit() != 0 || record.bytes() == 0) {
      return;
    }
    long row = record.after() == RowIdentity.NONE ? record.before() : record.after();
    Run earlier = latest.row == row ? latest : Run.NONE;
    latest = new Run(row, earlier.records + 1, earlier.growth + record.growth(), record.bytes());
    if (latest.records >= LEAST_RECORDS || unfinished.contains(row)) {
      runs.put(row, latest);
    }
  }

  /**
   * Whether a part at this position has brought the row to {@code count}, short of {@code goal}. If
   * so, the row is unfinished from now on.
   */
  boolean admit(long row, long count, long goal) {
    Run run = runs.get(row);
    if (run == null || run.records < LEAST_RECORDS || (goal - count) * run.growth <= 0) {
      return false;
    }
    long records = Math.abs(goal - count + run.growth);
    if (records * run.recordBytes > CHUNKS * chunkBytes) {
      unfinished.add(row);
    }
    return unfinished.contains(row);
  }

  /** Whether a copy, and not a change of the source, has added to the row at this position. */
  boolean hasGrown(long row) {
    return runs.getOrDefault(row, Run.NONE).growth > 0;
  }

  boolean isUnfinished(long row) {
    return unfinished.contains(row);
  }

  void finish(long row) {
    unfinished.remove(row);
  }

  void finishAll() {
    unfinished.clear();
  }

  void forgetPosition() {
    runs.clear();
    latest = Run.NONE;
  }
}
