package dev.tidemark.endtoend;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.Verdict;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class LargeRowsIT {
  @ParameterizedTest
  @CsvSource({"512, 32", "256, 20"})
  void anUpdateOfALargeRowIsAnEvent(int heapMegabytes, int rowMegabytes) {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).heapMegabytes(heapMegabytes).build()) {
      copyAndUpdate(rig, rowMegabytes);

      assertThat(rig.assertExact().recopies()).isZero();
    }
  }

  @Test
  void anUpdateThatIsTooLargeForTheHeapWaitsForALargerOne() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).heapMegabytes(256).build()) {
      copyAndUpdate(rig, 32);
      awaitALargerHeap(rig);

      assertThat(rig.assertExact().recopies()).isZero();
    }
  }

  @Test
  void anUpdateThatALargeRelayHasPassedLeavesASmallMerger() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(2)
            .heapMegabytes(256)
            .set("shards", 2)
            .set("output.format", "arrow")
            .build()) {
      TestNode large = rig.nodes().getFirst();
      TestNode small = rig.nodes().getLast();
      large.setEnvironment(Map.of("_JAVA_OPTIONS", "-Xmx768m"));
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() ->
              server.execute(
                  forEachTable(
                      "CREATE TABLE t# (note text); ALTER TABLE t# REPLICA IDENTITY FULL;")));
      large.start();
      rig.assertExact();
      small.start();
      rig.watch().awaitJoined();
      String id = rig.watch().idOf(small);
      List<String> merged = new ArrayList<>();
      rig.watch()
          .await(
              "the small node merges a table",
              () -> {
                for (JsonNode table :
                    JsonMapper.shared()
                        .readTree(rig.run("status", "--json").out())
                        .path("tables")) {
                  if (table.path("node").asString("").equals(id)) {
                    merged.add(table.path("name").asString());
                  }
                }
                return !merged.isEmpty();
              });

      server.execute(
          "INSERT INTO %s SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1040000) n"
              .formatted(merged.getFirst()));
      rig.assertExact();
      server.execute("UPDATE %s SET note = reverse(note)".formatted(merged.getFirst()));
      assertThat(rig.assertExact().recopies()).isZero();
      assertThat(small.running()).isTrue();
      assertThat(small.log()).contains("a sixth of this node's heap");
    }
  }

  /**
   * Such rows take far longer to merge than to relay, so the merger always has the next one at
   * hand.
   */
  @Test
  void parkedRecordsAreDeliveredThoughLargeRowsKeepComing() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).heapMegabytes(256).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute("CREATE TABLE t (note text); ALTER TABLE t REPLICA IDENTITY FULL");
      rig.startNodes();
      assertThat(rig.run("status", "--wait-live=60").code()).isZero();
      TopicAccess topics = new TopicAccess(rig);
      TestNode node = rig.nodes().getFirst();
      topics.refuseWrites("rig.public.t", true);
      AtomicBoolean over = new AtomicBoolean();
      Runnable write =
          () -> {
            while (!over.get()) {
              server.execute("INSERT INTO t VALUES (repeat(chr(1), 4 << 20))");
            }
          };
      var writers =
          Stream.generate(() -> CompletableFuture.runAsync(write, Thread::startVirtualThread))
              .limit(2)
              .toList();
      try {
        rig.watch()
            .await("they are parked", () -> rig.run("status").out().contains("records are kept"));
        rig.watch().await("the merger is behind", () -> rig.watch().lagMillis() > 5000);
        topics.refuseWrites("rig.public.t", false);
        rig.watch()
            .await("they are delivered", () -> node.log().contains("has taken the parked records"));
      } finally {
        over.set(true);
        writers.forEach(CompletableFuture::join);
      }
    }
  }

  /** A new relay sends each change to all of a table's shards. */
  @Test
  void aRestartedNodeCatchesUpWithLargeUpdatesInManyLanes() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .heapMegabytes(512)
            .set("shards", 8)
            .set("tables.\"public.t\".partitions", 8)
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() ->
              server.execute(
                  "CREATE TABLE t (id int PRIMARY KEY, seen int, note text); ALTER TABLE t REPLICA IDENTITY FULL",
                  "INSERT INTO t SELECT n, 0, repeat('x', 31 << 20) FROM generate_series(1, 3) n"));
      rig.startNodes();
      rig.assertExact();
      rig.nodes().getFirst().stop();
      server.execute("INSERT INTO t SELECT generate_series(4, 100); UPDATE t SET seen = 1");
      rig.startNodes();
      rig.assertExact();
    }
  }

  private static void copyAndUpdate(Rig rig, int rowMegabytes) {
    PostgresServer server = ((TestPostgres) rig.source()).server();
    rig.checker()
        .rebase(() ->
            server.execute(
                """
                CREATE TABLE t (id int, note text); ALTER TABLE t REPLICA IDENTITY FULL;
                ALTER TABLE t ALTER note SET STORAGE EXTERNAL;
                INSERT INTO t SELECT 1, string_agg(md5(n::text), '') FROM generate_series(2, %d) n
                """
                    .formatted(rowMegabytes << 15)));
    rig.startNodes();
    rig.assertExact();
    server.execute("UPDATE t SET id = 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "debezium", "arrow"})
  void aRowOverTheLimitHasBlobsThatVerifyLooksFor(String format) throws Exception {
    try (Rig rig =
        Rig.on(Kind.POSTGRES).nodes(1).heapMegabytes(256).set("output.format", format).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      String values =
          "repeat('x', 17000000)::bytea, repeat('y', 2000000), array_fill(7, '{600000}')";
      rig.checker()
          .rebase(() ->
              server.execute(
                  "CREATE TABLE t (id int PRIMARY KEY, bytes bytea, note text, list int[]); ALTER TABLE t REPLICA IDENTITY FULL;"
                      + "INSERT INTO t VALUES (1, %s)".formatted(values)));
      rig.startNodes();
      rig.assertExact();

      server.execute(
          "INSERT INTO t VALUES (2, %s); UPDATE t SET note = note || id; UPDATE t SET bytes = NULL WHERE id = 1"
              .formatted(values));

      assertThat(rig.assertExact().recopies()).isZero();
      assertThat(rig.run("verify").code()).isZero();
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", rig.bootstrap()))) {
        admin.deleteTopics(List.of(Rig.NAME + "._blobs")).all().get();
      }
      assertThat(rig.run("verify").out()).contains("public.t differs", "the topic of blobs lacks");
      assertThat(rig.run("resnapshot", "public.t").code()).isZero();
      assertThat(rig.run("verify").code()).isZero();
    }
  }

  /** With two lanes, the checker takes a delete and an insert for an update. */
  @ParameterizedTest
  @ValueSource(strings = {"json", "debezium"})
  void rowsThatGrowAsJsonAreEventsToo(String format) {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .heapMegabytes(512)
            .set("output.format", format)
            .set("tables.\"public.t\".partitions", 2)
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() ->
              server.execute(
                  "CREATE TABLE t (id int PRIMARY KEY, note text); ALTER TABLE t REPLICA IDENTITY FULL",
                  "INSERT INTO t VALUES (1, repeat(chr(1), 16 << 20))"));
      rig.startNodes();
      rig.assertExact();
      server.execute(
          "INSERT INTO t VALUES (2, repeat(chr(1), 15 << 20))", "UPDATE t SET note = note || id");

      Verdict verdict = rig.assertExact();
      assertThat(List.of(verdict.recopies(), verdict.gaps())).containsOnly(0);
    }
  }

  @Test
  void theLargestUpdateIsParkedAndDeliveredOnTheSameHeap() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).heapMegabytes(512).build()) {
      TopicAccess topics = new TopicAccess(rig);
      copyAndUpdate(rig, 32);
      rig.assertExact();
      topics.refuseWrites("rig.public.t", true);
      ((TestPostgres) rig.source()).server().execute("UPDATE t SET id = 3", "UPDATE t SET id = 4");
      rig.watch().await("it is parked", () -> rig.run("status").out().contains("records are kept"));
      topics.refuseWrites("rig.public.t", false);

      rig.watch().await("it is exact", () -> rig.run("verify").code() == 0);
      List<String> ops = new ArrayList<>();
      topics.forEachRecord("rig.public.t", record -> ops.add(record.value().split("\"", 9)[7]));
      assertThat(ops).containsExactly("read", "update", "update", "update");
    }
  }

  @Test
  void theLargestUpdatesOfSeveralShardsAtOnceAreParkedAndDeliveredOnTheSameHeap() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).heapMegabytes(256).set("shards", 8).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          forEachTable(
              "CREATE TABLE t# (id int, note text); ALTER TABLE t# REPLICA IDENTITY FULL, ALTER note SET STORAGE EXTERNAL;"));
      rig.startNodes();
      assertThat(rig.run("status", "--wait-live=60").code()).isZero();
      TopicAccess topics = new TopicAccess(rig);
      List<String> names = List.of(forEachTable("rig.public.t# ").strip().split(" ", -1));
      names.forEach(name -> topics.refuseWrites(name, true));
      server.execute(
          forEachTable("INSERT INTO t# VALUES (1, repeat('x', 20 << 20));"),
          forEachTable("UPDATE t# SET id = 2;"));
      rig.watch()
          .await(
              "all are parked",
              () ->
                  rig.run("status", "--json").out().split("records are kept", -1).length
                      > names.size());
      names.forEach(name -> topics.refuseWrites(name, false));

      rig.watch().await("all are live", () -> rig.run("status", "--wait-live=10").code() == 0);
      for (String name : names) {
        List<String> ops = new ArrayList<>();
        topics.forEachRecord(name, record -> ops.add(record.value().split("\"", 9)[7]));
        assertThat(ops).containsExactly("insert", "update");
      }
    }
  }

  @Test
  void purgeDeletesTheBlobsOfAColumnThatIsExcludedLaterAndNoOthers() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build()) {
      rig.set("output.events", true);
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          "CREATE TABLE t (id int, secret text, note text); ALTER TABLE t REPLICA IDENTITY FULL;"
              + "INSERT INTO t VALUES (1, repeat('s', 2000000), repeat('n', 34000000))");
      rig.startNodes();
      assertThat(rig.run("status", "--wait-live=60").code()).isZero();
      rig.set("tables.\"public.t\".exclude_columns", List.of("secret"));
      rig.restartNodesInTurn();
      rig.watch()
          .await("it can be purged", () -> rig.run("purge").out().contains("._blobs partition 0"));
      assertThat(rig.run("status", "--wait-live=60").code()).isZero();

      server.execute(
          "INSERT INTO t VALUES (2, '', repeat('e', 34000000))", "DELETE FROM t WHERE id = 2");
      assertThat(rig.run("status", "--wait-live=60").code()).isZero();

      rig.run("purge", "--yes").succeeded();

      assertThat(rig.run("verify").code()).isZero();
      try (Pipeline pipeline = Pipeline.open(rig.config())) {
        Blob secret =
            new Blob(
                server.query("SELECT encode(sha256(convert_to(secret, 'UTF8')), 'hex') FROM t"),
                2_000_000);
        Blob ofAnEvent =
            new Blob(
                server.query("SELECT encode(sha256(repeat('e', 34000000)::bytea), 'hex')"),
                34_000_000);
        assertThat(pipeline.blobs().missing(Set.of(secret, ofAnEvent))).containsExactly(secret);
      }
    }
  }

  /**
   * Every shard and every reader gets large rows at the same moment, and so does one transaction.
   */
  @ParameterizedTest
  @CsvSource({"json, 256, 20"})
  void manyLargeRowsAtOnceFitASmallHeap(String format, int heapMegabytes, int rowMegabytes) {
    manyLargeRows(format, heapMegabytes, rowMegabytes);
  }

  @Tag("long")
  @ParameterizedTest
  @CsvSource({
    "json, 256, 3",
    "arrow, 256, 20",
    "debezium, 256, 20",
    "json, 256, 32",
    "json, 512, 32",
    "arrow, 512, 32",
    "debezium, 512, 32"
  })
  void manyRowsUpToTheLimitFitASmallHeapInEveryFormat(
      String format, int heapMegabytes, int rowMegabytes) {
    manyLargeRows(format, heapMegabytes, rowMegabytes);
  }

  private static void awaitALargerHeap(Rig rig) {
    rig.watch()
        .await("status names the cure", () -> rig.run("status").out().contains("a heap of 512 MB"));
    rig.killNodes();
    rig.nodes().getFirst().setEnvironment(Map.of("_JAVA_OPTIONS", "-Xmx512m"));
    rig.startNodes();
  }

  private static void manyLargeRows(String format, int heapMegabytes, int rowMegabytes) {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .heapMegabytes(heapMegabytes)
            .set("shards", 8)
            .set("output.format", format)
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() -> {
            server.execute(
                "CREATE TEMP TABLE seed AS SELECT string_agg(md5(n::text), '') AS note FROM generate_series(2, %d) n"
                        .formatted(rowMegabytes << 15)
                    + forEachTable(
                        """
                        ; CREATE TABLE t# (id int, note text); ALTER TABLE t# REPLICA IDENTITY FULL;
                        ALTER TABLE t# ALTER note SET STORAGE EXTERNAL;
                        INSERT INTO t# SELECT n, note FROM seed, generate_series(1, 2) n
                        """));
          });
      rig.startNodes();
      rig.assertExact();
      server.execute(forEachTable("UPDATE t# SET id = 3 WHERE id = 1;"));
      if (2 * rowMegabytes > heapMegabytes / 6) {
        awaitALargerHeap(rig);
      }
      assertThat(rig.assertExact().recopies()).isZero();
    }
  }

  private static String forEachTable(String sql) {
    return IntStream.range(0, 8).mapToObj(index -> sql.replace("#", "" + index)).collect(joining());
  }
}
