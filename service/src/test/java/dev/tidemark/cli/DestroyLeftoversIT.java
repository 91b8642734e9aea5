package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Ports;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code destroy} leaves nothing of the pipeline's, and takes nothing of another program's. */
class DestroyLeftoversIT {
  @Test
  void topicsAreJudgedByAllTheirRecordsAndFoundWithoutTheCatalog() throws Exception {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 1).build();
        Admin admin = Admin.create(Map.of("bootstrap.servers", rig.bootstrap()))) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      for (String table : List.of("own", "mixed")) {
        server.execute(
            "CREATE TABLE %s AS SELECT 1 AS id; ALTER TABLE %1$s REPLICA IDENTITY FULL"
                .formatted(table));
      }
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();
      var text = new StringSerializer();
      try (var producer =
          new KafkaProducer<>(
              Map.<String, Object>of("bootstrap.servers", rig.bootstrap()), text, text)) {
        producer.send(new ProducerRecord<>("rig.public.mixed", "a stray")).get();
      }
      server.execute("INSERT INTO mixed SELECT generate_series(2, 20)");
      rig.run("status", "--wait-live=120").succeeded();
      rig.nodes().getFirst().stop();
      String listed = rig.run("destroy").succeeded().out();

      admin.deleteTopics(List.of("rig._catalog")).all().get();

      assertThat(List.of(listed, rig.run("destroy", "--yes").succeeded().out()))
          .allSatisfy(
              out -> assertThat(out).contains("rig.public.own").doesNotContain("rig.public.mixed"));
    }
  }

  @Test
  void aFormerPrimaryLosesItsSlotOrIsNamed(@TempDir Path directory) throws Exception {
    try (ServerPair pair = new ServerPair();
        Operator operator = new Operator(directory)) {
      PostgresServer former = pair.primary();
      former.execute("SELECT pg_create_logical_replication_slot('tidemark_orders', 'pgoutput')");
      operator.configure(
          "name = 'orders'\nsource.url = '%s'\nkafka.embedded = true\nkafka.bootstrap = '%s'"
              .formatted(pair.url(), Ports.freeAddress()));
      former.stop();
      pair.promote();

      assertThat(operator.fails(1, "destroy", "--yes")).contains("replication slot");

      former.follow(pair.primary(), ServerPair.STANDBY_SLOT);
      assertThat(operator.ok("destroy", "--yes")).contains("replication slot tidemark_orders on");
      assertThat(former.query("SELECT 1 FROM pg_replication_slots WHERE slot_type = 'logical'"))
          .isNull();
    }
  }
}
