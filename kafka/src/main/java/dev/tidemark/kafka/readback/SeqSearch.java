package dev.tidemark.kafka.readback;

import java.util.function.LongUnaryOperator;

/**
 * Finds where in its partition a lane's seq lies. Each probe costs a batch, so it guesses from the
 * seqs that it has seen, and halves the range only where that does not work.
 */
final class SeqSearch {
  /** What a probe gives if it finds no record of the lane near its offset. */
  static final long NONE = Long.MAX_VALUE;

  /** So few records are cheaper to skip than to search. */
  private static final long NEAR_SEQS = 2048;

  /** A guess aims this far below, as one that lands above is of less use. */
  private static final long MARGIN_SEQS = 64;

  private static final long NEAR_OFFSETS = 2;
  private static final int GUESSES_IN_A_ROW = 3;

  private SeqSearch() {}

  /**
   * An offset at or below the lane's last record before {@code wanted}.
   *
   * @param probe gives the last seq in the lane's first record from an offset on. The search ends
   *     at a probe that is below {@code wanted} and not {@link #isFar}.
   */
  static long offsetBefore(long wanted, long endOffset, LongUnaryOperator probe) {
    long low = 0;
    long lowSeq = 0;
    long high = endOffset;
    long highSeq = NONE;
    for (int step = 1; isFar(lowSeq, wanted) && high - low > NEAR_OFFSETS; step++) {
      double offsetsPerSeq =
          highSeq != NONE
              ? (double) (high - low) / (highSeq - lowSeq)
              : lowSeq > 0 ? (double) low / lowSeq : 1;
      double guess = low + (wanted - MARGIN_SEQS - lowSeq) * offsetsPerSeq;
      boolean halves = guess >= high || (step > GUESSES_IN_A_ROW && step % 2 == 0);
      long offset = halves ? (low + high) / 2 : Math.max(low + 1, (long) guess);
      long seq = probe.applyAsLong(offset);
      if (seq < wanted) {
        low = offset;
        lowSeq = seq;
      } else {
        high = offset;
        highSeq = seq;
      }
    }
    return low;
  }

  static boolean isFar(long seq, long wanted) {
    return wanted - seq > NEAR_SEQS;
  }
}
