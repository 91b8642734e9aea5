package dev.tidemark.kafka.topics;

import dev.tidemark.cluster.SlowMachines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps very large tables off the brokers that are {@link SlowMachines}. The others need that much
 * more disk for good. Safe to share between threads.
 */
final class QuickBrokers {
  private static final Logger LOG = LoggerFactory.getLogger(QuickBrokers.class);

  /** Less is copied too soon to be worth timing the brokers. */
  private static final long LEAST_BYTES = 8_000_000_000L;

  /** A broker in another zone is not slow for that alone. */
  private static final SlowMachines SLOW = new SlowMachines(1.5, Duration.ofMillis(2));

  /** A pipeline's topics are made in batches, and the first ones' load would blur later times. */
  private static final Duration KEPT = Duration.ofMinutes(5);

  private final Function<List<Node>, Map<Node, Duration>> timer;
  private Set<Node> slow = Set.of();
  private long dueNanos = System.nanoTime();

  /** {@code timer} measures how long each broker takes to answer. */
  QuickBrokers(Function<List<Node>, Map<Node, Duration>> timer) {
    this.timer = timer;
  }

  /** Those that should hold tables of so many bytes, in the given order. */
  List<Node> among(List<Node> brokers, long bytes) {
    List<Node> quick = new ArrayList<>(brokers);
    if (bytes >= LEAST_BYTES && brokers.size() >= SlowMachines.ONE_IN) {
      for (Node broker : slowAmong(brokers)) {
        // Each rack has a replica of every partition, so the share falls to this one's rack alone.
        long inRack = ReplicaPlacement.inRackOf(broker, brokers);
        if (inRack - ReplicaPlacement.inRackOf(broker, quick) < inRack / SlowMachines.ONE_IN) {
          quick.remove(broker);
        }
      }
    }
    return quick;
  }

  private synchronized Set<Node> slowAmong(List<Node> brokers) {
    if (System.nanoTime() - dueNanos >= 0) {
      slow = SLOW.among(timer.apply(brokers));
      dueNanos = System.nanoTime() + KEPT.toNanos();
      if (!slow.isEmpty()) {
        LOG.info(
            "the largest new topics avoid the brokers {}, which answer far slower than the rest",
            slow.stream().map(Node::id).sorted().toList());
      }
    }
    return slow;
  }
}
