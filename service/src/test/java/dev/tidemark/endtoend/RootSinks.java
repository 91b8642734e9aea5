package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.testing.Rig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sinks that go by Kafka key, each of which reads one topic {@code rig.public.*}. */
record RootSinks(Rig rig) {

  void awaitLive() {
    rig.run("status", "--wait-live=120").succeeded();
  }

  /** Waits until exactly so many tables have these words in their errors. */
  void awaitInStatus(String words, int tables) {
    rig.watch()
        .await(
            tables + " say " + words,
            () ->
                rig.watch().shards().stream()
                        .flatMap(shard -> shard.lanes().stream())
                        .filter(lane -> String.valueOf(lane.error()).contains(words))
                        .map(lane -> lane.placement().table())
                        .distinct()
                        .count()
                    == tables);
  }

  /** No key may be in two Kafka partitions, so any order between those gives the same rows. */
  void assertHas(String topic, String... rows) {
    awaitLive();
    Map<String, String> sink = new HashMap<>();
    Map<String, Integer> partitions = new HashMap<>();
    records(topic)
        .filter(RootSinks::isDebezium)
        .forEach(record -> {
          assertThat(partitions.computeIfAbsent(key(record), _ -> record.partition()))
              .isEqualTo(record.partition());
          JsonNode after =
              JsonMapper.shared()
                  .readTree(record.value() == null ? new byte[0] : record.value())
                  .findPath("after");
          sink.compute(
              key(record),
              (_, _) -> after.isObject() ? after.get("id") + after.get("note").asString() : null);
        });
    assertThat(sink.values()).containsExactlyInAnyOrder(rows);
    assertThat(rig.run("verify").succeeded().out()).containsPattern("(?m)^Exact");
  }

  private static boolean isDebezium(ConsumerRecord<byte[], byte[]> record) {
    return record.value() == null
        || JsonMapper.shared().readTree(record.value()).findValue("source") != null;
  }

  static String key(ConsumerRecord<byte[], byte[]> record) {
    return new String(record.key(), UTF_8);
  }

  Stream<ConsumerRecord<byte[], byte[]>> records(String topic) {
    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      List<Integer> partitions =
          pipeline.catalog().history().stream()
              .map(route -> route.placement())
              .filter(table -> table.topic().equals("rig.public." + topic))
              .flatMap(table -> IntStream.range(0, table.lanes()).mapToObj(table::partition))
              .distinct()
              .toList();
      return partitions.stream()
          .flatMap(
              partition -> Observe.committed(pipeline, "rig.public." + topic, partition).stream())
          .toList()
          .stream();
    }
  }
}
