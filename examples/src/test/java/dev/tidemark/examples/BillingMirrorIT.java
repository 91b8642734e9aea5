package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mirror, as a process of its own, against a cluster on PostgreSQL. */
class BillingMirrorIT {
  private static final List<Table> LOADED =
      List.of(
          new Table("orders", RowShape.ORDER, Layout.KEYED, 10_000, 1),
          new Table("legacy", RowShape.LEGACY, Layout.REPEATING_HEAP, 10_000, 1),
          new Table("pile", RowShape.SCAN, Layout.PILE, 10_000, 1));
  private static final String ODD = "\"odd \"\"?; name\"";

  private Rig rig;
  private PostgresServer server;
  private JavaProcess mirror;

  @ParameterizedTest
  @ValueSource(strings = {"per-table", "shared"})
  void staysExactThroughKillsAndChangesOfSchema(String topics) throws Exception {
    AtomicBoolean posting = new AtomicBoolean(true);
    try (Rig started =
        Rig.on(TestSource.Kind.POSTGRES)
            .tables(LOADED)
            .set("output.topics", topics)
            .set("copy.chunk_mb", 0.1)
            .set("tables.\"public.orders\".format", "arrow")
            .set("tables.\"public.legacy\".partitions", 2)
            .set("tables.\"public.debits\".partitions", 3)
            .set("tables.\"public.credits\".format", "arrow")
            .build()) {
      rig = started;
      server = ((TestPostgres) rig.source()).server();
      createTables();
      rig.startLoad(300);
      CompletableFuture<Void> books =
          CompletableFuture.runAsync(() -> post(posting), task -> new Thread(task).start());
      rig.startNodes();
      startMirror();
      awaitBalancedCuts(5);
      restartMirror();
      rig.watch().mergerOf(LOADED.getFirst()).kill();
      awaitBalancedCuts(10);
      changeSchemas();
      awaitBalancedCuts(5);
      restartMirror();
      server.execute(
          "BEGIN; TRUNCATE debits, credits; INSERT INTO debits VALUES (1, 2.50), (1, 2.50), (2, 1); INSERT INTO credits VALUES (1, 6); COMMIT");
      awaitBalancedCuts(10);
      posting.set(false);
      books.join();
      rig.stopLoad();
      assertMirrorEqualsSource();
    } finally {
      posting.set(false);
      if (mirror != null) {
        mirror.kill();
      }
    }
  }

  private void createTables() {
    server.execute(
        "CREATE DATABASE mirror",
        "ALTER DATABASE mirror SET array_nulls = off",
        "ALTER DATABASE mirror SET xmloption = document",
        "CREATE TYPE mood AS ENUM ('calm', 'rough')",
        "CREATE TABLE debits (account integer, amount numeric)",
        "CREATE TABLE credits (account integer, amount numeric)",
        "CREATE TABLE "
            + ODD
            + " (\"a \"\"?\" numeric, sea mood, note json, gone integer, size integer,"
            + " tags text[] DEFAULT '{NULL}', part xml DEFAULT 'no document')",
        "ALTER TABLE debits REPLICA IDENTITY FULL",
        "ALTER TABLE credits REPLICA IDENTITY FULL",
        "ALTER TABLE " + ODD + " REPLICA IDENTITY FULL",
        "INSERT INTO debits SELECT n % 9, 5 FROM generate_series(1, 3000) n",
        "INSERT INTO credits SELECT n % 7, 5 FROM generate_series(1, 3000) n",
        "INSERT INTO "
            + ODD
            + " VALUES (1.0, 'calm', '{}', 1, 1), (1.00, 'calm', '{}', 1, 1), (NULL, NULL, NULL, NULL, NULL)");
  }

  /** Each transaction keeps the sums of debits and credits equal. */
  private void post(AtomicBoolean posting) {
    Random random = new Random(1);
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement()) {
      while (posting.get()) {
        statement.execute(
            """
            BEGIN;
            LOCK debits, credits IN ROW EXCLUSIVE MODE;
            INSERT INTO debits VALUES (%1$d, %2$d), (%1$d, %2$d);
            INSERT INTO credits VALUES (%1$d, 2 * %2$d);
            UPDATE debits SET account = %2$d WHERE ctid = (SELECT ctid FROM debits WHERE account = %1$d LIMIT 1);
            COMMIT
            """
                .formatted(random.nextInt(9), 1 + random.nextInt(8)));
        Programs.sleep(Duration.ofMillis(3));
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private void changeSchemas() {
    server.execute(
        "BEGIN; INSERT INTO debits SELECT n, 0 FROM generate_series(1, 9) n; ALTER TABLE debits ADD memo text;"
            + " INSERT INTO debits SELECT n, 0, 'new' FROM generate_series(1, 9) n; COMMIT",
        "ALTER TABLE credits ADD cleared boolean DEFAULT true",
        "ALTER TABLE " + ODD + " DROP gone, ALTER size TYPE text USING 'size ' || size");
  }

  private void startMirror() {
    mirror =
        JavaProcess.start(
            rig.directory().resolve("mirror.log"),
            List.of("-Xmx128m"),
            Map.of(),
            BillingMirror.class.getName(),
            List.of(rig.bootstrap(), Rig.NAME, server.jdbcUrl("mirror")));
  }

  private void restartMirror() {
    mirror.kill();
    startMirror();
  }

  /** Waits for new cuts at which both tables are whole. The books must balance at each. */
  private void awaitBalancedCuts(int count) {
    long now = sourcePos();
    Set<String> seen = new HashSet<>();
    await(
        count + " exact cuts",
        () -> {
          for (String cut :
              inMirror(
                  """
                  SELECT pos || ' ' || ((SELECT sum(amount) FROM debits) = (SELECT sum(amount) FROM credits))
                  FROM tidemark_mirror.cut
                  WHERE 2 = (SELECT count(*) FROM tidemark_mirror.tables
                             WHERE exact AND name IN ('public.debits', 'public.credits'))
                  """)) {
            assertThat(cut).endsWith(" true");
            if (Long.parseLong(cut.replace(" true", "")) > now) {
              seen.add(cut);
            }
          }
          return seen.size() >= count;
        });
  }

  private void assertMirrorEqualsSource() {
    awaitAllExact();
    // Only the row with this very text may go.
    server.execute(
        "DELETE FROM " + ODD + " WHERE \"a \"\"?\"::text = '1.00'",
        "ALTER TABLE pile ADD unused date");
    awaitAllExact();
    for (String table : List.of("orders", "legacy", "pile", "debits", "credits", ODD)) {
      String rows =
          "SELECT (to_jsonb(t) - '_tidemark_lane' - '_tidemark_row')::text COLLATE \"C\" FROM "
              + table
              + " t ORDER BY 1";
      List<String> expected = query("postgres", rows);
      assertThat(expected).isNotEmpty();
      assertThat(inMirror(rows)).as(table).isEqualTo(expected);
    }
  }

  private void awaitAllExact() {
    String whole =
        "SELECT 1 FROM tidemark_mirror.cut WHERE pos >= %d AND 6 = (SELECT count(*) FROM tidemark_mirror.tables WHERE exact)"
            .formatted(sourcePos());
    await("the mirror has caught up", () -> !inMirror(whole).isEmpty());
  }

  private long sourcePos() {
    return Long.parseLong(server.query("SELECT pg_current_wal_insert_lsn() - '0/0'"));
  }

  private void await(String what, BooleanSupplier condition) {
    rig.watch()
        .await(
            what,
            () -> {
              assertThat(mirror.isAlive()).as(mirror::output).isTrue();
              return condition.getAsBoolean();
            });
  }

  private List<String> inMirror(String sql) {
    return query("mirror", sql);
  }

  /** Empty while a table is still to be made, or if the query lost a deadlock with that. */
  private List<String> query(String database, String sql) {
    List<String> values = new ArrayList<>();
    try (Connection connection = server.connect(database);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(e.getMessage()).isIn("42P01", "40P01");
    }
    return values;
  }
}
