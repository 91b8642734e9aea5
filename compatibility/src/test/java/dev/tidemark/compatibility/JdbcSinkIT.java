package dev.tidemark.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * A stock sink that goes by key must end with the source's rows. Each row has an amount of its own.
 */
class JdbcSinkIT {
  /** A key's columns, and then four of its values. */
  private static final List<List<String>> KEYS =
      """
      k integer | 1 | 2 | 3 | 4
      k bigint | 5000000001 | 5000000002 | 5000000003 | 5000000004
      k numeric(18,0) | 1 | 2 | 3 | 4
      k numeric(50,0) | 1 | 2 | 3 | 4
      k numeric(12,2) | 0.01 | 0.02 | 0.03 | 0.04
      k double precision | 1.5 | 2 | 3.25 | 4.125
      k money | 0.01 | 0.02 | 0.03 | 0.04
      k text | 'a' | 'b"{' | '' | '釜山:,'
      k uuid | md5('a')::uuid | md5('b')::uuid | md5('c')::uuid | md5('d')::uuid
      k bytea | 'a' | 'b' | 'c' | 'd'
      k mood | 'a' | 'b' | 'c' | 'd'
      k date | '2026-01-01' | '2026-01-02' | '2026-01-03' | '2026-01-04'
      k timestamp | 'epoch' | '2026-01-01 00:00:00.000001' | '2026-01-01' | '2026-01-04'
      k timestamptz | 'epoch' | '2026-01-01 00:00:00.000001' | '2026-01-01' | '2026-01-04'
      k integer, l bigint | 1, 1 | 2, 5000000000 | 3, 1 | 70000, 1
      """
          .lines()
          .map(line -> List.of(line.split(" \\| ", -1)))
          .toList();

  private static final String MARKED = " WHERE __deleted = 'true' AND __source_tidemark_origin ";

  @AutoClose
  private final Rig rig =
      Rig.on(TestSource.Kind.POSTGRES)
          .nodes(1)
          .set("output.format", "debezium")
          .set("output.debezium_schemas", true)
          .set("output.tombstones", true)
          .set("tables.\"public.bookings\".partitions", 4)
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();

  @Test
  void aSinkFollowsEveryTypeOfKeyThroughUpdatesAndAMigration() throws IOException {
    server.execute("CREATE DATABASE " + JdbcSink.DATABASE);
    server.execute(
        """
        CREATE TYPE mood AS ENUM ('a', 'b', 'c', 'd');
        CREATE TABLE bookings (id int, booked timestamp, amount int, PRIMARY KEY (id, booked));
        ALTER TABLE bookings REPLICA IDENTITY FULL;
        INSERT INTO bookings SELECT n, '2026-01-01', n FROM generate_series(1, 300) n
        """);
    forEachKey(
        """
        CREATE TABLE %1$s (%3$s, amount int, PRIMARY KEY (%2$s));
        ALTER TABLE %1$s REPLICA IDENTITY FULL;
        INSERT INTO %1$s VALUES (%4$s, 1), (%5$s, 2), (%6$s, 3)
        """);
    rig.startNodes();
    rig.run("status", "--wait-live", "150").succeeded();

    forEachKey(
        "UPDATE %1$s SET (%2$s) = ROW(%7$s), amount = 4 WHERE amount = 2; DELETE FROM %1$s WHERE amount = 3");
    server.execute("SET timezone = 'UTC'; ALTER TABLE bookings ALTER booked TYPE timestamptz");
    rig.run("status", "--wait-live", "150").succeeded();
    server.execute("UPDATE bookings SET amount = -amount; UPDATE bookings SET id = 0 WHERE id = 1");
    rig.run("verify").succeeded();

    // A sink that begins late reads one partition far ahead of the next.
    try (JdbcSink sink = JdbcSink.deleting(rig, server)) {
      for (int table = 0; table < KEYS.size(); table++) {
        assertSameRows(sink, "by_" + table);
      }
      assertSameRows(sink, "bookings");
    }
  }

  @Test
  void aTableThatLosesItsKeyStopsBeforeTheSinkIsHarmedAndHeals() throws IOException {
    createScans(2);
    server.execute(
        """
        CREATE TABLE depots (id int PRIMARY KEY, amount int);
        INSERT INTO depots SELECT n, n FROM generate_series(1, 50) n
        """);
    awaitLive();

    try (JdbcSink sink = JdbcSink.deleting(rig, server)) {
      String scans = amounts("postgres", "scans");
      String depots = amounts("postgres", "depots");
      server.execute(
          "ALTER TABLE scans DROP CONSTRAINT scans_pkey; ALTER TABLE depots DROP CONSTRAINT depots_pkey",
          "INSERT INTO scans VALUES (1, -1, 'n'), (2, 2, 'n'); DELETE FROM scans WHERE id = 3",
          "INSERT INTO depots VALUES (1, -1); DELETE FROM depots WHERE id = 3");
      awaitFailed(3);
      server.execute(
          "CREATE TABLE later (id int PRIMARY KEY, amount int); INSERT INTO later VALUES (1, 1)");
      assertSameRows(sink, "later");
      assertRows(sink, "scans", scans);
      assertRows(sink, "depots", depots);

      server.execute(
          "DELETE FROM scans WHERE amount IN (1, 2); ALTER TABLE scans ADD PRIMARY KEY (id)",
          "DELETE FROM depots WHERE amount = 1; ALTER TABLE depots ADD PRIMARY KEY (id)");
      awaitFailed(0);
      awaitLive();
      assertSameRows(sink, "scans");
      assertSameRows(sink, "depots");
    }
    rig.run("verify").succeeded();
  }

  @Test
  void aMarkingSinkKeepsDroppedRowsAndItsOthersAreTheMirror() throws IOException {
    createScans(3);
    try (JdbcSink sink = JdbcSink.marking(rig, server)) {
      server.execute("DELETE FROM scans WHERE id = 7");
      String dropped = amounts("postgres", "scans_0");
      server.execute("DROP TABLE scans_0");
      assertUnmarkedRowsAreTheSources(sink, "scans");
      assertRows(sink, "scans" + MARKED + "= 'dropped' AND note = 'n' || id", dropped);
      assertRows(sink, "scans" + MARKED + "IS NULL AND note = 'n7'", "{7}");

      server.execute("ALTER TABLE scans ALTER amount TYPE int USING amount + 1000");
      assertUnmarkedRowsAreTheSources(sink, "scans");
      awaitLive();

      server.execute(
          """
          BEGIN;
          ALTER TABLE scans DETACH PARTITION scans_1;
          CREATE TABLE scans_low PARTITION OF scans FOR VALUES FROM (100) TO (150);
          CREATE TABLE scans_high PARTITION OF scans FOR VALUES FROM (150) TO (200);
          INSERT INTO scans SELECT * FROM scans_1 WHERE id <> 101;
          DROP TABLE scans_1;
          COMMIT;
          DELETE FROM scans WHERE id = 102;
          UPDATE scans SET amount = -amount WHERE id IN (103, 160)
          """);
      awaitLive();
      assertUnmarkedRowsAreTheSources(sink, "scans");
      assertRows(sink, "scans" + MARKED + "= 'dropped' AND id = 101", "{1101}");
      // Row 102 keeps that mark too if it was deleted before its new partition was copied.
      assertRows(sink, "scans WHERE __deleted = 'true' AND id >= 100", "{1101,1102}");

      try (Connection billing = server.connect(JdbcSink.DATABASE);
          Statement statement = billing.createStatement()) {
        statement.execute(JdbcSink.manualBlock("sql", 1));
      } catch (SQLException e) {
        throw new AssertionError(e);
      }
      assertRows(sink, "scans_ever WHERE id < 100", dropped);
    }
    rig.run("verify").succeeded();
  }

  @Test
  void aDeleteThatHasOnlyAKeyBlanksNothingInAMarkingSink() throws IOException {
    rig.set("source.on_schema_change", "stop");
    server.execute("CREATE DATABASE " + JdbcSink.DATABASE);
    server.execute(
        """
        CREATE TABLE tariffs (id int PRIMARY KEY, spare text, amount int, note text);
        ALTER TABLE tariffs REPLICA IDENTITY FULL;
        INSERT INTO tariffs SELECT n, 's', n, 'n' || n FROM generate_series(1, 9) n
        """);
    rig.startNodes();
    awaitLive();
    server.execute("ALTER TABLE tariffs DROP spare");
    awaitFailed(1);
    server.execute("DELETE FROM tariffs WHERE id = 4");
    // A new epoch knows only the present columns, and so deletes the old rows by their keys.
    new TopicAccess(rig).empty(Rig.NAME + "._catalog");
    rig.run("new-epoch", "--yes").succeeded();
    awaitLive();

    List<String> deleted = new ArrayList<>();
    new TopicAccess(rig)
        .forEachRecord(
            Rig.NAME + ".public.tariffs", record -> deleted.add(String.valueOf(record.value())));
    assertThat(deleted).anyMatch(value -> value.contains("\"before\":{\"id\":4},"));
    try (JdbcSink sink = JdbcSink.marking(rig, server)) {
      assertUnmarkedRowsAreTheSources(sink, "tariffs");
      assertRows(sink, "tariffs WHERE __deleted = 'true' AND note = 'n4'", "{4}");
    }
  }

  @Test
  void underIgnoreAPlainSinkKeepsADroppedPartitionsRows() throws IOException {
    rig.set("tables.\"public.scans*\".on_drop", "ignore");
    createScans(3);
    server.execute("DELETE FROM scans WHERE id = 7");
    String kept = amounts("postgres", "scans WHERE id < 200");
    server.execute(
        "DROP TABLE scans_0",
        "ALTER TABLE scans DETACH PARTITION scans_1",
        "CREATE TABLE scans_3 PARTITION OF scans FOR VALUES FROM (300) TO (400)");
    awaitLive();
    server.execute(
        "INSERT INTO scans VALUES (300, 300), (301, 301), (302, 302); UPDATE scans SET amount = -amount");

    try (JdbcSink sink = JdbcSink.deleting(rig, server)) {
      assertSameRows(sink, "scans WHERE id >= 200");
      assertRows(sink, "scans WHERE id < 200", kept);
    }
  }

  @Test
  void aTableWhoseRecordsHaveExpiredStopsAndSendsNoTruncateEvent() throws IOException {
    server.execute("CREATE DATABASE " + JdbcSink.DATABASE);
    try (JdbcSink sink = JdbcSink.deleting(rig, server)) {
      expireAndTruncateDepots(sink);
      awaitFailed(1);
      assertThat(new TopicAccess(rig).read(Rig.NAME + ".public.depots")).isEmpty();
      assertThat(rig.run("status").out()).contains("--emptied");

      try (Connection billing = server.connect(JdbcSink.DATABASE);
          Statement statement = billing.createStatement()) {
        statement.execute("TRUNCATE depots");
      } catch (SQLException e) {
        throw new AssertionError(e);
      }
      rig.run("resnapshot", "--fresh", "--emptied", "public.depots").succeeded();
      assertSameRows(sink, "depots");
    }
  }

  @Test
  void withTruncateEventsItHealsByItself() throws IOException {
    rig.set("output.truncate_events", true);
    server.execute("CREATE DATABASE " + JdbcSink.DATABASE);
    try (JdbcSink sink = JdbcSink.deleting(rig, server)) {
      expireAndTruncateDepots(sink);
      assertSameRows(sink, "depots");
    }
  }

  private void expireAndTruncateDepots(JdbcSink sink) throws IOException {
    server.execute(
        """
        CREATE TABLE depots (id int PRIMARY KEY, amount int);
        ALTER TABLE depots REPLICA IDENTITY FULL;
        INSERT INTO depots VALUES (1, 1), (2, 2)
        """);
    rig.startNodes();
    awaitLive();
    assertSameRows(sink, "depots");
    new TopicAccess(rig).empty(Rig.NAME + ".public.depots");
    server.execute("TRUNCATE depots; INSERT INTO depots VALUES (3, 3)");
  }

  /** Each partition has a hundred rows. */
  private void createScans(int partitions) {
    rig.set("output.topic", Rig.NAME + ".{root}");
    rig.set("tables.\"public.scans*\".partitions", 2);
    server.execute("CREATE DATABASE " + JdbcSink.DATABASE);
    server.execute(
        "CREATE TABLE scans (id int PRIMARY KEY, amount int, note text) PARTITION BY RANGE (id)");
    for (int index = 0; index < partitions; index++) {
      server.execute(
          """
          CREATE TABLE scans_%1$d PARTITION OF scans FOR VALUES FROM (%1$d00) TO (%2$d00);
          ALTER TABLE scans_%1$d REPLICA IDENTITY FULL;
          INSERT INTO scans SELECT n, n, 'n' || n FROM generate_series(%1$d00, %1$d99) n
          """
              .formatted(index, index + 1));
    }
    rig.startNodes();
    awaitLive();
  }

  private void awaitLive() {
    rig.run("status", "--wait-live", "150").succeeded();
  }

  private void awaitFailed(int tables) {
    Programs.await(
        tables + " tables have failed",
        () ->
            rig.run("status", "--json")
                    .json()
                    .get("tables")
                    .valueStream()
                    .filter(table -> table.get("state").asString().equals("failed"))
                    .count()
                == tables);
  }

  /** The arguments are the table, its key's names, its key's columns and the four values. */
  private void forEachKey(String statements) {
    for (List<String> key : KEYS) {
      List<String> arguments = new ArrayList<>(key);
      arguments.addFirst(key.getFirst().contains(", ") ? "k, l" : "k");
      arguments.addFirst("by_" + KEYS.indexOf(key));
      server.execute(statements.formatted(arguments.toArray()));
    }
  }

  private void assertSameRows(JdbcSink sink, String table) throws IOException {
    assertRows(sink, table, amounts("postgres", table));
  }

  private void assertUnmarkedRowsAreTheSources(JdbcSink sink, String table) throws IOException {
    assertRows(sink, table + " WHERE __deleted = 'false'", amounts("postgres", table));
  }

  /** {@code table} may have a condition after it. */
  private void assertRows(JdbcSink sink, String table, String expected) throws IOException {
    assertThat(expected).matches("\\{[-,\\d]+}");
    long deadline = System.nanoTime() + Programs.PATIENCE.toNanos();
    while (!expected.equals(amounts(JdbcSink.DATABASE, table))
        && deadline - System.nanoTime() > 0) {
      assertThat(sink.failure()).as(table).isEmpty();
      Programs.sleep(Duration.ofMillis(200));
    }
    assertThat(amounts(JdbcSink.DATABASE, table)).as(table).isEqualTo(expected);
  }

  /** Or the error, as the sink has no table at first. */
  private String amounts(String database, String table) {
    try (Connection connection = server.connect(database);
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery("SELECT array_agg(amount ORDER BY amount) FROM " + table)) {
      result.next();
      return String.valueOf(result.getString(1));
    } catch (SQLException e) {
      return e.getMessage();
    }
  }
}
