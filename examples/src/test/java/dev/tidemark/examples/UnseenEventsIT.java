package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Broker;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Events go from Kafka while the fraud consumer is stopped. */
@Timeout(300)
class UnseenEventsIT {
  private static Broker broker;
  private static Admin admin;

  @TempDir Path directory;

  private int linesRead;

  @BeforeAll
  static void start(@TempDir Path data) throws Exception {
    broker = Brokers.startCluster(data, 1, Map.of()).getFirst();
    admin = Admin.create(Map.of("bootstrap.servers", broker.bootstrap()));
  }

  @AfterAll
  static void stop() {
    admin.close();
    broker.close();
  }

  @Test
  void theExpiredEventsOfATableThatItHasNeverMetAreNamed() throws Exception {
    create("expiring");
    insert("expiring", "old", 1);
    assertThat(runUntil("expiring", "old")).containsExactly("pass 1 7 INSERT old");

    insert("expiring", "quiet", 1);
    insert("expiring", "new", 1);
    admin
        .deleteRecords(Map.of(new TopicPartition("expiring", 0), RecordsToDelete.beforeOffset(3)))
        .all()
        .get();
    insert("expiring", "new", 2);

    assertThat(runUntil("expiring", "new"))
        .containsExactly(
            "unseen 0 0 PARTITION expiring-0", "unseen 0 2 GAP new", "pass 2 7 INSERT new");
  }

  @Test
  void aTopicThatWasMadeAgainIsJudgedFromItsStart() throws Exception {
    create("remade");
    insert("remade", "t", 1);
    assertThat(runUntil("remade", "t")).containsExactly("pass 1 7 INSERT t");

    admin.deleteTopics(List.of("remade")).all().get();
    create("remade");
    insert("remade", "t", 1);
    insert("remade", "last", 1);

    assertThat(runUntil("remade", "last"))
        .containsExactly(
            "unseen 0 0 PARTITION remade-0", "pass 1 7 INSERT t", "pass 1 7 INSERT last");
  }

  private static void create(String topic) throws Exception {
    Uuid id =
        admin
            .createTopics(List.of(new NewTopic(topic, Optional.of(1), Optional.empty())))
            .topicId(topic)
            .get();
    // Until then the broker may still have the topic's predecessor.
    while (admin.listTopics().listings().get().stream()
        .noneMatch(one -> one.topicId().equals(id))) {
      Thread.sleep(10);
    }
  }

  private static void insert(String topic, String table, long seq) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", broker.bootstrap());
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      var record =
          new ProducerRecord<String, String>(
              topic, "{\"seq\":%d,\"pos\":%1$d,\"txid\":7,\"op\":\"insert\"}".formatted(seq));
      record.headers().add("table", table.getBytes(UTF_8)).add("events", "1".getBytes(UTF_8));
      producer.send(record).get();
    }
  }

  /** The new lines, once the checkpoint covers a verdict on this table. */
  private List<String> runUntil(String topic, String table) throws Exception {
    JavaProcess consumer =
        JavaProcess.start(
            directory.resolve("fraud.log"),
            List.of("-Xmx128m"),
            Map.of(),
            FraudConsumer.class.getName(),
            List.of(broker.bootstrap(), directory.toString(), topic));
    try {
      while (true) {
        assertThat(consumer.isAlive()).as(consumer::output).isTrue();
        List<String> lines = savedLines();
        if (lines.size() > linesRead && lines.getLast().endsWith("INSERT " + table)) {
          List<String> added = lines.subList(linesRead, lines.size());
          linesRead = lines.size();
          return added;
        }
        Thread.sleep(50);
      }
    } finally {
      consumer.kill();
    }
  }

  private List<String> savedLines() throws Exception {
    Path checkpoint = directory.resolve("checkpoint");
    if (!Files.exists(checkpoint)) {
      return List.of();
    }
    int length =
        JsonMapper.shared().readTree(Files.readAllBytes(checkpoint)).required("length").asInt();
    return Files.readString(directory.resolve("verdicts")).substring(0, length).lines().toList();
  }
}
