package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.local.Ports;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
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
  private static final String CREATE_SLOT =
      "SELECT pg_create_logical_replication_slot('tidemark_orders', 'pgoutput')";
  private static final String FIND_SLOT =
      "SELECT 1 FROM pg_replication_slots WHERE slot_type = 'logical'";
  private static final String SLOT_ON_A_HOST = "replication slot tidemark_orders on";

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

  @Test
  void noOtherFailureHidesAHostsSlot(@TempDir Path directory) throws Exception {
    try (ServerPair pair = new ServerPair();
        Operator operator = new Operator(directory)) {
      configure(operator, pair);
      PostgresServer former = pair.primary();
      former.execute(CREATE_SLOT);
      former.stop();
      assertThat(operator.fails(1, "destroy", "--yes"))
          .contains("no host of source.url is a usable primary", SLOT_ON_A_HOST);

      pair.promote();
      createSlotInAnotherDatabase(pair.primary());
      assertThat(operator.fails(1, "destroy", "--yes")).contains("database other", SLOT_ON_A_HOST);
    }
  }

  @Test
  void aSlotInAnotherDatabaseOfAnotherHostIsNamedAndKept(@TempDir Path directory) throws Exception {
    try (ServerPair pair = new ServerPair();
        Operator operator = new Operator(directory)) {
      configure(operator, pair);
      PostgresServer former = pair.primary();
      createSlotInAnotherDatabase(former);
      former.stop();
      pair.promote();
      former.follow(pair.primary(), ServerPair.STANDBY_SLOT);

      assertThat(operator.fails(1, "destroy", "--yes")).contains(SLOT_ON_A_HOST, "database other");
      assertThat(operator.ok("destroy")).contains(SLOT_ON_A_HOST);
      assertThat(former.query(FIND_SLOT)).isNotNull();
    }
  }

  @Test
  void aStandbysCopyOfTheSlotIsNamedUntilItIsGone(@TempDir Path directory) throws Exception {
    try (ServerPair pair = new ServerPair();
        Operator operator = new Operator(directory)) {
      assumeTrue(pair.primary().majorVersion() >= 17);
      configure(operator, pair);
      PostgresServer standby = pair.standby();
      pair.primary().execute(CREATE_SLOT.replace(")", ", failover => true)"));
      ServerPair.set(standby, "sync_replication_slots", "on");
      Programs.await(
          "the standby has a lasting copy",
          () -> {
            pair.primary()
                .execute(
                    "SELECT pg_log_standby_snapshot()",
                    "SELECT pg_replication_slot_advance('tidemark_orders', pg_current_wal_lsn())");
            return standby.query(FIND_SLOT + " AND NOT temporary") != null;
          });
      String connection = standby.query("SHOW primary_conninfo");
      ServerPair.set(standby, "primary_conninfo", "");
      standby.restart();

      assertThat(operator.fails(1, "destroy", "--yes")).contains(SLOT_ON_A_HOST);
      assertThat(operator.ok("destroy")).contains(SLOT_ON_A_HOST);
      assertThat(pair.primary().query(FIND_SLOT)).isNull();

      ServerPair.set(standby, "primary_conninfo", connection.replace("'", "''"));
      standby.restart();
      Programs.await(
          "the standby follows", () -> standby.query("SELECT 1 FROM pg_stat_wal_receiver") != null);
      operator.ok("destroy", "--yes");
      assertThat(standby.query(FIND_SLOT)).isNull();
    }
  }

  private static void configure(Operator operator, ServerPair pair) throws Exception {
    operator.configure(
        "name = 'orders'\nsource.url = '%s'\nkafka.embedded = true\nkafka.bootstrap = '%s'"
            .formatted(pair.url(), Ports.freeAddress()));
  }

  private static void createSlotInAnotherDatabase(PostgresServer server) throws Exception {
    server.execute("CREATE DATABASE other");
    try (var connection = server.connect("other");
        var statement = connection.createStatement()) {
      statement.execute(CREATE_SLOT);
    }
  }
}
