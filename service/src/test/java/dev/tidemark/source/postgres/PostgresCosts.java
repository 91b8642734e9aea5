package dev.tidemark.source.postgres;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.testing.PostgresServer;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the source alone, for docs/postgresql.md. The argument is {@code wal}, {@code tables},
 * {@code copy}, {@code tail} or {@code huge}, and {@code tls} may follow.
 */
public final class PostgresCosts implements LogListener {
  private static final String ROWS =
      "INSERT INTO t SELECT n, n %% 997, md5(n::text), now(), n * 0.01, 'in transit'"
          + " FROM generate_series(1, %d) n";

  private final PostgresServer server;
  private final Source source;
  private long count;
  private long longestLagMicros;

  private PostgresCosts(PostgresServer server) {
    this.server = server;
    Path spills = Path.of(System.getProperty("java.io.tmpdir"));
    source =
        new PostgresSource(
            Fixtures.sourceOptions(
                server.url(), "costs", _ -> true, ColumnLists.NONE, Set.of(), spills, 16));
  }

  public static void main(String[] arguments) throws Exception {
    try (PostgresServer server =
        PostgresServer.start(
            "full_page_writes = off",
            "autovacuum = off",
            "max_wal_size = 4GB",
            "max_locks_per_transaction = 2048",
            "track_functions = pl")) {
      if (List.of(arguments).contains("tls")) {
        TestCertificate.install(server, "hostssl all all 127.0.0.1/32 trust");
      }
      PostgresCosts costs = new PostgresCosts(server);
      switch (arguments[0]) {
        case "wal" -> costs.wal();
        case "tables" -> costs.tables();
        case "partitions" ->
            PartitionCosts.measure(server, costs.source, Integer.parseInt(arguments[1]));
        case "copy" -> costs.copy();
        case "tail" -> costs.tail();
        case "huge" -> costs.huge();
        default -> throw new IllegalArgumentException(arguments[0]);
      }
    }
  }

  private void wal() {
    for (String identity : List.of("DEFAULT", "FULL")) {
      for (int width : List.of(100, 1000, 20_000)) {
        server.execute(
            "CREATE TABLE t (id int PRIMARY KEY, n int, filler text) WITH (fillfactor = 45)",
            "ALTER TABLE t REPLICA IDENTITY " + identity + ", ALTER filler SET STORAGE EXTERNAL");
        for (String write :
            List.of(
                "INSERT INTO t SELECT n, 0, repeat('x', "
                    + width
                    + ") FROM generate_series(1, 2000) n",
                "UPDATE t SET n = 1",
                "DELETE FROM t")) {
          long bytes = walBytes(() -> server.execute(write)) / 2000;
          System.out.printf("%s, %d bytes a row, %.6s: %d%n", identity, width, write, bytes);
        }
        server.execute("DROP TABLE t");
      }
      server.pgbench("--initialize");
      for (String table : List.of("accounts", "branches", "tellers", "history")) {
        server.execute("ALTER TABLE pgbench_" + table + " REPLICA IDENTITY " + identity);
      }
      long bytes = walBytes(() -> server.pgbench("--transactions=5000", "--random-seed=1"));
      System.out.printf("%s, pgbench: %d%n", identity, bytes / 5000);
    }
  }

  private void tables() {
    server.execute(
        """
        DO $$ BEGIN FOR n IN 1..4000 LOOP
          EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY, a int, b date, c numeric, d bool);
            ALTER TABLE t%1$s REPLICA IDENTITY FULL', n);
          COMMIT;
        END LOOP; END $$
        """);
    String alter =
        "DO $$ BEGIN FOR n IN 1..500 LOOP ALTER TABLE t1 ALTER a SET DEFAULT 1; COMMIT; END LOOP; END $$";
    time("500 ALTER TABLE with no trigger", () -> server.execute(alter));
    try (Session session = source.connect("costs")) {
      session.setUp();
      List<TableName> tables = session.list().stream().map(Session.Listing::name).toList();
      time("list 4,000 tables", session::list);
      time("capture them", () -> session.capture(tables));
      time("capture them again", () -> session.capture(tables));
      List<Long> some = session.list().stream().map(Session.Listing::relation).limit(500).toList();
      time("20 times 500 fingerprints", () -> repeat(20, () -> session.fingerprints(some)));
      time("500 ALTER TABLE", () -> server.execute(alter));
      Shape shape = ((Description.Usable) session.capture(tables).getFirst()).shape();
      time("500 snapshots", () -> repeat(500, () -> session.snapshot(shape).close()));
      time("500 marks", () -> repeat(500, () -> session.mark(List.of(new byte[100]))));
    }
  }

  private void copy() {
    try (Session session = source.connect("costs")) {
      Shape shape = capture(session);
      server.execute(ROWS.formatted(2_000_000));
      for (int run = 0; run < 3; run++) {
        try (Snapshot snapshot = session.snapshot(shape)) {
          time("read 2,000,000 rows", () -> snapshot.read(List.of(), Range.ALL, _ -> count++));
        }
      }
    }
  }

  private void tail() {
    try (Session session = source.connect("costs")) {
      capture(session);
      source.tail("costs").close();
      server.execute(
          "DO $$ BEGIN FOR i IN 1..100000 LOOP "
              + ROWS.formatted(10)
              + "; COMMIT; END LOOP; END $$");
      for (int run = 0; run < 3; run++) {
        try (LogTail tail = source.tail("costs")) {
          time("follow 1,000,000 inserts in 100,000 commits", () -> follow(tail, 1_000_000));
        }
      }
    }
  }

  private void huge() {
    try (Session session = source.connect("costs");
        LogTail tail = source.tail("costs")) {
      capture(session);
      int rows = 3_000_000;
      CompletableFuture<Void> insert =
          CompletableFuture.runAsync(() -> server.execute(ROWS.formatted(rows)));
      CompletableFuture<Void> following = CompletableFuture.runAsync(() -> follow(tail, rows));
      time("commit 3,000,000 rows", () -> markUntil(session, insert));
      time("receive the rest", () -> markUntil(session, following));
      System.out.printf("the longest lag of any commit: %d ms%n", longestLagMicros / 1000);
    }
  }

  private static void markUntil(Session session, CompletableFuture<Void> done) {
    while (!done.isDone()) {
      session.mark(List.of(new byte[1]));
      LockSupport.parkNanos(20_000_000);
    }
    done.join();
  }

  private Shape capture(Session session) {
    server.execute(
        "CREATE TABLE t (id bigint, depot int, code text, at timestamptz, fee numeric, state text)",
        "ALTER TABLE t REPLICA IDENTITY FULL");
    session.setUp();
    List<TableName> tables = List.of(new TableName("public", "t"));
    return ((Description.Usable) session.capture(tables).getFirst()).shape();
  }

  private void follow(LogTail tail, long changes) {
    for (count = 0; count < changes; ) {
      tail.poll(this, 50);
    }
  }

  private long walBytes(Runnable work) {
    String start = server.query("SELECT pg_current_wal_insert_lsn()");
    work.run();
    return Long.parseLong(server.query("SELECT pg_current_wal_insert_lsn() - '" + start + "'"));
  }

  private static void repeat(int times, Runnable work) {
    for (int run = 0; run < times; run++) {
      work.run();
    }
  }

  private static void time(String what, Runnable work) {
    long startNanos = System.nanoTime();
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
    System.out.printf(
        "%s: %d ms, %d ms of this thread's CPU%n",
        what, (System.nanoTime() - startNanos) / 1_000_000, cpuNanos / 1_000_000);
  }

  @Override
  public void begin(long pos, long txid, long commitMicros) {
    longestLagMicros = Math.max(longestLagMicros, System.currentTimeMillis() * 1000 - commitMicros);
  }

  @Override
  public void change(long relation, int layout, Slice before, Slice after) {
    count++;
  }

  @Override
  public void truncate(long relation) {}

  @Override
  public void altered(long relation, Description now, boolean imagesChanged) {}

  @Override
  public void mark(Slice mark) {}

  @Override
  public void commit() {}
}
