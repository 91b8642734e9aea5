package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.Waits;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs where the time of one shard's commits goes: that of a slow commit as a warning, and the
 * means at debug level. For one thread at a time.
 */
final class StepTimes {
  /** In the order of a commit. */
  enum Step {
    /** The sender had nothing to write, or ran what follows a commit. */
    IDLE,
    JOIN,
    ENCODING,
    RECORDS,
    OFFSETS,
    REQUEST,
    MARKERS,
    COMPLETION
  }

  private static final long PERIOD_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long SLOW_NANOS = Duration.ofSeconds(5).toNanos();
  private static final Logger LOG = LoggerFactory.getLogger(StepTimes.class);

  private final Map<Step, Long> nanos = new EnumMap<>(Step.class);
  private final Waits waits;
  private final LongSupplier nanoClock;
  private long periodStartNanos;
  private long stepStartNanos;
  private int commits;
  private long partitions;

  /** The time of the present commit so far, and its longest step. */
  private long commitNanos;

  private Taken longest = Taken.NONE;

  private record Taken(Step step, long nanos, Optional<Integer> slowestBroker) {
    static final Taken NONE = new Taken(Step.IDLE, 0, Optional.empty());
  }

  /** {@code waits} are those of the client that commits. */
  StepTimes(Waits waits, LongSupplier nanoClock) {
    this.waits = waits;
    this.nanoClock = nanoClock;
    periodStartNanos = nanoClock.getAsLong();
    stepStartNanos = periodStartNanos;
  }

  /** Puts the time since the last call down to this step. */
  void ended(Step step) {
    long nowNanos = nanoClock.getAsLong();
    Taken taken = new Taken(step, nowNanos - stepStartNanos, waits.takeSlowest());
    nanos.merge(step, taken.nanos(), Long::sum);
    if (step != Step.IDLE) {
      commitNanos += taken.nanos();
      longest = taken.nanos() > longest.nanos() ? taken : longest;
    }
    stepStartNanos = nowNanos;
  }

  /** A leader may have been slow only as it waited for one of the {@code lostBrokers}. */
  void committed(String id, int inPartitions, Set<Integer> lostBrokers) {
    if (commitNanos > SLOW_NANOS) {
      LOG.warn(
          "A commit for {} took {} ms; {} ms went on its {}{}{}",
          id,
          commitNanos / 1_000_000,
          longest.nanos() / 1_000_000,
          name(longest.step()),
          longest.slowestBroker().map(broker -> ", mostly on broker " + broker).orElse(""),
          lostBrokers.isEmpty() ? "" : "; Kafka has given up brokers " + lostBrokers);
    }
    commitNanos = 0;
    longest = Taken.NONE;
    commits++;
    partitions += inPartitions;
    if (stepStartNanos - periodStartNanos >= PERIOD_NANOS) {
      LOG.debug(
          "{}: {} commits of {} partitions; ms each: {}",
          id,
          commits,
          partitions / commits,
          means());
      nanos.clear();
      commits = 0;
      partitions = 0;
      periodStartNanos = stepStartNanos;
    }
  }

  private static String name(Step step) {
    return step.name().toLowerCase(Locale.ROOT);
  }

  private String means() {
    return nanos.entrySet().stream()
        .map(step -> name(step.getKey()) + " " + step.getValue() / commits / 1_000_000)
        .collect(Collectors.joining(", "));
  }
}
