package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.ADMIN;
import static dev.tidemark.cli.GuardedKafka.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
  void namesTheLimitAndATableWithTooFewPartitions() throws Exception {
    claim("giant", 900);
    claim("small", 100);
    configureByDefault(ADMIN);

    // 1,074 GB at 150 MB/s for the three brokers.
    assertThat(operator.ok("check"))
        .contains(
            "First copy of 1000.0 GiB in 2 tables: roughly 119 min",
            "bound by the brokers,",
            "about 1.4 TiB in Kafka as json, counting 3 replicas",
            "22 connections, 16 shards, and several partitions for 2 tables; public.giant gets",
            "roughly 59 min with 6 brokers, 2 standbys in source.replicas, and 7 cores on the nodes",
            "the brokers can replicate",
            "with replica.socket.receive.buffer.bytes=-1, num.replica.fetchers=4",
            "replica.fetch.max.bytes=16777216, replica.fetch.response.max.bytes=67108864")
        .doesNotContain("public.small", "ends after");

    configureByDefault(NODE, "[tables.\"public.giant\"]", "partitions = 1");

    // 966 GB at 47 MB/s for the one partition.
    assertThat(operator.ok("check"))
        .contains(
            "2 tables: roughly 5 h 42 min",
            "public.giant (900.0 GiB) ends after 5 h 42 min; give it partitions = 3",
            "partitions = 6 for public.giant")
        .doesNotContain("replica.socket");
  }

  @Test
  void countsTheMakingOfTopicsAndNamesAllThatFourHoursNeed() throws Exception {
    claim("giant", 8000);
    sql(
        IntStream.range(0, 299)
            .mapToObj(
                "CREATE TABLE t%1$d (id int); ALTER TABLE t%1$d REPLICA IDENTITY FULL;"::formatted)
            .collect(Collectors.joining()));
    configureByDefault(ADMIN);

    assertThat(operator.ok("check"))
        .contains(
            "making 300 takes about 12", "12 brokers, 3 standbys in source.replicas, and 14 cores");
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

  private void configureByDefault(String user, String... lines) throws Exception {
    operator.configure(
        kafka.config(name, postgres.url(name), user).replace("shards = 2", "")
            + String.join("\n", lines));
  }

  private void claim(String table, long gibibytes) throws SQLException {
    table(table, 0);
    sql(
        "UPDATE pg_class SET relpages = %d, reltuples = %1$d WHERE relname = '%s'"
            .formatted(gibibytes << 17, table));
  }
}
