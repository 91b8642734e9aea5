package dev.tidemark.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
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
  void itFollowsEveryTypeOfKeyThroughUpdatesAndAMigration() throws IOException {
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
    try (JdbcSink sink = new JdbcSink(rig, server)) {
      for (int table = 0; table < KEYS.size(); table++) {
        assertSameRows(sink, "by_" + table);
      }
      assertSameRows(sink, "bookings");
    }
  }

  @Test
  void itOutlastsAPartitionedTablesTimeWithoutAKey() throws IOException {
    rig.set("output.topic", Rig.NAME + ".{root}");
    rig.set("tables.\"public.scans*\".partitions", 2);
    server.execute("CREATE DATABASE " + JdbcSink.DATABASE);
    server.execute(
        """
        CREATE TABLE scans (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
        CREATE TABLE scans_1 PARTITION OF scans FOR VALUES FROM (0) TO (100);
        ALTER TABLE scans_1 REPLICA IDENTITY FULL;
        INSERT INTO scans SELECT n, n FROM generate_series(1, 50) n
        """);
    rig.startNodes();
    rig.run("status", "--wait-live", "150").succeeded();

    server.execute(
        "ALTER TABLE scans DROP CONSTRAINT scans_pkey",
        "CREATE TABLE scans_2 PARTITION OF scans FOR VALUES FROM (100) TO (200); ALTER TABLE scans_2 REPLICA IDENTITY FULL");
    rig.run("status", "--wait-live", "150").succeeded();
    server.execute(
        "INSERT INTO scans VALUES (1, -1), (2, 2), (150, 150); DELETE FROM scans WHERE id = 3");
    rig.run("verify").succeeded();

    server.execute(
        "DELETE FROM scans WHERE amount IN (1, 2)", "ALTER TABLE scans_2 ADD PRIMARY KEY (id)");
    rig.run("status", "--wait-live", "150").succeeded();
    server.execute("ALTER TABLE scans ADD PRIMARY KEY (id)");
    rig.run("status", "--wait-live", "150").succeeded();

    try (JdbcSink sink = new JdbcSink(rig, server)) {
      assertSameRows(sink, "scans");
    }
    rig.run("verify").succeeded();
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
    String expected = amounts("postgres", table);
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
      return result.getString(1);
    } catch (SQLException e) {
      return e.getMessage();
    }
  }
}
