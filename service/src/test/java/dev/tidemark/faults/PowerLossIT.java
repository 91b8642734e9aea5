package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.testing.BrokerBackup;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Some of Kafka's partitions lose their ends, as they do if the brokers lose power. */
class PowerLossIT {
  private static final String TOPIC = "rig.public.t";
  private static final String CREATE =
      "CREATE TABLE t (id int); ALTER TABLE t REPLICA IDENTITY FULL";

  @AutoClose private final Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 1).build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final TopicAccess topics = new TopicAccess(rig);
  private final BrokerBackup synced = new BrokerBackup(rig);

  @Test
  void thePipelineStopsThoughACrashOfTheSourceHasTakenItsSlotBackAsFar() throws IOException {
    start(CREATE, "INSERT INTO t VALUES (1)");
    synced.take();
    server.execute("CHECKPOINT");
    Path slot = server.dataDirectory().resolve("pg_replslot/tidemark_rig/state");
    byte[] savedSlot = Files.readAllBytes(slot);
    start("INSERT INTO t VALUES (2)");
    String now = server.query("SELECT pg_current_wal_insert_lsn() - '0/0'");
    Programs.await(
        "the source has noted that this is confirmed",
        () ->
            server
                .query("SELECT last_value > %s FROM tidemark_rig.slot_seen".formatted(now))
                .equals("t"));
    server.execute("INSERT INTO t VALUES (3)");
    rig.killNodes();
    server.crash();
    Files.write(slot, savedSlot);
    server.resume();
    synced.putBack();

    Recovery.beginNewEpoch(rig, "Kafka has lost");
    awaitLive();
    assertThat(ops()).endsWith("truncate", "read", "read", "read");
  }

  @Test
  void aNewEpochEmptiesADroppedTableAgainIfItsTopicHasLostTheTruncate() {
    start(CREATE, "INSERT INTO t VALUES (1)");
    synced.take();
    start("DROP TABLE t");
    Programs.await("it is emptied", () -> ops().contains("truncate"));
    rig.killNodes();
    synced.putBackOnly(partition -> partition.startsWith(TOPIC));
    topics.empty("rig._checkpoints");
    assertThat(ops()).doesNotContain("truncate");

    rig.run("new-epoch", "--yes").succeeded();
    start();
    Programs.await("it is emptied again", () -> ops().getLast().equals("truncate"));
  }

  @Test
  @KnownIssue("only the pipeline's own topics are searched for tables")
  void aYoungTableOfWhichOnlyItsTopicIsLeftGoesOnThereAfterANewEpoch() {
    start("CREATE TABLE old (id int); ALTER TABLE old REPLICA IDENTITY FULL");
    synced.take();
    start(CREATE, "INSERT INTO t VALUES (1)");
    rig.killNodes();
    synced.putBackOnly(partition -> partition.matches("rig\\.(?!public).*"));
    rig.run("new-epoch", "--yes").succeeded();
    rig.nodes().forEach(TestNode::start);

    Programs.await(
        "it is copied or refused",
        () -> ops().contains("truncate") || rig.run("status").out().contains("did not write"));
    assertThat(ops()).contains("truncate");
  }

  @Test
  void everyShardStopsBeforeTheSinkOfATableWithNoKeyIsEmptied() {
    rig.set("output.format", "debezium");
    start(CREATE);

    CommandResult early = rig.run("new-epoch", "--kafka-restored", "--emptied", "--yes");
    assertThat(early.code()).isOne();
    assertThat(early.err()).contains("some shards had not stopped");
    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      assertThat(Recovery.halt(pipeline))
          .hasValueSatisfying(halt -> assertThat(halt.isOfAll()).isTrue());
    }
    rig.run("new-epoch", "--kafka-restored", "--emptied", "--yes").succeeded();
    awaitLive();
  }

  private void start(String... statements) {
    server.execute(statements);
    rig.startNodes();
    awaitLive();
  }

  private void awaitLive() {
    rig.run("status", "--wait-live=120").succeeded();
  }

  private List<String> ops() {
    return topics.read(TOPIC).stream().map(record -> record.get("op").asString()).toList();
  }
}
