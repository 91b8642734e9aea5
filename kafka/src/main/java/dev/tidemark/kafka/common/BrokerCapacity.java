package dev.tidemark.kafka.common;

import java.time.Duration;
import java.util.List;

/**
 * What a Kafka has to carry a copy with. A link is one connection from a follower to a leader.
 *
 * @param fetchers how many links each broker has to each other
 * @param windowBytes the most that a link carries in a round trip
 * @param roundTrip from this process to the brokers, which stands for that between them
 * @param advice broker settings that would speed its replication up, as {@code name=value}
 */
public record BrokerCapacity(
    int brokers,
    int replicas,
    int fetchers,
    long windowBytes,
    Duration roundTrip,
    List<String> advice) {
  /** Of a link whose buffers Linux sizes, within its default limits. */
  public static final long AMPLE_WINDOW_BYTES = 3 << 20;

  public static final int ADVISED_FETCHERS = 4;

  public static final BrokerCapacity EMBEDDED =
      new BrokerCapacity(1, 1, 1, AMPLE_WINDOW_BYTES, Duration.ZERO, List.of());

  /** A follower also has to append what it has fetched, before it asks again. */
  private static final Duration SHORTEST_FETCH = Duration.ofMillis(1);

  /** The same brokers, once they have followed the advice. */
  public BrokerCapacity advised() {
    int more = fetchers == 1 ? ADVISED_FETCHERS : fetchers;
    return new BrokerCapacity(brokers, replicas, more, AMPLE_WINDOW_BYTES, roundTrip, List.of());
  }

  /** How many links are in use while so many partitions are being written. */
  public long links(int partitions) {
    return Math.min((long) brokers * (brokers - 1) * fetchers, (replicas - 1L) * partitions);
  }

  public double linkBytesPerSecond() {
    return windowBytes * 1e9 / Math.max(roundTrip.toNanos(), SHORTEST_FETCH.toNanos());
  }
}
