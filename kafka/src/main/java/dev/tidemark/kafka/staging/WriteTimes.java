package dev.tidemark.kafka.staging;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Learns which brokers are quick from this node's writes of chunks, and picks partitions by that.
 * Safe to share between threads.
 *
 * <p>A write lasts until its slowest replica has it, and the answer does not say which that was. So
 * its time counts against each of them. A slow broker then has only slow writes, while its partners
 * also have quick ones elsewhere. Times are kept by broker and not by partition, so that what one
 * shard has paid to learn serves all.
 */
final class WriteTimes {
  /** A broker that gets no write seems twice as quick after this, so it is tried again in time. */
  private static final double HALF_LIFE_NANOS = Duration.ofSeconds(10).toNanos();

  /** How much the latest write counts against all earlier ones. */
  private static final double LATEST_WEIGHT = 0.3;

  /** What a broker counts for before its first write. Above zero, so that open writes count. */
  private static final double LEAST_NANOS = Duration.ofMillis(1).toNanos();

  /** A broker may be quick to follow and slow to lead, as when it is far from the nodes. */
  private record Role(int broker, boolean leads) {}

  private record Average(double nanos, long updatedNanos) {}

  private final LongSupplier nanoClock;
  private final Map<Role, Average> averages = new HashMap<>();
  private final Map<TopicPartition, Integer> openWrites = new HashMap<>();

  WriteTimes(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Begins a write to the partition that is likely to have it soonest. The caller must end it. */
  synchronized Write begin(List<StagingPartition> choices) {
    long now = nanoClock.getAsLong();
    StagingPartition best =
        choices.stream().min(Comparator.comparingDouble(one -> cost(one, now))).orElseThrow();
    openWrites.merge(best.id(), 1, Integer::sum);
    return new Write(best, now);
  }

  /** A follower fetches about one chunk of a partition at a time, so writes to it take turns. */
  private double cost(StagingPartition partition, long now) {
    double nanos = roles(partition).stream().mapToDouble(role -> nanos(role, now)).sum();
    return nanos * (1 + openWrites.getOrDefault(partition.id(), 0));
  }

  private double nanos(Role role, long now) {
    Average average = averages.getOrDefault(role, new Average(0, now));
    double halvings = (now - average.updatedNanos()) / HALF_LIFE_NANOS;
    return Math.max(LEAST_NANOS, average.nanos() * Math.pow(0.5, halvings));
  }

  private static List<Role> roles(StagingPartition partition) {
    return partition.brokers().stream().map(id -> new Role(id, id == partition.leader())).toList();
  }

  private synchronized void note(StagingPartition partition, long begunNanos) {
    long now = nanoClock.getAsLong();
    openWrites.merge(partition.id(), -1, Integer::sum);
    for (Role role : roles(partition)) {
      double nanos = (1 - LATEST_WEIGHT) * nanos(role, now) + LATEST_WEIGHT * (now - begunNanos);
      averages.put(role, new Average(nanos, now));
    }
  }

  /** For one thread. */
  final class Write {
    private final StagingPartition partition;
    private final long begunNanos;
    private boolean hasEnded;

    private Write(StagingPartition partition, long begunNanos) {
      this.partition = partition;
      this.begunNanos = begunNanos;
    }

    TopicPartition partition() {
      return partition.id();
    }

    /** Call it once the write is stored or has failed. Later calls do nothing. */
    void end() {
      if (!hasEnded) {
        hasEnded = true;
        note(partition, begunNanos);
      }
    }
  }
}
