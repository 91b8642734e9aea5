package dev.tidemark.kafka;

import static dev.tidemark.follow.journal.BatchParts.PART_BYTES;
import static dev.tidemark.kafka.Observe.await;
import static dev.tidemark.output.Samples.placement;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.model.table.Placement;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The broker takes requests of 1 MiB, and topics have limits of their own. */
class SizeLimitsIT {
  private static final int REQUEST_BYTES = 1 << 20;
  private static final String INDEX_BYTES = "segment.index.bytes";

  private static Broker broker;
  private static Admin admin;

  private final Random random = new Random(1);

  @BeforeAll
  static void startBroker(@TempDir Path directory) {
    broker =
        Brokers.start(
            directory,
            Ports.freeAddress(),
            Map.of("socket.request.max.bytes", String.valueOf(REQUEST_BYTES)));
    admin = Admin.create(Map.of("bootstrap.servers", broker.bootstrap()));
  }

  @AfterAll
  static void stopBroker() {
    admin.close();
    broker.close();
  }

  @Test
  void requestsAndChunksAreFittedToTheBroker() {
    List<byte[]> batches = Stream.generate(() -> noise(300_000)).limit(40).toList();
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), "fitted", Map.of());
        JournalWriter writer = pipeline.journalWriter()) {
      for (byte[] batch : batches) {
        writer.append(0, batch);
        writer.append(1, batch);
      }
      await(() -> writer.durable() == 2L * batches.size());

      for (int shard = 0; shard < 2; shard++) {
        assertThat(Observe.committed(pipeline, "fitted._journal", shard))
            .map(ConsumerRecord::value)
            .containsExactlyElementsOf(batches);
      }
      assertThat(pipeline.largestChunkBytes()).isLessThan(REQUEST_BYTES / 3);
    }
  }

  @Test
  void theJournalTakesABatchOverTheBrokersLimit() {
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), "broker", Map.of())) {
      assertAnyBatchIsStored(pipeline);
    }
  }

  @Test
  void theJournalTakesABatchOverItsOwnLimit() {
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), "journal", Map.of())) {
      set("journal._journal", "max.message.bytes", 850_000);
      assertAnyBatchIsStored(pipeline);
    }
  }

  @Test
  void indexesLastForAWholeSegment() {
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), "index", Map.of())) {
      List<Placement> tables =
          Stream.of("fresh", "chosen").map(table -> placement("index", table, 0)).toList();
      for (Placement table : tables) {
        pipeline.catalog().add(List.of(new Catalog.Route(1 + tables.indexOf(table), table)));
      }
      ByHand.createTopics(pipeline, tables);
      set(tables.get(1).topic(), INDEX_BYTES, 256 << 10);

      ByHand.reviewTopics(pipeline);

      assertThat(indexedBytes(tables.get(0).topic())).isGreaterThanOrEqualTo(1 << 30);
      assertThat(get(tables.get(1).topic(), INDEX_BYTES)).isEqualTo(256 << 10);
    }
  }

  @Test
  void theIndexesOfTopicsMadeInBulkLastForAWholeSegmentOnceAnyCoordinatorHasReviewedThem() {
    List<Placement> tables =
        IntStream.range(0, 50).mapToObj(table -> placement("bulk", "t" + table, 0)).toList();
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), "bulk", Map.of())) {
      ByHand.createTopics(pipeline, tables);
    }
    assertThat(tables).allMatch(table -> get(table.topic(), INDEX_BYTES) < 64 << 10);

    try (Pipeline successor = Observe.create(broker.bootstrap(), "bulk", Map.of());
        KafkaTableTopics topics = new KafkaTableTopics(successor)) {
      topics.beginReviews();
      await(() -> tables.stream().allMatch(table -> indexedBytes(table.topic()) >= 1 << 30));
    }
  }

  private void assertAnyBatchIsStored(Pipeline pipeline) {
    try (JournalWriter writer = pipeline.journalWriter()) {
      for (int bytes : List.of(PART_BYTES, PART_BYTES + 1, 2 * PART_BYTES, 5_000_000)) {
        byte[] batch = noise(bytes);
        writer.append(0, noise(10));
        writer.append(0, batch);
        writer.awaitDurable();
        assertThat(writer.last(0).orElseThrow().toArray()).isEqualTo(batch);
      }
      assertThat(writer.durable()).isEqualTo(8);
      assertThat(writer.newestFirst(0)).hasSize(8);
    }
  }

  private byte[] noise(int bytes) {
    byte[] noise = new byte[bytes];
    random.nextBytes(noise);
    return noise;
  }

  /** An entry of the time index has 12 bytes. */
  private static long indexedBytes(String topic) {
    return get(topic, INDEX_BYTES) / 12 * get(topic, "index.interval.bytes");
  }

  private static long get(String topic, String name) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var found = Futures.await("look", admin.describeConfigs(List.of(resource)).all());
    return Long.parseLong(found.get(resource).get(name).value());
  }

  private static void set(String topic, String name, int value) {
    var change =
        new AlterConfigOp(new ConfigEntry(name, String.valueOf(value)), AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Futures.await("set", admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all());
    await(() -> get(topic, name) == value);
  }
}
