package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.RigBuilder;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Settings and rows that the manual allows, and that ask much of one small node. */
class ResourcesIT {
  private static final String GROWING_ROW = "SELECT repeat(chr(1), 15 << 20) AS note";

  @Test
  void aNodeRefusesMoreShardsThanItsHeapHoldsAndFixesNothing() {
    try (Rig rig = Rig.on(Kind.STORE).nodes(1).heapMegabytes(256).set("shards", 256).build()) {
      TestNode node = rig.nodes().getFirst();
      node.start();
      assertThat(node.process().awaitExit(Programs.PATIENCE)).isEqualTo(2);
      assertThat(node.log()).contains("too small for 256 shards");
      node.close();

      rig.set("shards", 2);
      rig.startNodes();
      rig.watch().awaitCaughtUp();
      assertThat(rig.watch().shards()).hasSize(2);
    }
  }

  @Test
  @Tag("long")
  void aLoneNodeCopiesWithAllOf128ShardsAtOnce() {
    try (Rig rig = small().set("shards", 128).set("tables.\"public.*\".partitions", 128).build()) {
      for (int table = 0; table < 4; table++) {
        ((TestPostgres) rig.source())
            .server()
            .execute(
                "CREATE TABLE t%d AS SELECT n, md5(n::text) || md5(n || 'a') || md5(n || 'b') AS note FROM generate_series(1, 1000000) n"
                    .formatted(table),
                "ALTER TABLE t%d REPLICA IDENTITY FULL, ADD PRIMARY KEY (n)".formatted(table));
      }
      rig.startNodes();
      for (int wait = 0; wait < 60 && rig.run("status", "--wait-live=10").code() != 0; wait++) {
        assertThat(rig.nodes().getFirst().log()).doesNotContain("OutOfMemoryError");
      }
      assertThat(rig.run("status", "--wait-live=30").code()).isZero();
    }
  }

  /** In JSON, each control character takes six bytes, so these rows stay just within the limit. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "json | text | repeat(chr(1), 15 << 20)",
        "debezium | text | repeat(chr(1), 15 << 20)",
        "debezium | int[] | array_fill(7, ARRAY[15 << 20])",
        "debezium | bytea | repeat(chr(120), 15 << 20)::bytea"
      })
  void rowsWithinTheLimitEndNoNode(String format, String type, String value) {
    try (Rig rig =
        withRows(
            small().set("output.format", format), "SELECT 0 AS id, NULL::" + type + " AS note")) {
      // The launcher's collector, which has less room for large arrays than the rig's.
      String options = "-XX:+UseG1GC";
      rig.nodes().getFirst().setEnvironment(Map.of("JAVA_TOOL_OPTIONS", options));
      rig.startNodes();
      rig.assertExact();

      PostgresServer server = ((TestPostgres) rig.source()).server();
      for (int id = 1; id <= 3; id++) {
        server.execute("INSERT INTO t VALUES (%d, %s)".formatted(id, value));
        rig.watch().awaitCaughtUp();
      }
    }
  }

  /** Its records compress well, so little of the sender's room holds many. */
  @Test
  void aBulkWriteToAParkedTableFitsASmallHeap() {
    try (Rig rig = withRows(small().heapMegabytes(128), "SELECT 0 AS id")) {
      rig.startNodes();
      rig.assertExact();
      TopicAccess topics = new TopicAccess(rig);
      PostgresServer server = ((TestPostgres) rig.source()).server();
      topics.refuseWrites("rig.public.t", true);
      server.execute("INSERT INTO t VALUES (1)");
      rig.watch().await("it is parked", () -> rig.run("status").out().contains("records are kept"));

      server.execute("INSERT INTO t SELECT generate_series(1, 300000)");
      // This waits until the merger has caught up.
      rig.run("resume", "--timeout=300").succeeded();

      topics.refuseWrites("rig.public.t", false);
      rig.watch().await("it is live", () -> rig.run("status", "--wait-live=10").code() == 0);
      rig.run("verify").succeeded();
      assertThat(rig.nodes().getFirst().log()).contains("has taken the parked records");
    }
  }

  /** Its record has over 200 MiB. */
  @Test
  void aRecordThatHasGrownPastTheHeapIsParkedAndDelivered() {
    try (Rig rig =
        withRows(small().set("output.format", "debezium"), "SELECT NULL::numeric[] AS list")) {
      rig.startNodes();
      rig.assertExact();
      TopicAccess topics = new TopicAccess(rig);
      topics.refuseWrites("rig.public.t", true);
      ((TestPostgres) rig.source())
          .server()
          .execute("INSERT INTO t VALUES (array_fill(7, ARRAY[9 << 20]))");
      rig.watch().await("it is parked", () -> rig.run("status").out().contains("records are kept"));
      rig.killNodes();
      topics.refuseWrites("rig.public.t", false);
      rig.startNodes();
      rig.watch().await("it is live", () -> rig.run("status", "--wait-live=10").code() == 0);
      assertThat(rig.nodes().getFirst().log()).contains("has taken the parked records");
    }
  }

  @Test
  void theRepairOfARecordThatHasGrownWaitsForALargerHeap() {
    try (Rig rig = withRows(small(), GROWING_ROW)) {
      TestNode node = rig.nodes().getFirst();
      rig.startNodes();
      rig.assertExact();
      assertThat(rig.run("resnapshot", "public.t").code()).isZero();
      rig.watch()
          .await(
              "status names the cure",
              () -> rig.run("status").out().contains("it needs a heap of"));
      rig.killNodes();
      node.setEnvironment(Map.of("_JAVA_OPTIONS", "-Xmx512m"));
      rig.startNodes();
      rig.assertExact();
    }
  }

  @Test
  @KnownIssue("a repair opens each record whole, and only up to a quarter of the heap")
  void theRepairOfARecordThatHasGrownNeedsNoLargerHeap() {
    try (Rig rig = withRows(small(), GROWING_ROW)) {
      rig.startNodes();
      rig.assertExact();
      assertThat(rig.run("resnapshot", "public.t").code()).isZero();
      rig.watch()
          .await(
              "it is live again",
              () -> {
                CommandResult status = rig.run("status", "--wait-live=3");
                assertThat(status.out()).doesNotContain("it needs a heap of");
                return status.code() == 0;
              });
    }
  }

  @Test
  void identicalRowsOfATableThatIsCopiedByPageComeInManyChunks() {
    assertIdenticalRowsComeAtManyPositions(
        server -> assumeThat(server.majorVersion()).isGreaterThanOrEqualTo(15));
  }

  /** A shard emits all that it has for one position before it turns to the next change. */
  @Test
  void identicalRowsAreCopiedInChunksLikeOthers() {
    assertIdenticalRowsComeAtManyPositions(PostgresServer::hidePages);
  }

  private static void assertIdenticalRowsComeAtManyPositions(Consumer<PostgresServer> prepare) {
    RigBuilder plan = small().set("output.format", "debezium").set("copy.chunk_mb", 0.03);
    try (Rig rig = withRows(plan, "SELECT 7 AS n FROM generate_series(1, 30000)")) {
      prepare.accept(((TestPostgres) rig.source()).server());
      rig.startNodes();
      rig.assertExact();

      Set<Long> positions = new HashSet<>();
      new TopicAccess(rig)
          .forEach(
              Rig.NAME + ".public.t",
              record -> positions.add(record.findValue("source").get("lsn").asLong()));
      assertThat(positions).hasSizeGreaterThan(1);
    }
  }

  private static RigBuilder small() {
    return Rig.on(Kind.POSTGRES).nodes(1).heapMegabytes(256);
  }

  private static Rig withRows(RigBuilder plan, String query) {
    Rig rig = plan.build();
    PostgresServer server = ((TestPostgres) rig.source()).server();
    rig.checker()
        .rebase(() ->
            server.execute(
                "CREATE TABLE t AS " + query + "; ALTER TABLE t REPLICA IDENTITY FULL; ANALYZE t"));
    return rig;
  }
}
