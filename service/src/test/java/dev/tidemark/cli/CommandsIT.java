package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.Ports;
import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A pipeline's life as its operator sees it. Each step starts where the last one ended. */
class CommandsIT {
  private static final String CONFIG =
      """
      name = "orders"
      shards = 2
      source.url = "%s"
      kafka.bootstrap = "%s"
      kafka.embedded = true
      output.topics = "shared"
      """;

  @TempDir Path directory;
  private final String bootstrap = Ports.freeAddress();
  private PostgresServer postgres;
  private Operator operator;

  @Test
  void fromCheckToDestroy() throws IOException {
    try (PostgresServer server = PostgresServer.start();
        Operator commands = new Operator(directory)) {
      postgres = server;
      operator = commands;
      anUnreachableSourceStartsNothing();
      checkNamesTheFix();
      upCopies();
      pauseHoldsBackOnlyCopying();
      resnapshotEmitsNoDifference();
      upRestartsWhatIsMissing();
      oldProgressIsNotLive();
      destroyLeavesNothing();
    }
  }

  private void anUnreachableSourceStartsNothing() throws IOException {
    String nowhere = Ports.freeAddress();
    operator.configure(CONFIG.formatted("postgresql://nobody@" + nowhere + "/db", bootstrap));
    assertThat(operator.fails(1, "up")).contains(nowhere);
    assertThat(operator.cluster().broker()).isEmpty();
  }

  private void checkNamesTheFix() throws IOException {
    postgres.execute("CREATE TABLE scans (depot int)", "INSERT INTO scans VALUES (7), (7), (7)");
    String config = CONFIG.formatted(postgres.url(), bootstrap);
    operator.configure(config + "[tables.'public.scan']\n");
    assertThat(operator.run("check").code()).isEqualTo(1);
    assertThat(operator.run("check").out())
        .contains("REPLICA IDENTITY FULL", "did you mean public.scans?");
    assertThat(operator.ok("check", "--sql")).contains("REPLICA IDENTITY FULL");

    postgres.execute("ALTER TABLE scans REPLICA IDENTITY FULL");
    operator.configure(config);
    assertThat(operator.ok("check")).contains("up will start it");
    assertThat(count("pg_replication_slots")).isZero();
  }

  private void upCopies() {
    operator.ok("up", "--nodes=2", "--heap-mb=256");
    assertThat(operator.ok("status", "--wait-live=120")).contains("1 table (1 live), 2 nodes");
    JsonNode status = operator.status();
    assertThat(status.get("nodes").findValues("pid").stream().map(JsonNode::asLong))
        .containsExactlyInAnyOrderElementsOf(pids());
    assertThat(status.get("nodes").findValues("id")).contains(status.at("/tables/0/node"));
    assertThat(status.at("/tables/0/topic").asString()).isEqualTo("orders.tables");
    assertThat(operator.tail("scans").getFirst().get("count").asInt()).isEqualTo(3);
    assertThat(operator.fails(2, "tail", "public.scnas")).contains("did you mean public.scans?");
    operator.ok("check");
  }

  private void pauseHoldsBackOnlyCopying() {
    operator.ok("pause");
    postgres.execute(
        "BEGIN; CREATE TABLE late (id int); ALTER TABLE late REPLICA IDENTITY FULL;"
            + " INSERT INTO late VALUES (1); COMMIT",
        "INSERT INTO scans VALUES (8)");
    assertThat(operator.fails(1, "status", "--wait-live=3")).contains("public.late is not live");
    assertThat(operator.tail("scans", "-n1"))
        .singleElement()
        .satisfies(record -> assertThat(record.at("/after/depot").asInt()).isEqualTo(8));
    assertThat(operator.fails(1, "resume", "scans")).contains("all copying is paused");

    operator.ok("resume");
    operator.ok("status", "--wait-live=120");
    assertThat(operator.tail("late")).hasSize(1);
  }

  private void resnapshotEmitsNoDifference() {
    operator.fails(2, "resnapshot");
    operator.ok("pause", "scans");
    operator.ok("resnapshot", "scans");
    assertThat(operator.status().at("/tables/1/state").asString()).isIn("pending", "repairing");
    operator.ok("resume", "scans");
    operator.ok("status", "--wait-live=120");
    assertThat(operator.tail("scans")).hasSize(2);
  }

  private void upRestartsWhatIsMissing() {
    List<Long> before = pids();
    operator.cluster().nodes().getFirst().kill();
    operator.cluster().broker().orElseThrow().kill();
    assertThat(operator.ok("up", "--heap-mb=256")).contains("Started 1 node; 2 running");
    assertThat(pids()).contains(before.getLast()).doesNotContain(before.getFirst());

    postgres.execute("INSERT INTO scans VALUES (9)");
    operator.ok("status", "--wait-live=120");
    assertThat(operator.tail("scans")).hasSize(3);
    assertThat(operator.fails(1, "destroy", "--yes")).contains("nodes are running");
  }

  private void oldProgressIsNotLive() {
    assertThat(operator.ok("down", "--keep-broker")).contains("Stopped 2 processes");
    assertThat(operator.fails(1, "status", "--wait-live=0")).contains("no node is running");
    assertThat(operator.fails(1, "verify")).contains("no node is running; start one");
  }

  private void destroyLeavesNothing() {
    assertThat(operator.ok("destroy")).contains("orders.tables", "Nothing was changed");
    assertThat(count("pg_replication_slots")).isOne();
    operator.ok("destroy", "--yes");
    assertThat(operator.ok("destroy")).contains("In Kafka: nothing", "In the source: nothing");
    assertThat(count("pg_replication_slots") + count("pg_publication")).isZero();
    assertThat(operator.ok("down")).contains("Stopped 1 process.");
    assertThat(operator.cluster().broker()).isEmpty();
  }

  private List<Long> pids() {
    return operator.cluster().nodes().stream().map(JavaProcess::pid).toList();
  }

  private int count(String view) {
    return Integer.parseInt(postgres.query("SELECT count(*) FROM " + view));
  }
}
