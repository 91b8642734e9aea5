package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.local.Ports;
import dev.tidemark.source.Primary;
import dev.tidemark.source.Source;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * After a failover, a primary on the earlier timeline answers. It is a former one, or a restore.
 */
class FormerPrimaryIT {
  private final PostgresServer first = PostgresServer.start();
  private final PostgresServer second = first.startStandby("standby");
  private final String bootstrap = Ports.freeAddress();
  @TempDir private Path directory;
  private Operator operator;

  @AfterEach
  void stop() {
    if (operator != null) {
      operator.close();
    }
    first.close();
    second.close();
  }

  @Test
  void aFreshNodeThatCannotReachTheNewPrimaryWaitsForIt() throws IOException {
    up(1);
    first.stop();
    second.promote();
    second.execute("INSERT INTO ledger VALUES (1)");
    operator.ok("status", "--wait-live=120");
    operator.cluster().nodes().forEach(node -> node.kill());
    second.stop();
    first.resume();

    operator.run("up", "--nodes=1");
    Programs.await(
        "the node has made up its mind",
        () -> operator.run("status").out().matches("(?s).*(is a former primary|has stopped).*"));
    second.resume();
    operator.ok("status", "--wait-live=120");

    assertThat(hasTruncate()).isFalse();
    operator.ok("verify");
  }

  @Test
  void everyNodeLeavesAFormerPrimaryOnceAnyHasMetTheNewOne() throws IOException {
    up(3);
    partRelayAndCoordinator();
    second.promote();
    second.execute("INSERT INTO ledger VALUES (1)");

    Programs.await(
        "the new primary's row is out",
        () -> {
          // Another client goes on writing there, so the relay's connection never falls silent.
          first.execute("UPDATE ledger SET number = 0");
          return operator.tail("ledger").stream()
              .anyMatch(row -> row.at("/after/number").asInt(0) == 1);
        });
    operator.ok("status", "--wait-live=120");
    operator.ok("verify");
  }

  @Test
  void anEarlierTimelineIsARestoreOnlyIfTheHostOfTheLaterOneSaysSo() {
    Source source = Sources.open(Config.parse(toml()));
    Path backup = directory.resolve("backup");
    second.stop();
    Programs.copy(second.dataDirectory(), backup);
    second.resume();
    second.promote();
    first.stop();
    source.connect("node").close();
    second.stop();
    first.resume();
    assertThatThrownBy(() -> source.connect("node")).hasMessageContaining("former primary");

    Programs.copy(backup, second.dataDirectory());
    second.resume();
    source.connect("node").close();

    assertThat(source.latestPrimary()).map(Primary::timeline).contains(1);
  }

  /** A successor gives the relay to another node than its own. */
  private void partRelayAndCoordinator() {
    for (JsonNode node : operator.status().get("nodes")) {
      String roles = node.get("roles").toString();
      if (roles.contains("relay") && roles.contains("coordinator")) {
        ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly();
      }
    }
    operator.ok("status", "--wait-live=120");
  }

  private boolean hasTruncate() {
    return operator.tail("ledger").stream()
        .anyMatch(row -> row.get("op").asString().equals("truncate"));
  }

  private void up(int nodes) throws IOException {
    first.execute(
        "CREATE TABLE ledger (number int)",
        "ALTER TABLE ledger REPLICA IDENTITY FULL",
        "INSERT INTO ledger VALUES (0)");
    operator = new Operator(directory);
    operator.configure(toml());
    operator.ok("up", "--nodes=" + nodes);
    operator.ok("status", "--wait-live=120");
    String pos = first.query("SELECT pg_current_wal_flush_lsn()");
    Programs.await(
        "the standby has it all",
        () -> second.query("SELECT pg_last_wal_replay_lsn() >= '" + pos + "'").equals("t"));
  }

  private String toml() {
    return """
    name = "orders"
    shards = 2
    kafka = { bootstrap = "%s", embedded = true }
    source.url = "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/postgres"
    """
        .formatted(bootstrap, first.port(), second.port());
  }
}
