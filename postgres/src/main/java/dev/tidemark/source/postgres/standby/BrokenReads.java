package dev.tidemark.source.postgres.standby;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts each table's reads that broke off on a standby. A standby can be sound and yet end every
 * long read, to make way for replay. So after two in a row, the primary serves the next.
 */
final class BrokenReads {
  private static final int TOLERATED = 2;

  private final Map<Long, Integer> inARow = new ConcurrentHashMap<>();

  /** A read under way. */
  interface Attempt {
    void end(boolean finished);
  }

  boolean isPrimarysTurn(long relation) {
    return inARow.remove(relation, TOLERATED);
  }

  /** Reads that run side by side and break together count as one. */
  Attempt begin(long relation) {
    int count = Math.min(TOLERATED, inARow.getOrDefault(relation, 0) + 1);
    return finished -> inARow.compute(relation, (_, _) -> finished ? null : count);
  }
}
