package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.config.Spelling;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.source.SourceAdmin.Problem;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;

/**
 * Finds the keys in {@code [kafka.properties]} that none of Kafka's clients knows. They are not
 * refused, as a plugin for logins may read keys of its own.
 */
public final class UnknownProperties {
  /** Kafka Connect and Debezium put these before a client's keys. */
  private static final String CONNECT_PREFIX = "^(producer|consumer|admin)\\.(override\\.)?";

  /** librdkafka's keys, each with the Java clients' key for the same. */
  private static final Map<String, String> OF_LIBRDKAFKA =
      Map.of(
          "compression.codec", "compression.type",
          "sasl.mechanisms", "sasl.mechanism",
          "sasl.username", "sasl.jaas.config",
          "sasl.password", "sasl.jaas.config",
          "ssl.ca.location", "ssl.truststore.location",
          "ssl.certificate.location", "ssl.keystore.location",
          "ssl.key.location", "ssl.keystore.location");

  /** The settings of a topic that are most often written without their prefix. */
  private static final List<String> OF_TOPICS =
      List.of(
          "cleanup.policy",
          "delete.retention.ms",
          "max.message.bytes",
          "min.compaction.lag.ms",
          "min.insync.replicas",
          "retention.bytes",
          "retention.ms",
          "segment.bytes",
          "segment.ms");

  private UnknownProperties() {}

  public static List<Problem> notes(KafkaOptions options) {
    Set<String> known = new TreeSet<>(ProducerConfig.configNames());
    known.addAll(ConsumerConfig.configNames());
    known.addAll(AdminClientConfig.configNames());
    return options.properties().keySet().stream()
        .filter(key -> !known.contains(key) && !key.startsWith(KafkaOptions.TOPIC_PREFIX))
        .filter(key -> !key.startsWith("config.providers"))
        .sorted()
        .map(key ->
            Problem.note(
                key
                    + " in [kafka.properties] has no effect, as Kafka's Java clients do not know it",
                "remove it, unless a plugin reads it" + suggestion(key, known)))
        .toList();
  }

  private static String suggestion(String key, Set<String> known) {
    String bare = key.replaceFirst(CONNECT_PREFIX, "");
    return OF_TOPICS.contains(bare)
        ? Spelling.suggestion(
            KafkaOptions.TOPIC_PREFIX + bare, List.of(KafkaOptions.TOPIC_PREFIX + bare))
        : Spelling.suggestion(OF_LIBRDKAFKA.getOrDefault(bare, bare), known);
  }
}
