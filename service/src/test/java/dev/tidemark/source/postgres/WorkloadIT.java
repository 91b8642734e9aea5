package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real nodes beside an application, judged at every position by the checker. */
class WorkloadIT {
  private static final String OURS =
      " FROM pg_stat_activity WHERE application_name LIKE 'tidemark%'";
  private static final String READING =
      """
      SELECT 1 FROM pg_locks JOIN pg_stat_activity USING (pid)
      WHERE relation = 't'::regclass AND mode = 'AccessShareLock' AND application_name LIKE '%s'
      """;

  @Test
  void pgbenchIsExactAtEveryPosition() {
    assumeTrue(PostgresServer.hasPgbench(), "pgbench is not installed");
    try (Rig rig = Rig.on(Kind.POSTGRES).set("copy.chunk_mb", 0.5).build()) {
      PostgresServer server = server(rig);
      rig.checker()
          .rebase(() -> {
            server.pgbench("--initialize", "--scale=2");
            server.execute(new PostgresSource(rig.config().sourceOptions()).admin().setUpScript());
          });
      CompletableFuture<String> load =
          CompletableFuture.supplyAsync(
              () -> server.pgbench("--client=4", "--rate=1500", "--time=20"),
              task -> Thread.ofPlatform().daemon().start(task));
      rig.startNodes();
      rig.assertExact();
      // A run begins by truncating the keyless history table.
      System.out.println(load.join() + server.pgbench("--transactions=500"));
      assertThat(rig.assertExact().sourceChanges()).isGreaterThan(2000);
    }
  }

  @Test
  void noWriterWaitsBehindAMigrationThatWaitsOnAFrozenReader() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(2).set("source.max_read_mb_s", 8).build()) {
      PostgresServer server = server(rig);
      create(rig, "AS SELECT n AS id, repeat('x', 500) FROM generate_series(1, 60000) n");
      rig.startNodes();
      try (Writer writer = new Writer(server, step -> "INSERT INTO t VALUES (" + step + ")")) {
        rig.watch()
            .await(
                "every node is frozen, one inside a read",
                () -> freezeInARead(rig, READING.formatted("tidemark%")));
        server.execute("SET lock_timeout = '30s'", "ALTER TABLE t ADD c int");
        writer.awaitMore(10);
        rig.nodes().forEach(TestNode::wake);
        System.out.println("The longest write took " + writer.longestWait());
        assertThat(writer.longestWait()).isLessThan(Duration.ofSeconds(1));
      }
      rig.assertExact();
    }
  }

  @Test
  void noWriterWaitsBehindAScanThatHasLostKafkaAndItsCoordinator() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(2)
            .set("source.max_read_mb_s", 8)
            .set("copy.chunk_mb", 1)
            .build()) {
      PostgresServer server = server(rig);
      create(rig, "AS SELECT n AS id, repeat('x', 500) FROM generate_series(1, 100000) n");
      // Only a table that is known to be large is scanned by several nodes.
      server.execute("ANALYZE t");
      rig.startNodes();
      TestNode coordinator = rig.watch().nodeWith("coordinator");
      TestNode reader = rig.nodes().get(1 - rig.nodes().indexOf(coordinator));
      String reading = READING.formatted(Names.of(Rig.NAME).application(rig.watch().idOf(reader)));
      rig.watch()
          .await(
              "both nodes are frozen, the other one inside a read",
              () -> {
                // The scan may have ended before the other node had a share in it.
                if (rig.watch().shards().stream()
                    .flatMap(shard -> shard.lanes().stream())
                    .anyMatch(lane -> lane.state() == TableState.LIVE)) {
                  rig.run("resnapshot", "t").succeeded();
                }
                return freezeInARead(rig, reading);
              });
      rig.brokers().forEach(broker -> Programs.signal(broker.process().pid(), "STOP"));
      coordinator.kill();
      server.execute("SELECT pg_sleep(1)");
      assertThat(server.query(reading)).as("the read is still open").isNotNull();

      try (Writer writer = new Writer(server, step -> "INSERT INTO t VALUES (" + step + ")")) {
        server.execute("SET lock_timeout = '5s'", "ALTER TABLE t ADD c int");
        writer.awaitMore(10);
        assertThat(writer.longestWait()).isLessThan(Duration.ofSeconds(1));
      }
      rig.brokers().forEach(broker -> Programs.signal(broker.process().pid(), "CONT"));
      reader.wake();
      rig.set("source.max_read_mb_s", 100);
      rig.startNodes();
      rig.assertExact();
    }
  }

  @Test
  void theClusterStaysWithinItsConnections() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .tables(dev.tidemark.load.Tidewater.tables(12, 150_000))
            .nodes(4)
            .set("source.max_connections", 8)
            .set("source.max_slowdown_percent", 0)
            .set("source.max_read_mb_s", 2)
            .set("copy.chunk_mb", 0.1)
            .build()) {
      PostgresServer server = server(rig);
      rig.startLoad(300);
      server.execute("CREATE SEQUENCE most MINVALUE 0 START 0");
      try (Writer _ =
          new Writer(
              server,
              _ ->
                  "SELECT setval('most', greatest(count(*), (SELECT last_value FROM most)))"
                      + OURS)) {
        rig.startNodes();
        rig.watch().await("reads have begun", () -> most(server) >= 6);
        rig.watch().nodeWith("coordinator").kill();
        rig.startNodes();
        rig.assertExact();
      }
      assertThat(most(server)).isBetween(6, 7);
    }
  }

  @Test
  @Tag("long")
  void aTextKeyInALanguageCollationIsCopiedInPartsThroughARestart() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("copy.chunk_mb", 0.01).build()) {
      create(
          rig,
          "(id text COLLATE "
              + Names.quote(TestDatabase.languageCollation(server(rig)))
              + " PRIMARY KEY, n int); INSERT INTO t SELECT"
              + " translate(md5(n::text), 'abc1', 'Äb -'), 0 FROM generate_series(1, 100000) n");
      try (Writer _ =
          new Writer(
              server(rig),
              step ->
                  "UPDATE t SET n = n + 1 WHERE id = translate(md5('%d'), 'abc1', 'Äb -')"
                      .formatted(step))) {
        rig.startNodes();
        rig.watch().await("a part is copied", () -> copiedRows(rig) > 0);
        rig.killNodes();
        assertThat(copiedRows(rig)).isLessThan(100_000);
        rig.startNodes();
        assertThat(rig.assertExact().recopies()).isZero();
      }
    }
  }

  @Test
  @Tag("long")
  void aCopyEndsThoughItsTableGrowsFasterThanItIsRead() {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(1)
            .set("source.max_read_mb_s", 0.5)
            .set("copy.chunk_mb", 0.02)
            .build()) {
      create(rig, "(id serial PRIMARY KEY, filler text)");
      String insert = "INSERT INTO t (filler) SELECT repeat('x', 1000) FROM generate_series(1, 2)";
      try (Writer writer = new Writer(server(rig), _ -> insert)) {
        writer.awaitMore(500);
        rig.startNodes();
        rig.assertExact();
      }
    }
  }

  @Test
  @Tag("long")
  @KnownIssue("a change of over a sixth of every heap waits for a larger node")
  void rowsAtTheLimitPassThroughOneNode() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).heapMegabytes(256).build()) {
      create(rig, "AS SELECT 1 AS id, repeat('x', 32000000) AS big");
      rig.startNodes();
      rig.assertExact();
      server(rig)
          .execute(
              "UPDATE t SET id = 2",
              "INSERT INTO t SELECT 3, string_agg(md5(n::text), '') FROM generate_series(1, 1000000) n",
              "DELETE FROM t WHERE id = 2");
      assertThat(rig.assertExact().rows()).isOne();
    }
  }

  @Test
  @Tag("long")
  void oneCommitMayBeLargerThanTheHeap() {
    commitAtOnce(400_000, 800);
  }

  @Test
  @Tag("long")
  void tenMillionRowsInOneCommit() {
    commitAtOnce(10_000_000, 30);
  }

  /** Freezes every node, so that none is left to end the read. */
  private static boolean freezeInARead(Rig rig, String reading) {
    if (server(rig).query(reading) == null) {
      return false;
    }
    rig.nodes().forEach(TestNode::freeze);
    boolean caught = server(rig).query(reading) != null;
    if (!caught) {
      rig.nodes().forEach(TestNode::wake);
    }
    return caught;
  }

  private static void commitAtOnce(int rows, int width) {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(2).heapMegabytes(256).build()) {
      create(rig, "(id int, filler text)");
      rig.startNodes();
      rig.assertExact();
      server(rig)
          .execute(
              "INSERT INTO t SELECT n, repeat('x', %d) FROM generate_series(1, %d) n"
                  .formatted(width, rows));
      long committedNanos = System.nanoTime();
      rig.watch().awaitCaughtUp();
      System.out.println(
          "After the commit, all shards took "
              + Duration.ofNanos(System.nanoTime() - committedNanos));
      assertThat(rig.assertExact().rows()).isEqualTo(rows);
    }
  }

  private static void create(Rig rig, String definition) {
    rig.checker()
        .rebase(() ->
            server(rig)
                .execute("CREATE TABLE t " + definition, "ALTER TABLE t REPLICA IDENTITY FULL"));
  }

  private static long copiedRows(Rig rig) {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .mapToLong(LaneProgress::copiedRows)
        .sum();
  }

  private static int most(PostgresServer server) {
    return Integer.parseInt(server.query("SELECT last_value FROM most"));
  }

  private static PostgresServer server(Rig rig) {
    return ((TestPostgres) rig.source()).server();
  }
}
