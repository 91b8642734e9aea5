package dev.tidemark.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stock Flink SQL over keyless tables. One lost or doubled record would change a count. */
class FlinkIT {
  private static final Table LEDGER =
      new Table("ledger", RowShape.LEDGER, Layout.REPEATING, 30_000, 3);
  private static final Table PILE = new Table("pile", RowShape.SCAN, Layout.PILE, 20_000, 1);

  /** The same text serves Flink and PostgreSQL. */
  private static final String TOTALS =
      """
      SELECT 'ledger' AS name, status, COUNT(*) AS copies, CAST(SUM(amount) AS DECIMAL(20, 2)) AS total,
        SUM(CASE WHEN posted THEN EXTRACT(YEAR FROM booked_at) ELSE 0 END) AS other
      FROM ledger GROUP BY status
      UNION ALL
      SELECT 'pile', status, COUNT(*), CAST(SUM(id) AS DECIMAL(20, 2)), COUNT(city) FROM pile GROUP BY status
      """;

  @Test
  void countsAndSumsMatchTheSourceThroughAFailoverAndATruncate() throws Exception {
    try (Rig rig =
        Rig.on(TestSource.Kind.POSTGRES)
            .tables(LEDGER, PILE)
            .set("output.format", "debezium")
            .set("output.decimal_strings", true)
            .set("copy.chunk_mb", 0.05)
            .set("source.max_read_mb_s", 1)
            .set("tables.\"public.ledger\".partitions", 2)
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.startLoad(500);
      rig.startNodes();
      rig.watch()
          .await(
              "both are captured",
              () -> rig.watch().copiedRows(LEDGER) > 0 && rig.watch().copiedRows(PILE) > 0);
      rig.watch().mergerOf(LEDGER).kill();
      List<String> tables =
          List.of(
              table(
                  rig,
                  "ledger",
                  "status INT, amount DECIMAL(12, 2), posted BOOLEAN, booked_at TIMESTAMP_LTZ(6)"),
              table(rig, "pile", "id BIGINT, status INT, city STRING"));
      try (FlinkJob job = new FlinkJob(tables, TOTALS)) {
        assertSameTotals(rig, server, job);

        rig.startNodes();
        rig.startLoad(500);
        rig.awaitWrites(500);
        rig.watch().nodeWith("relay").kill();
        rig.awaitWrites(1_000);
        assertSameTotals(rig, server, job);

        rig.startLoad(500);
        server.execute(
            "TRUNCATE ledger",
            "INSERT INTO ledger SELECT 1, 1, 2.50, true, now() FROM generate_series(1, 9)");
        rig.awaitWrites(1_000);
        assertSameTotals(rig, server, job);
      }
    }
  }

  private static String table(Rig rig, String name, String columns) {
    return """
    CREATE TABLE %1$s (%2$s) WITH (
      'connector' = 'kafka',
      'topic' = '%3$s.public.%1$s',
      'properties.bootstrap.servers' = '%4$s',
      'properties.isolation.level' = 'read_committed',
      'scan.startup.mode' = 'earliest-offset',
      'format' = 'debezium-json',
      'debezium-json.timestamp-format.standard' = 'ISO-8601')
    """
        .formatted(name, columns, Rig.NAME, rig.bootstrap());
  }

  /**
   * Nothing says when Flink has read everything, so its result must also stay right for a while.
   */
  private static void assertSameTotals(Rig rig, PostgresServer server, FlinkJob job) {
    rig.stopLoad();
    rig.run("status", "--wait-live", "150").succeeded();
    List<String> expected =
        server
            .query(
                "SELECT string_agg(concat_ws('|', name, status, copies, total, other), E'\\n') FROM ("
                    + TOTALS
                    + ") t")
            .lines()
            .sorted()
            .toList();
    assertThat(expected)
        .anyMatch(row -> row.startsWith("ledger|"))
        .anyMatch(row -> row.startsWith("pile|"));
    long deadline = System.nanoTime() + Programs.PATIENCE.toNanos();
    while (!job.result().equals(expected) && deadline - System.nanoTime() > 0) {
      Programs.sleep(Duration.ofMillis(100));
    }
    Programs.sleep(Duration.ofSeconds(1));
    assertThat(job.result()).isEqualTo(expected);
  }
}
