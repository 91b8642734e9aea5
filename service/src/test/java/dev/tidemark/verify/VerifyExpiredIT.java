package dev.tidemark.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** The digest in progress stands in for the records that have expired, and for no others. */
class VerifyExpiredIT {
  private static final List<String> TABLES =
      List.of("plain", "columns", "envelopes", "laned", "compacted", "outdated");

  @Test
  void theRecordsThatRemainAreChecked() throws Exception {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 2).build()) {
      rig.set("kafka.properties.\"topic.retention.ms\"", "86400000");
      rig.set("kafka.properties.\"topic.cleanup.policy\"", "compact,delete");
      rig.set("tables.\"public.columns\".format", "arrow");
      rig.set("tables.\"public.laned\".partitions", 2);
      rig.set("tables.\"public.envelopes\".compact", false);
      for (String table : List.of("envelopes", "compacted", "outdated")) {
        rig.set("tables.\"public." + table + "\".format", "debezium");
      }
      rig.startNodes();
      inEach(
          rig,
          """
          CREATE TABLE @ (id int PRIMARY KEY, v int); ALTER TABLE @ REPLICA IDENTITY FULL;
          INSERT INTO @ SELECT generate_series(1, 20), 0
          """);
      rig.run("resnapshot", "--fresh", "--all").succeeded();
      rig.run("status", "--wait-live=120").succeeded();

      Map<String, Object> kafka = Map.of("bootstrap.servers", rig.bootstrap());
      var bytes = new ByteArraySerializer();
      try (Admin admin = Admin.create(kafka);
          var producer = new KafkaProducer<>(kafka, bytes, bytes)) {
        for (String table : TABLES) {
          var all = Map.of(partition(table), RecordsToDelete.beforeOffset(-1));
          admin.deleteRecords(all).all().get();
        }
        inEach(rig, "UPDATE @ SET v = 1 WHERE id <= 10");
        assertThat(rig.run("verify").succeeded().out())
            .contains(TABLES.stream().map(name -> name + " was compared by its digest").toList());

        for (String table : List.of("plain", "compacted")) {
          producer
              .send(new ProducerRecord<>("rig.public." + table, new byte[1], new byte[1]))
              .get();
        }
        for (String table : List.of("columns", "envelopes", "laned", "outdated")) {
          var old = oldest(rig, partition(table));
          inEach(rig, "UPDATE @ SET v = v + 1 WHERE id <= 10");
          producer
              .send(new ProducerRecord<>(old.topic(), 0, old.key(), old.value(), old.headers()))
              .get();
        }
      }
      inEach(rig, "INSERT INTO @ SELECT generate_series(21, 40), 0");

      CommandResult wrong = rig.run("verify");
      assertThat(wrong.out())
          .contains("Exact: 0 of 6", "lacks this table's headers", "comes again")
          .contains("public.compacted differs: 0 rows missing, 0 extra")
          .contains("public.outdated differs: 1 row missing, 1 extra");
      assertThat(wrong.code()).isOne();
    }
  }

  private static void inEach(Rig rig, String sql) {
    TABLES.forEach(
        table -> ((TestPostgres) rig.source()).server().execute(sql.replace("@", table)));
    rig.run("status", "--wait-live=120").succeeded();
  }

  private static ConsumerRecord<byte[], byte[]> oldest(Rig rig, TopicPartition partition) {
    var bytes = new ByteArrayDeserializer();
    Map<String, Object> kafka = Map.of("bootstrap.servers", rig.bootstrap());
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    try (var consumer = new KafkaConsumer<>(kafka, bytes, bytes)) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      rig.watch()
          .await(
              "a record is read",
              () -> records.addAll(consumer.poll(Duration.ofMillis(200)).records(partition)));
    }
    return records.getFirst();
  }

  private static TopicPartition partition(String table) {
    return new TopicPartition("rig.public." + table, 0);
  }
}
