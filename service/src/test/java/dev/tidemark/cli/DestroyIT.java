package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.cluster.Membership;
import dev.tidemark.local.Ports;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DestroyIT {
  @Test
  void theRecordOfADatabaseIsNotDeletedWhileItsSlotRemains() throws IOException {
    try (Rig rig = running();
        Operator operator = new Operator(rig.directory())) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.nodes().getFirst().stop();
      server.execute("CREATE DATABASE other");
      operator.configure(
          "name = '%s'\nkafka.bootstrap = '%s'\nsource.url = '%s'"
              .formatted(Rig.NAME, rig.bootstrap(), server.url("other")));

      assertThat(operator.fails(1, "destroy", "--yes")).contains("source.url");
      assertThat(rig.run("destroy", "--yes").succeeded().out())
          .contains("rig._catalog", "replication slot");
    }
  }

  @Test
  void destroyDoesNotSucceedWhileTheSlotRemainsInADatabaseThatWasRenamedAside() throws IOException {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build();
        Operator operator = new Operator(rig.directory())) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          "CREATE DATABASE other",
          "SELECT pg_create_logical_replication_slot('tidemark_rig', 'pgoutput')");
      operator.configure(
          "name = '%s'\nkafka.bootstrap = '%s'\nsource.url = '%s'"
              .formatted(Rig.NAME, rig.bootstrap(), server.url("other")));

      assertThat(operator.fails(1, "destroy", "--yes"))
          .contains("belongs to the database postgres");
      assertThat(rig.run("destroy", "--yes").succeeded().out()).contains("replication slot");
    }
  }

  @Test
  void destroyIsRefusedUnderRunningNodesThoughTheirBrokerIsDown() {
    try (Rig rig = running()) {
      rig.brokers().getFirst().close();
      rig.set("kafka.embedded", true);
      CommandResult destroyed = rig.run("destroy", "--yes");

      assertThat(destroyed.out()).doesNotContain("Removed from the source");
      assertThat(destroyed.err()).contains("nodes are running");

      rig.nodes().getFirst().stop();
      assertThat(rig.run("destroy", "--yes").succeeded().out()).contains("replication slot");
    }
  }

  @Test
  void destroyIsRefusedUnderRunningNodesThoughTheCommandCannotReachTheirBroker()
      throws IOException {
    try (Rig rig = running();
        Operator operator = new Operator(rig.directory())) {
      operator.configure(
          "name = '%s'\nkafka.bootstrap = '%s'\nsource.url = '%s'"
              .formatted(
                  Rig.NAME,
                  Ports.freeAddress(),
                  ((TestPostgres) rig.source()).server().url("postgres")));
      var destroyed = operator.run("destroy", "--yes");

      assertThat(destroyed.out()).doesNotContain("Removed from the source");
      assertThat(destroyed.err()).contains("nodes are running");
    }
  }

  @Test
  void destroyIsRefusedUnderALocalNodeThatHasNoConnectionLeft(@TempDir Path directory)
      throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Operator operator = new Operator(directory)) {
      cutOffANode(operator, server);

      assertThat(operator.fails(1, "destroy", "--yes")).contains("nodes are running");
      operator.ok("down");
      assertThat(operator.ok("destroy", "--yes")).contains("replication slot");
    }
  }

  /** A command knows local nodes by their broker's address, so another address hides this one. */
  @Test
  @KnownIssue("destroy cannot see a node on another machine that has lost Kafka and the source")
  void destroyIsRefusedUnderANodeOnAnotherMachineThatHasNoConnectionLeft(
      @TempDir Path here, @TempDir Path there) throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Operator local = new Operator(here);
        Operator remote = new Operator(there)) {
      cutOffANode(remote, server);
      configure(local, server);

      assertThat(local.fails(1, "destroy", "--yes")).contains("nodes are running");
    }
  }

  private static void cutOffANode(Operator operator, PostgresServer server) throws Exception {
    configure(operator, server);
    operator.ok("up", "--nodes=1", "--heap-mb=512", "--jvm-option=-XX:TieredStopAtLevel=1");
    operator.ok("status", "--wait-live=60");
    operator.cluster().broker().orElseThrow().kill();
    Thread.sleep(2 * Membership.LEASE_MILLIS);
    server.execute(
        "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE application_name ~ '^tidemark_orders '");
  }

  private static void configure(Operator operator, PostgresServer server) throws IOException {
    operator.configure(
        "name = 'orders'\nsource.url = '%s'\nkafka.embedded = true\nkafka.bootstrap = '%s'"
            .formatted(server.url("postgres"), Ports.freeAddress()));
  }

  private static Rig running() {
    Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build();
    rig.startNodes();
    rig.watch().awaitCaughtUp();
    return rig;
  }
}
