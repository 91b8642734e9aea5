package dev.tidemark.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Sources;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.Ports;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestMirror;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** {@code tidemark mirror} and {@code verify --target}, on real processes and under writes. */
class MirrorIT {
  private static final List<Table> LOADED =
      List.of(
          new Table("orders", RowShape.ORDER, Layout.KEYED, 10_000, 1),
          new Table("legacy", RowShape.LEGACY, Layout.REPEATING_HEAP, 10_000, 1),
          new Table("pile", RowShape.SCAN, Layout.PILE, 10_000, 1));
  private static final String ODD = "\"a.\"\"b\".\"odd \"\"?; %s name\"";
  private static final String NO_TABLE = "42P01";

  /** Every transaction moves an amount between two partitions, so the total stays the same. */
  private static final String TOTAL = "SELECT sum(amount) FROM ledger";

  private static final AtomicBoolean RUNNING = new AtomicBoolean(true);
  private static Rig rig;
  private static PostgresServer server;
  private static CompletableFuture<Void> postings;

  @BeforeAll
  static void start() {
    rig =
        Rig.on(TestSource.Kind.POSTGRES)
            .nodes(1)
            .tables(LOADED)
            .set("copy.chunk_mb", 0.1)
            .set("tables.\"public.orders\".format", "arrow")
            .set("tables.\"public.legacy\".partitions", 2)
            .set("tables.\"public.ledger_0\".partitions", 3)
            .set("tables.\"public.ledger_1\".topic", "both")
            .set("tables.\"public.pile\".topic", "both")
            .build();
    server = ((TestPostgres) rig.source()).server();
    server.execute(
        """
        CREATE TABLE ledger (book int, amount numeric, memo text) PARTITION BY LIST (book);
        CREATE TABLE ledger_0 PARTITION OF ledger FOR VALUES IN (0);
        CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1);
        INSERT INTO ledger SELECT n % 2, 5, n % 2000 FROM generate_series(1, 6000) n;
        CREATE TYPE mood AS ENUM ('calm', 'rough');
        CREATE SCHEMA "a.""b";
        CREATE TABLE fixed (id int PRIMARY KEY, note text);
        INSERT INTO fixed VALUES (1, 'one'), (2, repeat('two', 5000))
        """,
        "CREATE TABLE "
            + ODD
            + """
             ("a ""?" numeric, sea mood, note json, gone int, size int, _tidemark_lane bytea DEFAULT '\\x00',
              tags text[] DEFAULT '{NULL,"NULL",""}', part xml DEFAULT 'no document', cash money DEFAULT 234.5,
              at timestamptz DEFAULT 'infinity', span interval DEFAULT '-1 day +2 hours',
              ratio float8 DEFAULT 0.1::float8 + 0.2, code char(4) DEFAULT 'a', bits bit(3) DEFAULT '101',
              host inet DEFAULT '10.0.0.1', days daterange DEFAULT '[2027-01-02,)', words text DEFAULT E'\\\\N\\t\\n\\b😀')
            """,
        "INSERT INTO "
            + ODD
            + " VALUES (1.0, 'calm', '{}', 1, 1), (1.00, 'calm', '{}', 1, 1), (NULL, NULL, NULL, NULL, NULL)");
    List.of("ledger_0", "ledger_1", "fixed", ODD)
        .forEach(table -> server.execute("ALTER TABLE " + table + " REPLICA IDENTITY FULL"));
    rig.startLoad(100);
    rig.startNodes();
    Random random = new Random(1);
    postings =
        repeat(
            RUNNING,
            () ->
                server.execute(
                    "INSERT INTO ledger (book, amount) VALUES (0, %1$d), (1, -%1$d);"
                            .formatted(random.nextInt(9))
                        + " UPDATE ledger SET book = 1 WHERE book = 0 AND ctid = (SELECT max(ctid) FROM ledger_0 WHERE amount = 5)"));
  }

  @AfterAll
  static void stop() {
    RUNNING.set(false);
    try {
      postings.join();
    } finally {
      rig.close();
    }
  }

  @Test
  void aLedgersTotalNeverDipsThroughKillsNewCopiesAndMigrations() {
    AtomicBoolean reading = new AtomicBoolean(true);
    AtomicInteger totals = new AtomicInteger();
    try (TestMirror mirror = new TestMirror(rig, "everything")) {
      server.execute(
          """
          ALTER DATABASE everything SET array_nulls = off; ALTER DATABASE everything SET xmloption = document;
          ALTER DATABASE everything SET IntervalStyle = sql_standard; ALTER DATABASE everything SET extra_float_digits = -3
          """);
      CompletableFuture<Void> reader =
          repeat(
              reading,
              () -> {
                String total = mirror.query(TOTAL);
                assertThat(total).isIn("30000", totals.get() == 0 ? NO_TABLE : "30000");
                totals.addAndGet(total.equals("30000") ? 1 : 0);
              });
      killInAFirstLoad(mirror);
      JavaProcess first = mirror.start();
      mirror.await(TOTAL, "30000");
      mirror.start().awaitOutput("Another mirror is writing", Programs.PATIENCE);

      rig.run("pause", "public.ledger_0").succeeded();
      rig.run("resnapshot", "public.ledger_1").succeeded();
      rig.run("resnapshot", "--fresh", "public.ledger_0").succeeded();
      mirror.kill(first);
      mirror.awaitCaughtUp();
      assertThat(
              mirror.query("SELECT state FROM tidemark_mirror.tables WHERE name = 'public.ledger'"))
          .isEqualTo("waiting");
      rig.run("resume", "public.ledger_0").succeeded();
      migrate();
      server.execute(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'tidemark mirror'");
      mirror.awaitCaughtUp();

      // Only the row with this very text may go.
      server.execute("DELETE FROM " + ODD + " WHERE \"a \"\"?\"::text = '1.00'");
      assertThat(mirror.verify().succeeded().out()).startsWith("Exact: 9 tables");
      assertThat(mirror.query("SELECT bool_and(cleared) AND count(note) = 6000 FROM ledger"))
          .isEqualTo("t");
      assertThat(
              mirror.query(
                  "SELECT format('%s %s', \"a \"\"?\", cash::numeric) FROM "
                      + ODD
                      + " WHERE sea = 'calm'"))
          .isEqualTo("1.0 234.50");
      reading.set(false);
      reader.join();
      assertThat(totals).hasValueGreaterThan(20);
    } finally {
      reading.set(false);
    }
  }

  /** The family cannot be shown while one partition is paused, so its load is still under way. */
  private static void killInAFirstLoad(TestMirror mirror) {
    rig.run("status", "--wait-live", "150").succeeded();
    rig.run("pause", "public.ledger_0").succeeded();
    rig.run("resnapshot", "--fresh", "public.ledger_0").succeeded();
    mirror.start();
    mirror.awaitCaughtUp();
    mirror.killAll();
    String loads = "SELECT stored_as FROM tidemark_mirror.tables WHERE name = 'public.ledger_1'";
    assertThat(mirror.query("SELECT count(*) >= 3000 FROM " + mirror.query(loads))).isEqualTo("t");
    assertThat(mirror.query("TABLE ledger_1")).isEqualTo(NO_TABLE);
    rig.run("resume", "public.ledger_0").succeeded();
  }

  private static void migrate() {
    server.execute(
        "ALTER TABLE ledger ADD cleared boolean DEFAULT true",
        "ALTER TABLE ledger RENAME memo TO note",
        "ALTER TABLE " + ODD + " DROP gone, ALTER size TYPE text USING 'size ' || size",
        "ALTER TABLE pile ADD unused date",
        "CREATE TABLE ledger_2 PARTITION OF ledger FOR VALUES IN (2); INSERT INTO ledger VALUES (2, 7), (0, -7)",
        "CREATE TABLE ledger_3 (LIKE ledger); INSERT INTO ledger_3 VALUES (3, 4, NULL, true)");
    rig.run("status", "--wait-live", "150").succeeded();
    server.execute(
        "ALTER TABLE ledger ATTACH PARTITION ledger_3 FOR VALUES IN (3); INSERT INTO ledger VALUES (1, -4)");
  }

  @Test
  void namedTablesAreMirroredBesideOneThatItDidNotMake() throws IOException {
    server.execute(
        """
        CREATE TABLE days (day int) PARTITION BY LIST (day);
        CREATE TABLE day_1 PARTITION OF days FOR VALUES IN (1); INSERT INTO days VALUES (1)
        """);
    try (TestMirror mirror = new TestMirror(rig, "named")) {
      mirror.execute("CREATE TABLE fixed AS SELECT 9 AS id");
      JavaProcess process = mirror.start("--listen", "127.0.0.1:0", "days", "public.fixed");
      mirror.await("SELECT sum(day) FROM days", "1");
      server.execute(
          "CREATE TABLE day_2 PARTITION OF days FOR VALUES IN (2); INSERT INTO days VALUES (2)");
      mirror.await("SELECT sum(day) FROM days", "3");
      assertThat(mirror.verify().out())
          .contains(
              "public.fixed is not verified: in the mirror it is blocked",
              "did not make",
              "Exact: 2 of 3 tables");
      assertThat(mirror.query("SELECT sum(id) FROM fixed")).isEqualTo("9");
      assertThat(mirror.query("TABLE orders")).isEqualTo(NO_TABLE);
      assertThat(metricsOf(process))
          .contains(
              "tidemark_mirror_exact_tables{pipeline=\"rig\"} 3",
              "table=\"public.fixed\",state=\"blocked\"} 1",
              "tidemark_mirror_lag_seconds{");

      server.execute("ALTER TABLE days DETACH PARTITION day_1");
      mirror.execute("DROP TABLE fixed");
      mirror.await("SELECT sum(day) FROM days", "2");
      mirror.await("SELECT sum(id) FROM fixed", "3");
      findAndMendAWrongRow(mirror);
    } finally {
      server.execute("DROP TABLE days, day_1");
    }
  }

  private static void findAndMendAWrongRow(TestMirror mirror) {
    mirror.execute("UPDATE fixed SET note = 'uno' WHERE id = 1");
    CommandResult differs = mirror.verify("public.fixed");
    assertThat(differs.code()).isOne();
    assertThat(differs.out()).contains("1 row missing, 1 extra", "\"one\"", "\"uno\"");
    mirror.execute("DROP TABLE fixed");
    mirror.await("SELECT note FROM fixed WHERE id = 1", "one");
  }

  private static String metricsOf(JavaProcess mirror) throws IOException {
    String url = mirror.output().replaceFirst("(?s).*Metrics are at (\\S+).*", "$1");
    try (InputStream metrics = URI.create(url).toURL().openStream()) {
      return new String(metrics.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Test
  void aFirstLoadThatTheTargetRefusesBlocksOnlyItsTable() {
    try (TestMirror mirror = new TestMirror(rig, "refusing")) {
      mirror.execute(
          """
          CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            IF current_query() LIKE '%"book"%' THEN RAISE 'no books here'; END IF; END $$;
          CREATE EVENT TRIGGER refuse ON ddl_command_start EXECUTE FUNCTION refuse()
          """);
      mirror.start("public.ledger_1", "public.fixed");
      mirror.await(
          "SELECT error FROM tidemark_mirror.tables WHERE name = 'public.ledger_1'",
          "no books here");
      mirror.await("SELECT count(*) FROM fixed", "2");
      mirror.execute("DROP EVENT TRIGGER refuse");
      mirror.await("SELECT count(*) >= 3000 FROM ledger_1", "t");
    }
  }

  @Test
  void aMirrorWaitsForATargetThatIsDownAtItsStart() {
    try (TestMirror mirror = new TestMirror(rig, "down")) {
      mirror
          .startTowards("postgresql://postgres@127.0.0.1:%d/down".formatted(Ports.free()))
          .awaitOutput("Waiting for the target", Programs.PATIENCE);
    }
  }

  @Test
  void aParentByInheritanceHasItsChildrensRows() {
    server.execute(
        "CREATE TABLE years (n int); CREATE TABLE year_1 () INHERITS (years); INSERT INTO year_1 VALUES (1)",
        "CREATE TABLE unmirrored (); CREATE TABLE month_1 (n int) INHERITS (unmirrored); INSERT INTO month_1 VALUES (2)");
    for (String table : List.of("years", "year_1", "month_1")) {
      server.execute("ALTER TABLE " + table + " REPLICA IDENTITY FULL");
    }
    try (TestMirror mirror = new TestMirror(rig, "inheriting")) {
      mirror.start("public.years", "public.year_1", "public.month_1");
      mirror.await("SELECT count(*) FROM tidemark_mirror.tables WHERE exact", "3");
      assertThat(mirror.query("SELECT count(*) FROM years")).isEqualTo("1");

      server.execute("ALTER TABLE unmirrored ADD n int; ALTER TABLE unmirrored INHERIT year_1");
      mirror.await("SELECT sum(n) FROM years", "3");
      server.execute("ALTER TABLE years RENAME n TO m; ALTER TABLE years ADD n int DEFAULT 10");
      mirror.await("SELECT sum((to_jsonb(y) ->> 'n')::int) FROM years y", "20");
      server.execute("ALTER TABLE year_1 NO INHERIT years; INSERT INTO years VALUES (7)");
      mirror.await("SELECT sum(m) FROM years", "7");
      assertThat(mirror.query("SELECT sum(m) FROM year_1")).isEqualTo("3");
    } finally {
      server.execute("DROP TABLE years, year_1, unmirrored CASCADE");
    }
  }

  @Test
  void theSourceIsRefusedAsATarget() {
    rig.watch().awaitCaughtUp();
    CommandResult refused =
        rig.run("mirror", "--to", server.url().replace("127.0.0.1", "localhost"));
    assertThat(refused.code()).isOne();
    assertThat(refused.err()).contains("is the pipeline's source");
    assertThat(server.query("SELECT to_regnamespace('tidemark_mirror')")).isNull();
    assertThat(rig.run("mirror", "--to", "mysql://127.0.0.1/x").code()).isEqualTo(2);
  }

  @Test
  void aTargetThatCountsBytesForCharactersIsRefused() {
    server.execute("CREATE DATABASE bytes TEMPLATE template0 ENCODING 'SQL_ASCII' LOCALE 'C'");
    CommandResult refused =
        rig.run("mirror", "--to", server.url().replaceFirst("/[^/]*$", "/bytes"));
    assertThat(refused.code()).isOne();
    assertThat(refused.err()).contains("must be UTF8");
  }

  @Test
  void aRunningMirrorStopsOnceItsTargetIsSetUpAsTheSource() {
    try (TestMirror mirror = new TestMirror(rig, "late")) {
      JavaProcess process = mirror.start("public.fixed");
      mirror.await("SELECT count(*) > 0 FROM fixed", "t");

      String schema = Sources.jdbc("--to", server.url(), Rig.NAME).pipelineSchema();
      mirror.execute("CREATE SCHEMA " + schema);

      assertThat(process.awaitExit(Programs.PATIENCE)).isOne();
      assertThat(process.output()).contains("is the pipeline's source");
    }
  }

  private static CompletableFuture<Void> repeat(AtomicBoolean whileTrue, Runnable task) {
    return CompletableFuture.runAsync(
        () -> {
          while (whileTrue.get()) {
            task.run();
            Programs.sleep(Duration.ofMillis(60));
          }
        },
        work -> Thread.ofPlatform().daemon().start(work));
  }
}
