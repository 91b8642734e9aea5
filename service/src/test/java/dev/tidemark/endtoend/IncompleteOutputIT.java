package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** The commands that vouch for the output must not exit 0 while a consumer would be wrong. */
class IncompleteOutputIT {
  @Test
  void waitLiveWaitsForTheDeletesOfADroppedTable() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("output.format", "debezium").build()) {
      PostgresServer server = copyATable(rig);
      rig.run("pause").succeeded();
      server.execute("DROP TABLE scans");

      CommandResult early = rig.run("status", "--wait-live=5");
      assertThat(early.code()).isOne();
      rig.run("resume").succeeded();
      rig.run("status", "--wait-live=120").succeeded();
      assertThat(rig.run("tail", "public.scans").succeeded().out()).contains("\"op\":\"d\"");
    }
  }

  @Test
  void verifyNamesAForeignRecordInASharedTopic() throws Exception {
    try (Rig rig =
        Rig.on(Kind.POSTGRES).nodes(1).set("shards", 1).set("output.topics", "shared").build()) {
      copyATable(rig);
      Map<String, Object> kafka = Map.of("bootstrap.servers", rig.bootstrap());
      try (var producer =
          new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer())) {
        producer.send(new ProducerRecord<>("rig.tables", "junk")).get();
      }

      CommandResult wrong = rig.run("verify");
      assertThat(wrong.code()).isOne();
      assertThat(wrong.out()).contains("lacks this table's headers");
      rig.run("resnapshot", "--fresh", "--all").succeeded();
      rig.run("verify").succeeded();
    }
  }

  private static PostgresServer copyATable(Rig rig) {
    PostgresServer server = ((TestPostgres) rig.source()).server();
    server.execute(
        "CREATE TABLE scans (id int); ALTER TABLE scans REPLICA IDENTITY FULL",
        "INSERT INTO scans VALUES (1)");
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    return server;
  }
}
