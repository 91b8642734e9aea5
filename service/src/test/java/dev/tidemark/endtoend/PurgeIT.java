package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** A column is excluded from three tables, one in each format, after they were captured. */
class PurgeIT {
  private static final List<String> FORMATS = List.of("json", "debezium", "arrow");

  @Test
  void theValuesLeaveEveryTopicAndTheTablesStayExact() throws Exception {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build();
        Admin admin = Admin.create(Map.of("bootstrap.servers", rig.bootstrap()))) {
      captureWithTheColumn(rig);
      assertThat(topicsWithTheValue(rig))
          .contains(
              "rig.early", "rig.public.in_json", "rig.public.in_debezium", "rig.public.in_arrow");
      assertThat(rig.run("purge").out()).contains("No record holds");

      rig.set("tables.\"public.in_*\".exclude_columns", List.of("phone"));
      assertThat(rig.run("check").out()).contains("earlier records of public.in_json may hold");
      assertThat(rig.run("purge", "--yes").err()).contains("not being copied without phone yet");
      rig.restartNodesInTurn();
      rig.run("status", "--wait-live=120").succeeded();

      // What a reader leaves behind when the nodes stop in the middle of a large copy.
      admin.createTopics(List.of(new NewTopic("rig._chunks", 12, (short) 1))).all().get();
      var text = new StringSerializer();
      try (var producer =
          new KafkaProducer<>(
              Map.<String, Object>of("bootstrap.servers", rig.bootstrap()), text, text)) {
        int shard =
            rig.watch().shards().stream()
                .filter(report ->
                    report.lanes().stream()
                        .anyMatch(lane -> lane.placement().topic().equals("rig.public.in_json")))
                .findFirst()
                .orElseThrow()
                .shard();
        producer.send(new ProducerRecord<>("rig._chunks", 3 * shard + 2, null, "withheld")).get();
      }

      var unread = Map.of(new TopicPartition("rig.public.in_json", 0), new OffsetAndMetadata(0));
      admin.alterConsumerGroupOffsets("billing", unread).all().get();
      CommandResult refused = rig.run("purge", "--yes");
      assertThat(refused.code()).isOne();
      assertThat(refused.err()).contains("the group billing is at offset 0");
      admin.deleteConsumerGroups(List.of("billing")).all().get();
      assertThat(rig.run("purge").succeeded().out()).contains("rig.early", "Nothing was changed");
      assertThat(topicsWithTheValue(rig)).contains("rig.early", "rig.public.in_json");

      rig.run("purge", "--yes").succeeded();
      Programs.await("no topic has the value", () -> topicsWithTheValue(rig).isEmpty());
      assertThat(rig.run("check").out()).doesNotContain("earlier records");
      assertThat(rig.run("tail", "in_json").out().lines().findFirst().orElseThrow())
          .contains("\"truncate\"");
      assertThat(rig.run("verify").succeeded().out()).contains("3 tables, 603 rows");
      rig.run("resnapshot", "--all").succeeded();
      rig.run("status", "--wait-live=120").succeeded();
      rig.run("verify").succeeded();
    }
  }

  @Test
  void theValuesAlsoLeaveUnderFormerNames() throws Exception {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build();
        Admin admin = Admin.create(Map.of("bootstrap.servers", rig.bootstrap()))) {
      captureWithTheColumn(rig);
      ((TestPostgres) rig.source())
          .server()
          .execute(
              """
              ALTER TABLE in_json RENAME TO renamed;
              ALTER TABLE in_arrow RENAME phone TO mobile; ALTER TABLE in_debezium RENAME phone TO mobile
              """);
      Programs.await(
          "it has its new name", () -> rig.run("tail", "renamed").out().contains("withheld"));
      rig.set("tables.\"public.renamed\".exclude_columns", List.of("phone"));
      rig.set("tables.\"public.in_arrow\".exclude_columns", List.of("mobile"));
      rig.set("tables.\"public.in_debezium\".exclude_columns", List.of("mobile"));
      rig.restartNodesInTurn();
      rig.run("status", "--wait-live=120").succeeded();

      assertThat(rig.run("check").out()).contains("earlier records of public.in_json may hold");
      assertThat(rig.run("purge", "renamed").err()).contains("rig.public.in_json; delete");
      admin.deleteTopics(List.of("rig.public.in_json")).all().get();
      Programs.await("it purges", () -> rig.run("purge", "--yes").code() == 0);
      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
    }
  }

  @Test
  void theValuesStayGoneAfterABrokerCrash() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build()) {
      excludeAfterCapture(rig);

      rig.run("purge", "--yes").succeeded();
      rig.brokers().getFirst().restart();

      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
    }
  }

  @Test
  void theValuesStayGoneIfThePurgeWasInterruptedAndRunAgain() throws Exception {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build()) {
      excludeAfterCapture(rig);
      Thread first = Thread.ofPlatform().start(() -> rig.run("purge", "--yes"));
      Programs.await("it has deleted", () -> rig.run("purge").out().contains("No record holds"));
      first.interrupt();
      first.join();

      assertThat(rig.run("purge", "--yes").succeeded().out()).contains("No record holds");
      rig.brokers().getFirst().restart();

      assertThat(topicsWithTheValue(rig)).allMatch(topic -> topic.startsWith("rig._"));
    }
  }

  private static void excludeAfterCapture(Rig rig) {
    captureWithTheColumn(rig);
    rig.set("tables.\"public.in_*\".exclude_columns", List.of("phone"));
    rig.restartNodesInTurn();
    rig.run("status", "--wait-live=120").succeeded();
  }

  /** A change during a paused repair goes to early. */
  private static void captureWithTheColumn(Rig rig) {
    PostgresServer server = ((TestPostgres) rig.source()).server();
    for (String format : FORMATS) {
      rig.set("tables.\"public.in_" + format + "\".format", format);
      rig.set("tables.\"public.in_" + format + "\".partitions", format.equals("json") ? 1 : 2);
      server.execute(
          """
          CREATE TABLE in_%s AS SELECT id, 'withheld' AS phone FROM generate_series(1, 200) id;
          ALTER TABLE in_%1$s REPLICA IDENTITY FULL
          """
              .formatted(format));
    }
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    rig.run("pause").succeeded();
    rig.run("resnapshot", "--all").succeeded();
    FORMATS.forEach(
        format -> server.execute("INSERT INTO in_" + format + " VALUES (0, 'withheld')"));
    rig.run("resume").succeeded();
    rig.run("status", "--wait-live=120").succeeded();
  }

  /** Internal topics and aborted records count too. */
  static Set<String> topicsWithTheValue(Rig rig) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", rig.bootstrap(), "auto.offset.reset", "earliest");
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, bytes, bytes)) {
      List<TopicPartition> all =
          consumer.listTopics().values().stream()
              .flatMap(List::stream)
              .filter(each -> each.topic().startsWith(Rig.NAME))
              .map(each -> new TopicPartition(each.topic(), each.partition()))
              .toList();
      consumer.assign(all);
      Map<TopicPartition, Long> ends = consumer.endOffsets(all);
      Set<String> found = new TreeSet<>();
      while (all.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          if (record.value() != null
              && new String(record.value(), ISO_8859_1).contains("withheld")) {
            found.add(record.topic());
          }
        }
      }
      return found;
    }
  }
}
