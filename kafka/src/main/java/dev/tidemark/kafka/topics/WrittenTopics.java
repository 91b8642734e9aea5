package dev.tidemark.kafka.topics;

import dev.tidemark.kafka.common.Topic;
import dev.tidemark.output.SchemaJson;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Finds the tables' topics without the catalog, by what consumers have been told of them. */
public final class WrittenTopics {
  private static final Logger LOG = LoggerFactory.getLogger(WrittenTopics.class);

  private WrittenTopics() {}

  /**
   * Tells for each whether the pipeline may have written to it. A table that was refused its topic
   * is reported too, with no seq. Creates nothing.
   */
  public static Map<String, Boolean> of(Topics topics) {
    Map<String, Boolean> found = new HashMap<>();
    read(
        topics,
        Topic.PROGRESS,
        report -> {
          for (JsonNode lane : report.path("lanes")) {
            boolean written = lane.path("seq").asLong() > 0;
            found.merge(lane.path("topic").asString(), written, Boolean::logicalOr);
            found.merge(
                lane.at("/events/topic").asString(""),
                lane.path("early_seq").asLong() > 0,
                Boolean::logicalOr);
          }
        });
    read(
        topics,
        Topic.SCHEMAS,
        schema -> {
          found.putIfAbsent(schema.at("/last_report/lanes/0/events/topic").asString(""), true);
          if (!SchemaJson.isBare(schema)) {
            found.putIfAbsent(schema.path("topic").asString(), true);
          }
        });
    found.remove("");
    return found;
  }

  private static void read(Topics topics, Topic topic, Consumer<JsonNode> sink) {
    String name = topics.names().of(topic);
    int shards = topics.partitions(name);
    for (int shard = 0; shard < shards; shard++) {
      topics.readAll(
          topic,
          shard,
          value -> {
            try {
              sink.accept(JsonMapper.shared().readTree(value.toArray()));
            } catch (JacksonException damaged) {
              LOG.warn("A record of {} is damaged, so a table's topic may be missed", name);
            }
          });
    }
  }
}
