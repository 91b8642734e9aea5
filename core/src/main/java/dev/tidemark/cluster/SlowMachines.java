package dev.tidemark.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Picks out the few nodes or brokers that are far slower than the rest. A large table's lanes get
 * equal shares, so it is copied at the pace of the slowest machine that has one.
 *
 * @param factor a slow one takes at least so many times as long as the median
 * @param excess and at least this much longer
 */
public record SlowMachines(double factor, Duration excess) {
  /** At most one in so many is slow, as the others must do its work. */
  public static final int ONE_IN = 6;

  /** Those of these whose times stand out. */
  public <T> Set<T> among(Map<T, Duration> times) {
    if (times.size() < ONE_IN) {
      return Set.of();
    }
    var slowestFirst = new ArrayList<>(times.entrySet());
    slowestFirst.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    Duration usual = slowestFirst.get(times.size() / 2).getValue();
    long slowNanos = Math.max((long) (factor * usual.toNanos()), usual.plus(excess).toNanos());
    return slowestFirst.stream()
        .limit(times.size() / ONE_IN)
        .filter(timed -> timed.getValue().toNanos() > slowNanos)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
