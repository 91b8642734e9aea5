package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.ADMIN;
import static dev.tidemark.cli.GuardedKafka.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code check} says about a first copy. The tables are large only by their statistics. */
class ForecastIT extends OnGuardedKafka {
  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka =
        new GuardedKafka(
            directory,
            3,
            Map.of("replica.socket.receive.buffer.bytes", "65536", "num.replica.fetchers", "1"));
  }

  @Test
  void namesTheTableThatEndsLastUntilItsAdviceIsTaken() throws Exception {
    claim("giant", 900);
    claim("small", 100);
    configure(ADMIN);

    // 966 GB at 47 MB/s for the one partition, and 1,074 GB at 75 MB/s for the three brokers.
    assertThat(operator.ok("check"))
        .contains(
            "First copy of 1000.0 GiB in 2 tables: roughly 5 h 42 min",
            "bound by the brokers",
            "about 1.4 TiB in Kafka as json, counting 3 replicas",
            "public.giant (900.0 GiB) ends after 5 h 42 min; give it partitions = 2",
            "with those partitions it would take roughly 3 h 58 min",
            "replica.socket.receive.buffer.bytes=-1 and num.replica.fetchers=4")
        .doesNotContain("public.small");

    configure(NODE, "[tables.\"public.giant\"]", "partitions = 2");

    assertThat(operator.ok("check"))
        .contains("2 tables: roughly 3 h 58 min")
        .doesNotContain("public.giant", "replica.socket");
  }

  @Test
  void countsOnlyTheIncludedTablesAndOnlyBeforeTheFirstStart() throws Exception {
    claim("left_out", 900);
    table("small", 10);
    operator.configure(
        kafka
            .config(name, postgres.url(name), NODE)
            .replace(
                "[kafka]",
                "source.exclude = [\"public.left_out\"]\nsource.max_read_mb_s = 1\n[kafka]"));

    assertThat(operator.ok("check"))
        .contains("in 1 table: roughly 7.0 s", "bound by source.max_read_mb_s");

    up();
    operator.ok("status", "--wait-live=60");
    assertThat(operator.ok("check")).doesNotContain("First copy");
  }

  private void claim(String table, long gibibytes) throws SQLException {
    table(table, 0);
    sql(
        "UPDATE pg_class SET relpages = %d, reltuples = %1$d WHERE relname = '%s'"
            .formatted(gibibytes << 17, table));
  }
}
