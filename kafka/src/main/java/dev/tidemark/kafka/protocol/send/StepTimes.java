package dev.tidemark.kafka.protocol.send;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs, at debug level, where the time of one shard's commits goes. For one thread at a time. */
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
  private static final Logger LOG = LoggerFactory.getLogger(StepTimes.class);

  private final Map<Step, Long> nanos = new EnumMap<>(Step.class);
  private long periodStartNanos = System.nanoTime();
  private long stepStartNanos = periodStartNanos;
  private int commits;
  private long partitions;

  /** Puts the time since the last call down to this step. */
  void ended(Step step) {
    long nowNanos = System.nanoTime();
    nanos.merge(step, nowNanos - stepStartNanos, Long::sum);
    stepStartNanos = nowNanos;
  }

  void committed(String id, int inPartitions) {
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

  private String means() {
    return nanos.entrySet().stream()
        .map(step ->
            step.getKey().name().toLowerCase(Locale.ROOT)
                + " "
                + step.getValue() / commits / 1_000_000)
        .collect(Collectors.joining(", "));
  }
}
