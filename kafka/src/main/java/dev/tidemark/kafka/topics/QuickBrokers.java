package dev.tidemark.kafka.topics;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps very large tables off the few brokers that are far slower than the rest. A table's
 * partitions get equal shares, so it is copied at the pace of the slowest broker that holds one.
 * Safe to share between threads.
 */
final class QuickBrokers {
  private static final Logger LOG = LoggerFactory.getLogger(QuickBrokers.class);

  /** Less is copied too soon to be worth timing the brokers. */
  private static final long LEAST_BYTES = 8_000_000_000L;

  /** At most one in so many is left out, as the others need that much more disk for good. */
  private static final int BROKERS_PER_SLOW_ONE = 6;

  private static final double SLOW_FACTOR = 1.5;

  /** A broker in another zone is not slow for that alone. */
  private static final Duration LEAST_DELAY = Duration.ofMillis(2);

  /** A pipeline's topics are made in batches, and the first ones' load would blur later times. */
  private static final Duration KEPT = Duration.ofMinutes(5);

  private final Function<List<Node>, Map<Node, Duration>> timer;
  private Set<Node> slow = Set.of();
  private long dueNanos = System.nanoTime();

  /** {@code timer} measures how long each broker takes to answer. */
  QuickBrokers(Function<List<Node>, Map<Node, Duration>> timer) {
    this.timer = timer;
  }

  /** Those that should hold tables of so many bytes, in the given order. Every rack keeps one. */
  List<Node> among(List<Node> brokers, long bytes) {
    List<Node> quick = new ArrayList<>(brokers);
    if (bytes >= LEAST_BYTES && brokers.size() >= BROKERS_PER_SLOW_ONE) {
      for (Node broker : slowAmong(brokers)) {
        if (ReplicaPlacement.inRackOf(broker, quick) > 1) {
          quick.remove(broker);
        }
      }
    }
    return quick;
  }

  private synchronized Set<Node> slowAmong(List<Node> brokers) {
    if (System.nanoTime() - dueNanos >= 0) {
      slow = slowOf(timer.apply(brokers));
      dueNanos = System.nanoTime() + KEPT.toNanos();
      if (!slow.isEmpty()) {
        LOG.info(
            "the largest new topics avoid the brokers {}, which answer far slower than the rest",
            slow.stream().map(Node::id).sorted().toList());
      }
    }
    return slow;
  }

  private static Set<Node> slowOf(Map<Node, Duration> times) {
    var slowestFirst = new ArrayList<>(times.entrySet());
    slowestFirst.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    Duration usual = slowestFirst.get(times.size() / 2).getValue();
    long slowNanos =
        Math.max((long) (SLOW_FACTOR * usual.toNanos()), usual.plus(LEAST_DELAY).toNanos());
    return slowestFirst.stream()
        .limit(times.size() / BROKERS_PER_SLOW_ONE)
        .filter(timed -> timed.getValue().toNanos() > slowNanos)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
