package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.ADMIN;
import static dev.tidemark.cli.GuardedKafka.NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Config;
import dev.tidemark.kafka.ByHand;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.local.Broker;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import dev.tidemark.testing.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On three brokers, no topic is written to with one replica, or with one in sync. */
class ReplicasIT extends OnGuardedKafka {
  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka = new GuardedKafka(directory, 3, Map.of());
  }

  @Test
  void neitherAnEarlyConsumerNorABrokerThatIsDownLowersDurability() throws Exception {
    table("awaited", 10);
    table("other", 10);
    kafka.create(topic("awaited"), 1, 1, Map.of());
    kafka.create(name + ".progress", 1, 1, Map.of());
    configure(NODE);
    Broker down = brokerWithout(topic("awaited"), name + ".progress");
    // Kafka needs all three to make its own log of transactions.
    var options = new KafkaOptions("warm", down.bootstrap(), properties(), 1, false);
    try (Pipeline warm = Pipeline.open(options)) {
      warm.create();
      warm.openShard(0, "warm").close();
    }
    down.close();
    try {
      Programs.await(
          "Kafka misses it",
          () -> GuardedKafka.get(kafka.admin.describeCluster().nodes()).size() == 2);
      up();
      operator.ok("status", "--wait-live=120");
    } finally {
      down.restart();
    }

    assertDurable(kafka.topics().stream().filter(topic -> topic.startsWith(name + ".")).toList());
    operator.ok("verify");
  }

  @Test
  void topicsThatAnEarlierReleaseLeftThinAreMendedBeforeAnyWrite() throws Exception {
    Map<String, String> old =
        Map.of(
            "min.insync.replicas",
            "1",
            "flush.messages",
            "1",
            "retention.ms",
            "-1",
            "max.message.bytes",
            "100663296");
    List<String> topics = new ArrayList<>();
    for (String suffix : List.of("_checkpoints", "_journal", "_catalog", "progress")) {
      topics.add(name + "." + suffix);
      kafka.create(topics.getLast(), suffix.equals("_catalog") ? 1 : 2, 2, old);
    }
    byte[] saved = Files.readAllBytes(Path.of("src/test/resources/formats/catalog-1.bin"));
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(kafka.client(ADMIN), bytes, bytes)) {
      GuardedKafka.get(producer.send(new ProducerRecord<>(name + "._catalog", saved)));
    }
    String table = Samples.placement("p", "t", 0).topic();
    topics.add(table);
    kafka.create(table, 1, 1, old);
    kafka.write(table, "table", "seq", "pos");
    kafka.allow(
        new ResourcePattern(ResourceType.TOPIC, table, PatternType.LITERAL), AclOperation.ALL);

    configure(ADMIN);
    operator.ok("upgrade");

    try (Pipeline limited = open(NODE)) {
      assertThatThrownBy(limited::create).hasMessageContainingAll(table, "one replica");
      assertThat(ByHand.check(limited).toString()).contains("fewer than 3 replicas");
    }
    try (Pipeline allowed = open(ADMIN)) {
      allowed.create();
    }
    assertDurable(topics);
    assertThat(kafka.end(table)).isOne();
  }

  @Test
  void eachPieceOfABlobIsSyncedThoughItHasThreeReplicas() {
    try (Pipeline pipeline = open(NODE)) {
      pipeline.create();
      Blob blob = new Blob("0".repeat(64), 1);
      pipeline
          .blobs()
          .store(new Blob.Piece(new TableName("public", "t"), blob, 0, Slice.utf8("x")));
    }

    assertThat(kafka.replicas(name + "._blobs")).isEqualTo(3);
    assertThat(kafka.setting(name + "._blobs", "flush.messages")).isEqualTo("1");
  }

  private Pipeline open(String user) {
    return Pipeline.open(Config.parse(kafka.config(name, postgres.url(name), user)));
  }

  private static Map<String, String> properties() {
    Map<String, String> properties = new HashMap<>();
    kafka.client(ADMIN).forEach((key, value) -> properties.put(key, value.toString()));
    return properties;
  }

  private static Broker brokerWithout(String... topics) {
    List<Broker> spare = new ArrayList<>(kafka.brokers);
    GuardedKafka.get(kafka.admin.describeTopics(List.of(topics)).allTopicNames())
        .values()
        .forEach(
            topic -> spare.remove(kafka.brokers.get(topic.partitions().getFirst().leader().id())));
    return spare.getFirst();
  }

  private static void assertDurable(List<String> topics) {
    for (String topic : topics) {
      Programs.await(
          topic + " has two in sync",
          () -> kafka.setting(topic, "min.insync.replicas").equals("2"));
      assertThat(kafka.replicas(topic)).as(topic).isEqualTo(3);
      assertThat(kafka.setting(topic, "flush.messages")).as(topic).isNotEqualTo("1");
    }
  }
}
