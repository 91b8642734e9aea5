package dev.tidemark.kafka;

import java.util.Map;

/**
 * Where a pipeline's topics are.
 *
 * @param properties passed to every client
 * @param shards used only when the pipeline is created
 * @param sharedTopics whether new tables go into one topic
 */
public record KafkaOptions(
    String name,
    String bootstrap,
    Map<String, String> properties,
    int shards,
    boolean sharedTopics) {
  /** Leaves out the properties, which may hold a password. */
  @Override
  public String toString() {
    return "KafkaOptions[" + name + " at " + bootstrap + "]";
  }
}
