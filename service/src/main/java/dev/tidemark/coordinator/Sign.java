package dev.tidemark.coordinator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * A measure of the source's strain, taken in rounds, and how high it goes without the copy. A busy
 * source wanders, so the highest recent value counts. That is soon forgotten, or one bad moment
 * would excuse the copy for good.
 */
final class Sign {
  private static final int REMEMBERED_ROUNDS = 60;

  private final long slack;
  private final double quantile;
  private final List<Long> samples = new ArrayList<>();
  private final Deque<Round> withoutCopy = new ArrayDeque<>();
  private long rounds;
  private long lowest = -1;

  private record Round(long number, long value) {}

  /** A round's value is this quantile of its samples. */
  Sign(long slack, double quantile) {
    this.quantile = quantile;
    this.slack = slack;
  }

  void add(long sample) {
    samples.add(sample);
  }

  /** Returns the round's value, or zero if it had no sample. */
  long endRound(boolean copying) {
    rounds++;
    withoutCopy.removeIf(round -> rounds - round.number() > REMEMBERED_ROUNDS);
    if (samples.isEmpty()) {
      return 0;
    }
    Collections.sort(samples);
    long value = samples.get((int) (samples.size() * quantile));
    samples.clear();
    if (lowest < 0) {
      lowest = value;
    } else if (value < lowest) {
      lowest -= Math.ceilDiv(lowest - value, 8);
    }
    if (!copying) {
      withoutCopy.add(new Round(rounds, value));
    }
    return value;
  }

  /** Whether the source does not come near this value by itself. */
  boolean isHigh(long value) {
    long usual = withoutCopy.stream().mapToLong(Round::value).reduce(lowest, Math::max);
    return lowest >= 0 && value > 2 * usual + slack;
  }
}
