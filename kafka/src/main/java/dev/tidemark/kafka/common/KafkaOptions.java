package dev.tidemark.kafka.common;

import dev.tidemark.config.Config;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Where a pipeline's topics are.
 *
 * @param properties passed to every client
 * @param shards used only when the pipeline is created
 * @param compacts whether the config asks for any table's topic to be compacted
 */
public record KafkaOptions(
    String name, String bootstrap, Map<String, String> properties, int shards, boolean compacts) {
  /** Properties with this prefix are settings for tables' topics and the early topic. */
  public static final String TOPIC_PREFIX = "topic.";

  public static KafkaOptions of(Config config) {
    return new KafkaOptions(
        config.name(),
        config.kafka().bootstrap(),
        config.kafka().properties(),
        config.shards(),
        Stream.concat(Stream.of(config.defaults()), config.tables().values().stream())
            .anyMatch(Config.Table::compact));
  }

  /** The properties that have {@link #TOPIC_PREFIX}, without it. */
  public Map<String, String> topicSettings() {
    Map<String, String> settings = new HashMap<>();
    properties.forEach((name, value) -> {
      if (name.startsWith(TOPIC_PREFIX)) {
        settings.put(name.substring(TOPIC_PREFIX.length()), value);
      }
    });
    return settings;
  }

  /** Leaves out the properties, which may hold a password. */
  @Override
  public String toString() {
    return "KafkaOptions[" + name + " at " + bootstrap + "]";
  }
}
