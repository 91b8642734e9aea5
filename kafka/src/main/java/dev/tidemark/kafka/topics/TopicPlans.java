package dev.tidemark.kafka.topics;

import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.topics.TopicPolicy.Wish;
import dev.tidemark.model.table.Placement;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.config.TopicConfig;

/** Says how each of a pipeline's topics is to be made. Safe to share between threads. */
record TopicPlans(
    KafkaOptions options,
    TopicNames names,
    TopicPolicy policy,
    Compaction compaction,
    Supplier<TopicMaker> maker) {
  /** Set by the first topic. Both only rise. */
  record Layout(int shards, int replicas) {
    static Layout of(TopicDescription topic) {
      return new Layout(
          topic.partitions().size(), Math.min(TopicSettings.REPLICAS, Replicas.of(topic)));
    }
  }

  List<NewTopic> ofTables(List<Placement> placements, Layout layout) {
    Map<String, NewTopic> topics = new LinkedHashMap<>();
    for (Placement placement : placements) {
      int partitions = placement.shared() ? layout.shards() : placement.lanes();
      topics.computeIfAbsent(
          placement.topic(),
          name ->
              new NewTopic(name, partitions, (short) layout.replicas())
                  .configs(
                      policy.fit(
                          Wish.of(
                              layout.replicas(),
                              Map.of(),
                              compaction.settings(name, options.topicSettings())))));
    }
    return List.copyOf(topics.values());
  }

  /** Why Kafka would create no topic for a table, or none for the journal. */
  Optional<String> refusal(int replicas) {
    return Stream.of(
            wish(Topic.JOURNAL, replicas), Wish.of(replicas, Map.of(), options.topicSettings()))
        .flatMap(wish -> policy.refusal(policy.fit(wish), replicas).stream())
        .map(refusal -> String.valueOf(refusal.getMessage()))
        .findFirst();
  }

  NewTopic fixed(Topic topic, Layout layout) {
    return topic(
        names.of(topic), topic.partitions(layout.shards()), wish(topic, layout.replicas()));
  }

  Wish wish(Topic topic, int replicas) {
    Map<String, String> own =
        Map.of(
            TopicConfig.SEGMENT_BYTES_CONFIG,
            String.valueOf(topic.segmentBytes()),
            TopicConfig.FILE_DELETE_DELAY_MS_CONFIG,
            "5000");
    Map<String, String> chosen =
        new HashMap<>(topic == Topic.EARLY ? options.topicSettings() : Map.of());
    // The topic early has records of every table, and many have no key, so it cannot be compacted.
    chosen.remove(TopicConfig.CLEANUP_POLICY_CONFIG);
    return Wish.of(replicas, own, chosen);
  }

  /**
   * Blobs last as long as the records that refer to them, so they get the settings of early. No
   * commit counts them, so a power loss would take them unseen unless each piece were synced.
   */
  Wish blobs(int replicas) {
    Wish early = wish(Topic.EARLY, replicas);
    Map<String, String> own = new HashMap<>(early.own());
    own.put(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, "1");
    return new Wish(own, early.chosen(), replicas);
  }

  NewTopic topic(String name, int partitions, Wish wish) {
    return new NewTopic(name, partitions, (short) wish.replicas())
        .configs(policy.fit(wish, name, maker.get()));
  }
}
