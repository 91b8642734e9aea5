package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.Ports;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Kafka or the source is put back to an older copy, or Kafka loses its data. */
class WentBackIT {
  private final PostgresServer source = PostgresServer.start();
  private final String bootstrap = Ports.freeAddress();
  @TempDir private Path directory;
  private Operator operator;

  @BeforeEach
  void start() throws IOException {
    source.execute(
        "CREATE TABLE ledger (number int)",
        "ALTER TABLE ledger REPLICA IDENTITY FULL",
        "INSERT INTO ledger VALUES (0)");
    operator = new Operator(directory);
    configure(2);
    up();
  }

  @AfterEach
  void stop() {
    operator.close();
    source.close();
  }

  @Test
  void aRestoredKafkaGivesNoSeqToOtherContent() {
    restoreKafka(() -> {});
  }

  @Test
  void aRestoredKafkaWhoseSlotIsGoneGivesNoSeqToOtherContent() {
    restoreKafka(() ->
        source.execute(
            "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots",
            "SELECT pg_drop_replication_slot('tidemark_orders')"));
  }

  @Test
  void aRestoredKafkaGivesNoSeqToOtherContentAfterARelayThatReplacedItsSlotHasDied() {
    restoreKafka(this::loseTheSlotAndARelay);
  }

  @Test
  void aLostSlotVouchesForARestartedSourceThoughTheRelayThatReplacedItDied() {
    source.execute("INSERT INTO ledger VALUES (1)");
    awaitConfirmation();
    // Kafka runs on, as a lost slot vouches only for the source.
    operator.cluster().nodes().forEach(JavaProcess::kill);
    source.restart();
    source.execute("INSERT INTO ledger VALUES (2)");
    loseTheSlotAndARelay();
    up();

    assertThat(operator.tail("ledger"))
        .extracting(record -> record.get("op").asString())
        .hasSize(3)
        .doesNotContain("truncate");
    operator.ok("verify");
  }

  @Test
  void aRestoreIsNoticedThroughALaterPromotion() throws IOException {
    Path backup = directory.resolve("backup");
    source.stop();
    Programs.copy(source.dataDirectory(), backup);
    Programs.delete(backup.resolve("pg_replslot/tidemark_orders"));
    source.resume();
    source.execute("INSERT INTO ledger VALUES (1)");
    operator.ok("status", "--wait-live=120");
    long undonePos = operator.tail("ledger").getLast().get("pos").asLong();
    operator.cluster().nodes().forEach(JavaProcess::kill);
    source.stop();

    Programs.copy(backup, source.dataDirectory());
    source.resume();
    source.execute(
        "SELECT pg_switch_wal()", "INSERT INTO ledger VALUES (2)", "SELECT pg_switch_wal()");
    source.stop();
    source.giveToServer(Files.createFile(source.dataDirectory().resolve("standby.signal")));
    source.resume();
    source.promote();
    up();

    assertThat(operator.status().at("/tables/0/gap/from").asLong()).isLessThan(undonePos);
  }

  @Test
  void aRestartedSourceWithNoSlotStopsUntilAGapIsAccepted() {
    source.execute("INSERT INTO ledger VALUES (1)");
    awaitConfirmation();
    operator.ok("down");
    source.restart();
    source.execute(
        "SELECT pg_drop_replication_slot('tidemark_orders')", "INSERT INTO ledger VALUES (2)");

    operator.ok("up", "--nodes=1");
    assertThat(operator.run("status", "--wait-live=120").err()).contains("--accept-gap");
    operator.ok("new-epoch", "--accept-gap", "--yes");
    operator.ok("status", "--wait-live=120");

    assertThat(operator.tail("ledger"))
        .extracting(record -> record.get("op").asString())
        .containsExactly("read", "insert", "read");
    assertThat(operator.status().at("/tables/0/gap/to").asLong()).isPositive();
    operator.ok("verify");
  }

  /** Shards find a loss one by one, and each must have before the command covers them all. */
  private void beginNewEpoch(String reason) {
    Programs.await(
        "all has stopped",
        () ->
            operator
                .run("status")
                .err()
                .matches("(?s).*(the pipeline has|shards .* have) stopped.*"));
    assertThat(operator.run("status", "--wait-live=120").err()).contains(reason, "new-epoch");
    operator.ok("new-epoch", "--yes");
    operator.ok("status", "--wait-live=120");
  }

  private void loseTheSlotAndARelay() {
    source.execute("ALTER SYSTEM SET max_slot_wal_keep_size = 0", "SELECT pg_reload_conf()");
    Programs.await(
        "the slot is lost",
        () -> {
          source.execute("SELECT txid_current(), pg_switch_wal()", "CHECKPOINT");
          return "lost".equals(source.query("SELECT wal_status FROM pg_replication_slots"));
        });
    source.execute("ALTER SYSTEM RESET max_slot_wal_keep_size", "SELECT pg_reload_conf()");
    Sources.open(Config.parse(toml(2))).tail("relay").close();
  }

  private void restoreKafka(Runnable meanwhile) {
    Path backup = directory.resolve("backup");
    operator.ok("down");
    Programs.copy(operator.folder(), backup);
    up();
    source.execute("INSERT INTO ledger VALUES (1)", "UPDATE ledger SET number = 2");
    awaitConfirmation();
    List<JsonNode> seen = operator.tail("ledger");
    operator.ok("down");

    Programs.copy(backup, operator.folder());
    meanwhile.run();
    operator.ok("up", "--nodes=1");
    beginNewEpoch("has been restored");

    long lastSeq = seen.getLast().get("seq").asLong();
    assertThat(operator.tail("ledger"))
        .filteredOn(record -> !seen.contains(record))
        .isNotEmpty()
        .allMatch(record -> record.get("seq").asLong() > lastSeq);
    operator.ok("verify");
  }

  @Test
  void aPipelineOnAnEmptyKafkaIgnoresTheMarksOfItsFormerLife() throws IOException {
    operator.close();
    Mark.Start stale = staleStart();
    try (Session session = Sources.open(Config.parse(toml(2))).connect(Source.COMMAND)) {
      session.mark(List.of(stale.encode()));
    }
    Programs.delete(operator.folder());
    configure(1);
    operator.ok("up", "--nodes=1");
    beginNewEpoch("catalog");

    assertThat(operator.tail("ledger"))
        .extracting(record -> record.get("op").asString())
        .containsExactly("truncate", "read");
    operator.ok("verify");
  }

  @Test
  void nodesThatOutliveAllOfKafkaStartFromNothing() throws IOException {
    Operator keeper = new Operator(Files.createDirectory(directory.resolve("empty")));
    try (keeper) {
      operator.cluster().broker().orElseThrow().kill();
      keeper.cluster().startBroker(Config.parse(toml(2)));
      beginNewEpoch("catalog");
      assertThat(operator.tail("ledger")).isNotEmpty();
      operator.ok("verify");
    }
  }

  @Test
  void aNewEpochNeedsNeitherTheCatalogNorProgress() throws Exception {
    source.execute("INSERT INTO ledger VALUES (1)");
    awaitConfirmation();
    List<JsonNode> seen = operator.tail("ledger");
    operator.cluster().nodes().forEach(JavaProcess::kill);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      admin.deleteTopics(List.of("orders._catalog", "orders.progress")).all().get();
      // Or it would depend on the time whether the journal still has the table's start.
      RecordsToDelete all = RecordsToDelete.beforeOffset(-1);
      for (int shard = 0; shard < 2; shard++) {
        admin.deleteRecords(Map.of(new TopicPartition("orders._journal", shard), all)).all().get();
      }
    }
    source.execute("INSERT INTO ledger VALUES (2)");
    operator.ok("up", "--nodes=1");
    beginNewEpoch("catalog");

    List<JsonNode> all = operator.tail("ledger");
    assertThat(all).hasSize(seen.size() + 4).containsAll(seen);
    assertThat(all.get(seen.size()).get("op").asString()).isEqualTo("truncate");
    operator.ok("verify");
  }

  /** As the former life's coordinator would write it, for a table in the second shard. */
  private Mark.Start staleStart() {
    Config config = Config.parse(toml(2));
    try (Session session = Sources.open(config).connect(Source.COMMAND)) {
      Shape shape = session.shapes(List.of(session.list().getFirst().relation())).getFirst();
      Placement placement =
          new Placement(shape.name(), "orders.public.ledger", false, List.of(1), List.of());
      Capture capture =
          new Capture(
              shape, placement, config.settings(shape.name(), List.of(), List.of()), List.of());
      return Fixtures.start(capture, 1, 0, false, 0, 0);
    }
  }

  private void awaitConfirmation() {
    String pos = source.query("SELECT pg_current_wal_lsn()");
    Programs.await(
        "the slot has moved on",
        () ->
            source.query(
                    "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn > '" + pos + "'")
                != null);
    operator.ok("status", "--wait-live=120");
  }

  private void up() {
    operator.ok("up", "--nodes=1");
    operator.ok("status", "--wait-live=120");
  }

  private void configure(int shards) throws IOException {
    operator.configure(toml(shards));
  }

  private String toml(int shards) {
    return """
    name = "orders"
    shards = %d
    kafka = { bootstrap = "%s", embedded = true }
    source.url = "%s"
    """
        .formatted(shards, bootstrap, source.url());
  }
}
