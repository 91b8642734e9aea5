package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.BrokerBackup;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The slot is dropped by hand, and with it what would show that Kafka has gone back. */
class DroppedSlotIT {
  @AutoClose private final Secrets pipeline = new Secrets(1);
  private final Rig rig = pipeline.rig;

  @BeforeEach
  void start() {
    pipeline.sql("CREATE TABLE ledger (line text)", "ALTER TABLE ledger REPLICA IDENTITY FULL");
    rig.startNodes();
    pipeline.awaitLive();
  }

  @Test
  void aRestoreOfKafkaThatTheSourceCannotShowGivesNoSeqToOtherRows() {
    BrokerBackup backup = new BrokerBackup(rig);
    backup.take();
    String noted = pipeline.server().query("SELECT last_value FROM tidemark_rig.slot_seen");
    rig.startNodes();
    pipeline.sql("INSERT INTO ledger VALUES ('lost')");
    Programs.await("it is emitted", () -> ledger().contains("lost"));
    assertThat(ledger()).contains("\"seq\":1,");
    rig.killNodes();
    dropTheSlot();
    // As if all of that had come between two heartbeats.
    pipeline.sql(
        "SELECT setval('tidemark_rig.slot_seen', " + noted + ")",
        "UPDATE ledger SET line = 'other'");
    backup.putBack();

    assertThat(awaitStopOr("other")).contains("slot is gone");
    rig.run("new-epoch", "--yes").succeeded();
    Programs.await("it is copied again", () -> ledger().contains("other"));
    assertThat(ledger()).contains("truncate").doesNotContain("\"seq\":1,");
  }

  @Test
  void afterAPlainRestartOfKafkaTheOperatorAcceptsTheGap() {
    rig.killNodes();
    restartKafkaWithoutTheSlot();
    rig.nodes().forEach(TestNode::start);

    assertThat(awaitStopOr("later")).contains("--accept-gap");
    rig.run("new-epoch", "--accept-gap", "--yes").succeeded();
    Programs.await("it is repaired", () -> ledger().contains("later"));
    assertThat(ledger()).doesNotContain("truncate");
  }

  @Test
  void theNodeThatWasTheLastRelayNeedsNoOperator() {
    rig.nodes().getFirst().freeze();
    restartKafkaWithoutTheSlot();
    rig.nodes().getFirst().wake();

    assertThat(awaitStopOr("later")).doesNotContain("new-epoch");
  }

  private void restartKafkaWithoutTheSlot() {
    dropTheSlot();
    pipeline.sql("INSERT INTO ledger VALUES ('later')");
    rig.brokers().getFirst().restart();
  }

  /** Returns what the status then complains of. */
  private String awaitStopOr(String line) {
    Programs.await(
        "the pipeline has stopped or gone on",
        () -> rig.run("status").err().contains("new-epoch") || ledger().contains(line));
    return rig.run("status").err();
  }

  private String ledger() {
    return rig.run("tail", "ledger").out();
  }

  private void dropTheSlot() {
    pipeline.sql(
        "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots",
        "SELECT pg_drop_replication_slot('tidemark_rig')");
  }
}
