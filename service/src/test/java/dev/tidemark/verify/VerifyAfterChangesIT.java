package dev.tidemark.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.control.Control;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Placement;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** A topic in the debezium format keeps records from before a change, as it has no truncate. */
class VerifyAfterChangesIT {
  private static final String TABLE =
      "CREATE TABLE %s; ALTER TABLE %s REPLICA IDENTITY FULL; INSERT INTO %2$s VALUES (1)";

  @Test
  void recordsOfAFormerHistoryCount() {
    try (Rig rig = rig()) {
      TestPostgres source = (TestPostgres) rig.source();
      PostgresServer server = source.server();
      server.execute(TABLE.formatted("t (id int PRIMARY KEY)", "t"));
      rig.startNodes();
      awaitLive(rig);
      server.execute(
          "DO $$ BEGIN FOR i IN 1..50000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$");
      source.lengthenLog();
      server.execute("INSERT INTO t VALUES (2); DELETE FROM t WHERE id = 1");
      awaitLive(rig);
      int epoch = rig.watch().shards().getFirst().epoch();

      rig.nodes().getFirst().stop();
      source.crash();
      source.reinitialize();
      source.resume();
      server.execute(TABLE.formatted("t (id int PRIMARY KEY)", "t"));
      rig.startNodes();
      Recovery.beginNewEpoch(rig, "replaced");
      rig.watch().await("it is noticed", () -> rig.watch().shards().getFirst().epoch() > epoch);
      awaitLive(rig);

      assertThat(rig.run("verify").succeeded().out()).startsWith("Exact");
    }
  }

  @Test
  void keylessRecordsBeforeACompactedCopyAreNoFlaw() {
    try (Rig rig = rig()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          TABLE.formatted("moved (id int PRIMARY KEY)", "moved"),
          TABLE.formatted("keyed (id int)", "keyed"));
      rig.set("tables.\"public.moved\".format", "json");
      rig.set("tables.\"public.keyed\".compact", true);
      rig.startNodes();
      awaitLive(rig);

      server.execute("ALTER TABLE keyed ADD PRIMARY KEY (id)");
      rig.set("tables.\"public.moved\".format", "debezium");
      rig.set("tables.\"public.moved\".compact", true);
      rig.restartNodesInTurn();
      awaitLive(rig);

      assertThat(rig.run("verify").succeeded().out()).startsWith("Exact: 2 tables");
    }
  }

  @Test
  void aTableIsCompactedAfterAnEnumInItsKeyHasGrown() {
    try (Rig rig = rig()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          """
          CREATE TYPE depot AS ENUM ('north');
          CREATE TABLE stock (depot depot, id int, PRIMARY KEY (depot, id));
          ALTER TABLE stock REPLICA IDENTITY FULL;
          INSERT INTO stock VALUES ('north', 1), ('north', 2)
          """);
      rig.set("output.debezium_schemas", true);
      rig.startNodes();
      awaitLive(rig);
      server.execute("ALTER TYPE depot ADD VALUE 'south'", "DELETE FROM stock WHERE id = 1");
      awaitLive(rig);

      rig.set("tables.\"public.stock\".compact", true);
      rig.restartNodesInTurn();

      assertThat(rig.run("status", "--wait-live=120").code()).isZero();
    }
  }

  @Test
  void aRecordInAPartitionThatNoLaneHasIsAFlaw() throws Exception {
    try (Rig rig = rig()) {
      ((TestPostgres) rig.source())
          .server()
          .execute(TABLE.formatted("t (id int PRIMARY KEY)", "t"));
      rig.startNodes();
      awaitLive(rig);
      Map<String, Object> kafka = Map.of("bootstrap.servers", rig.bootstrap());
      try (var producer =
              new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer());
          Admin admin = Admin.create(kafka)) {
        admin.createPartitions(Map.of("rig.public.t", NewPartitions.increaseTo(3))).all().get();
        rig.run("verify").succeeded();
        producer.send(new ProducerRecord<>("rig.public.t", 2, null, "junk")).get();
      }

      assertThat(rig.run("verify").out())
          .contains("partition 2 of rig.public.t has records", "Exact: 0 of 1");
    }
  }

  @Test
  void aTableThatWasChosenAndHasSinceBeenForgottenIsLeftOut() {
    try (Rig rig = rig()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(TABLE.formatted("t (id int PRIMARY KEY)", "t"));
      rig.startNodes();
      awaitLive(rig);
      try (Control control = new Control(rig.config())) {
        ProgressView progress = control.pipeline().progress();
        List<Placement> chosen = control.tables(List.of());
        server.execute("DROP TABLE t");
        rig.watch().await("it is forgotten", () -> progress.lanes(chosen.getFirst()).isEmpty());
        Verifier.Access access =
            new Verifier.Access(
                control,
                progress,
                control.pipeline().topicReader(),
                _ -> false,
                _ -> List.of(),
                _ -> {},
                rig.directory());

        assertThat(new Verifier(access, Duration.ofSeconds(60), 1 << 20).verify(chosen)).isEmpty();
      }
    }
  }

  private static Rig rig() {
    return Rig.on(Kind.POSTGRES)
        .nodes(1)
        .set("shards", 1)
        .set("output.format", "debezium")
        .postgresSettings("fsync = off")
        .build();
  }

  private static void awaitLive(Rig rig) {
    rig.run("status", "--wait-live=120").succeeded();
  }
}
