package dev.tidemark.kafka.topics;

import dev.tidemark.kafka.protocol.connection.Clients;
import java.time.Duration;
import java.util.Optional;
import org.apache.kafka.clients.admin.Config;

/**
 * How long a deletion of records takes to outlast a crash. A broker confirms it at once, but saves
 * its partitions' first offsets only on a timer, and no request shows that it has.
 */
public final class DeletionDelay {
  /** Kafka's defaults, for a broker that hides its settings. */
  private static final long INTERVAL_MILLIS = 60_000;

  private static final long FIRST_SAVE_MILLIS = 30_000;

  /** For the write itself. */
  private static final long SLACK_MILLIS = 2_000;

  private DeletionDelay() {}

  /** That of the slowest broker, which may have only just started. */
  public static Duration of(Clients clients, Topics topics) {
    SettingsCheck settings = new SettingsCheck(clients, topics);
    long millis =
        topics.brokers().stream()
            .map(settings::brokerConfig)
            .mapToLong(broker ->
                Math.max(
                    millis(
                        broker, "log.flush.start.offset.checkpoint.interval.ms", INTERVAL_MILLIS),
                    millis(broker, "log.initial.task.delay.ms", FIRST_SAVE_MILLIS)))
            .max()
            .orElse(INTERVAL_MILLIS);
    return Duration.ofMillis(millis + SLACK_MILLIS);
  }

  private static long millis(Optional<Config> broker, String name, long otherwise) {
    return SettingsCheck.number(
        broker.map(config -> SettingsCheck.value(config, name)).orElse(""), otherwise);
  }
}
