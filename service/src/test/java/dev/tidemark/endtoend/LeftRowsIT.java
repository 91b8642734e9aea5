package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A partition that has left the reports still has a row in its root's topic. */
class LeftRowsIT {
  private static final String TOPIC = "public.root";
  private static final String CREATE_OLD = "CREATE TABLE old PARTITION OF root FOR VALUES IN ";

  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES)
          .nodes(1)
          .set("output.format", "debezium")
          .set("output.topic", "{root}")
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final TopicAccess topics = new TopicAccess(rig);

  @Test
  void aFreshCopyOfAnEmptyNamesakeDeletesIt() {
    server.execute(
        "CREATE TABLE root (id int PRIMARY KEY) PARTITION BY LIST (id)",
        CREATE_OLD + "(1); ALTER TABLE old REPLICA IDENTITY FULL",
        "CREATE TABLE young PARTITION OF root FOR VALUES IN (2)",
        "ALTER TABLE young REPLICA IDENTITY FULL; INSERT INTO root VALUES (1), (2)");
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    server.execute("DROP TABLE old");
    Programs.await(
        "it is forgotten",
        () -> topics.read("rig.schemas").stream().anyMatch(one -> one.has("last_report")));
    ConsumerRecord<String, String> row = recordsOf(1).getFirst();
    topics.send(
        new ProducerRecord<>(TOPIC, row.partition(), row.key(), row.value(), row.headers()));
    assertThat(rig.run("verify").out()).contains("still has former rows of public.old");

    server.execute(CREATE_OLD + "(-1)");
    rig.run("status", "--wait-live=120").succeeded();
    rig.run("resnapshot", "--fresh", "public.old").succeeded();
    rig.run("status", "--wait-live=120").succeeded();
    server.execute("DROP TABLE old");

    rig.run("verify").succeeded();
    assertThat(recordsOf(1).getLast().value()).contains("\"op\":\"d\"");
    assertThat(recordsOf(2)).hasSize(1);
  }

  private List<ConsumerRecord<String, String>> recordsOf(int id) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    topics.forEachRecord(TOPIC, records::add);
    records.removeIf(record -> !record.key().equals("{\"id\":" + id + "}"));
    return records;
  }
}
