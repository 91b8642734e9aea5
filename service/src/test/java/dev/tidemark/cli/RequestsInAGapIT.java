package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator's mark is written while no slot keeps the log. */
class RequestsInAGapIT {
  @AutoClose private final Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 1).build();
  private final PostgresServer server = ((TestPostgres) rig.source()).server();

  @BeforeEach
  void captureATable() {
    server.execute("CREATE TABLE t AS SELECT 1 AS id", "ALTER TABLE t REPLICA IDENTITY FULL");
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
  }

  @Test
  void aCommandSucceedsOnlyWithItsEffect() throws Exception {
    long seq = lane().seq();
    runInAGap("resnapshot", "--fresh", "t").succeeded();
    rig.run("status", "--wait-live=120").succeeded();
    assertThat(lane().firstSeq()).isGreaterThan(seq);

    runInAGap("pause").succeeded();
    assertThat(lane().paused()).isTrue();
  }

  @Test
  void aRequestThatWaitsForANodeOutlastsTheSlot() {
    loseTheSlot();
    assertThat(rig.run("pause").code()).isOne();

    rig.startNodes();
    rig.watch().await("the gap is reported", () -> lane().gap() != null);
    rig.watch().awaitCaughtUp();

    assertThat(lane().paused()).isTrue();
  }

  /** A restarted server with no slot may have been restored. */
  @Test
  void aRequestThatWaitsForANodeOutlastsTheStartOfANewEpoch() {
    int epoch = rig.watch().shards().getFirst().epoch();
    loseTheSlot();
    server.restart();
    assertThat(rig.run("pause").code()).isOne();

    rig.startNodes();
    Recovery.beginNewEpoch(rig, "has restarted");
    rig.watch().await("a new epoch", () -> rig.watch().shards().getFirst().epoch() > epoch);
    // The blank shard's first report ends the old lane, and the next have none until the start.
    rig.watch().awaitCaughtUp();
    rig.watch().await("a lane", () -> !rig.watch().shards().getFirst().lanes().isEmpty());
    rig.watch().awaitCaughtUp();

    assertThat(lane().paused()).isTrue();
  }

  /** A new slot waits for the open transaction, and so begins after the command's mark. */
  private CommandResult runInAGap(String command, String... arguments) throws Exception {
    loseTheSlot();
    CompletableFuture<CommandResult> result;
    try (Connection open = server.connect();
        Statement statement = open.createStatement()) {
      open.setAutoCommit(false);
      statement.execute("SELECT txid_current()");
      rig.startNodes();
      awaitStatement("CREATE_REPLICATION_SLOT");
      result =
          CompletableFuture.supplyAsync(
              () -> rig.run(command, arguments), task -> Thread.ofPlatform().start(task));
      // Only the test's power depends on this time: a mark that comes later is not lost.
      Programs.sleep(Duration.ofSeconds(4));
    }
    CommandResult done = result.get();
    rig.watch().awaitCaughtUp();
    return done;
  }

  private void loseTheSlot() {
    rig.nodes().getFirst().stop();
    String slot = " FROM pg_replication_slots WHERE slot_name = 'tidemark_rig'";
    Programs.await(
        "the slot is free", () -> server.query("SELECT 1" + slot + " AND active") == null);
    server.execute("SELECT pg_drop_replication_slot(slot_name)" + slot);
  }

  private void awaitStatement(String part) {
    String sql =
        "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ '" + part + "'";
    Programs.await("it waits in " + part, () -> server.query(sql) != null);
  }

  private LaneProgress lane() {
    return rig.watch().shards().getFirst().lanes().getFirst();
  }
}
