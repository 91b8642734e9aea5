package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.control.Control;
import dev.tidemark.control.LiveWait;
import dev.tidemark.control.Remedy;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.source.Session;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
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
  void waitLiveWaitsForTheDeletesOfADroppedTableThatHasSinceBeenLeftOut() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("output.format", "debezium").build()) {
      PostgresServer server = copyATable(rig);
      rig.run("pause").succeeded();
      rig.killNodes();
      server.execute("DROP TABLE scans");
      rig.set("source.exclude", List.of("public.scans"));
      rig.startNodes();
      rig.watch()
          .await(
              "its deletes are due",
              () ->
                  rig.watch().shards().stream()
                      .flatMap(shard -> shard.lanes().stream())
                      .anyMatch(LaneProgress::retracting));

      assertThat(rig.run("status", "--wait-live=5").code()).isOne();
      rig.run("resume").succeeded();
      rig.run("status", "--wait-live=120").succeeded();
      assertThat(rig.run("tail", "public.scans").succeeded().out()).contains("\"op\":\"d\"");
    }
  }

  @Test
  void waitLiveWaitsForTheDeletesThatAFreshCopyOwes() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("output.format", "debezium").build()) {
      PostgresServer server = copyATable(rig, "id int PRIMARY KEY");
      rig.run("pause").succeeded();
      server.execute("DROP TABLE scans");
      try (LiveWait wait = new LiveWait(rig.config());
          Control control = new Control(rig.config())) {
        // After each request, the lane counts no rows and is idle until the coordinator next looks.
        for (int round = 0; round < 5; round++) {
          control.resnapshot(control.tables(List.of("scans")), Remedy.FRESH, Duration.ofMinutes(2));
          assertThat(wait.await(Duration.ofSeconds(1))).isPresent();
        }
      }

      rig.run("resume").succeeded();
      rig.run("status", "--wait-live=120").succeeded();
      assertThat(rig.run("tail", "public.scans").succeeded().out()).contains("\"op\":\"d\"");
    }
  }

  @Test
  void waitLiveNamesAFailedTableThatHasLeftItsName() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 2).build()) {
      rig.set("tables.\"public.scans\".partitions", 2);
      rig.set("tables.\"public.scans\".on_schema_change", "stop");
      PostgresServer server = copyATable(rig);
      server.execute("ALTER TABLE scans ALTER id TYPE text", "ALTER TABLE scans RENAME TO aside");

      CommandResult failed = rig.run("status", "--wait-live=120");
      assertThat(failed.code()).isOne();
      assertThat(failed.err()).contains("public.scans", "has failed").doesNotContain("after 120 s");
      rig.run("resnapshot", "scans").succeeded();
      rig.run("status", "--wait-live=120").succeeded();
    }
  }

  @Test
  void aLaneThatFailsBesideARetiredOneIsNamedAndCanBeMended() throws Exception {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 2).build();
        Admin admin = Admin.create(Map.of("bootstrap.servers", rig.bootstrap()))) {
      rig.set("tables.\"public.scans\".partitions", 2);
      PostgresServer server = copyATable(rig, "id int PRIMARY KEY, note text");
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, "rig.public.scans");
      var limit =
          new AlterConfigOp(new ConfigEntry("max.message.bytes", "2000"), AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(topic, List.of(limit))).all().get();
      rig.nodes().getFirst().stop();
      server.execute(
          "INSERT INTO scans SELECT 2, string_agg(md5(i::text), '') FROM generate_series(1, 999) i",
          "DROP TABLE scans");
      // As by a coordinator that has not heard of the failure yet.
      try (Control control = new Control(rig.config());
          Session session = control.connect()) {
        Placement table = control.tables(List.of("scans")).getFirst();
        session.mark(List.of(new Mark.Retire(table, Long.MAX_VALUE, true, Cause.GONE).encode()));
      }
      rig.startNodes();

      rig.watch()
          .await(
              "one lane has failed, and the other is retired",
              () ->
                  rig.watch().shards().stream()
                      .flatMap(shard -> shard.lanes().stream())
                      .map(LaneProgress::state)
                      .toList()
                      .containsAll(List.of(TableState.FAILED, TableState.RETIRED)));
      assertThat(rig.run("status", "--wait-live=120").err()).contains("public.scans", "has failed");
      assertThat(rig.run("verify").out()).contains("public.scans is not verified: it has failed");
      var raised =
          new AlterConfigOp(
              new ConfigEntry("max.message.bytes", "900000"), AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(topic, List.of(raised))).all().get();
      rig.watch()
          .await(
              "no lane has failed",
              () ->
                  rig.watch().shards().stream()
                      .flatMap(shard -> shard.lanes().stream())
                      .noneMatch(lane -> lane.state() == TableState.FAILED));
      rig.run("status", "--wait-live=120").succeeded();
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
    return copyATable(rig, "id int");
  }

  private static PostgresServer copyATable(Rig rig, String columns) {
    PostgresServer server = ((TestPostgres) rig.source()).server();
    server.execute(
        "CREATE TABLE scans (" + columns + "); ALTER TABLE scans REPLICA IDENTITY FULL",
        "INSERT INTO scans VALUES (1)");
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
    return server;
  }
}
