package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Every kind of schema change ends exact with no operator, on real nodes under writes. */
class MigrationIT {
  /** Each runs in a schema of its own, which {@link #TABLES} has filled. */
  private static final List<String> MIGRATIONS =
      List.of(
          "ALTER TABLE t ADD c text",
          "ALTER TABLE t ADD c int DEFAULT 5",
          "ALTER TABLE t ADD c float DEFAULT random()",
          "ALTER TABLE t DROP note",
          "ALTER TABLE t RENAME note TO remark",
          "ALTER TABLE t ALTER n TYPE numeric(20, 2)",
          "ALTER TABLE t ALTER id TYPE int USING 9000 - id",
          "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
          "ALTER TYPE mood ADD VALUE 'meh' BEFORE 'sad'",
          "CLUSTER t USING t_id_idx",
          "TRUNCATE t; INSERT INTO t VALUES (1, 1)",
          "ALTER TABLE t RENAME TO u",
          """
          CREATE TABLE u (LIKE t INCLUDING ALL); ALTER TABLE u REPLICA IDENTITY FULL;
          INSERT INTO u SELECT id, n + 1 FROM t WHERE id % 2 = 0;
          ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t
          """,
          "DROP TABLE t",
          """
          CREATE TABLE whole (LIKE t) PARTITION BY RANGE (id);
          ALTER TABLE whole ATTACH PARTITION t DEFAULT; ALTER TABLE whole ADD c int DEFAULT 1
          """,
          "CREATE TABLE child () INHERITS (t); ALTER TABLE child REPLICA IDENTITY FULL;"
              + " INSERT INTO child VALUES (1, 1)",
          "ALTER TABLE t REPLICA IDENTITY NOTHING; DELETE FROM t WHERE id % 7 = 0;"
              + " ALTER TABLE t REPLICA IDENTITY FULL");

  private static final String TABLES =
      """
      CREATE TYPE mood AS ENUM ('sad', 'glad');
      CREATE TABLE t (id int, n bigint, m mood, note text);
      ALTER TABLE t REPLICA IDENTITY FULL; CREATE INDEX ON t (id);
      INSERT INTO t SELECT n / 2, 0, 'sad', md5((n / 2)::text) FROM generate_series(1, 6000) n
      """;

  enum When {
    COPYING,
    LIVE,
    DOWN
  }

  @ParameterizedTest
  @EnumSource
  void endsExact(When when) {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(2).set("copy.chunk_mb", 0.02).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() -> inEachSchema(server, index -> "CREATE SCHEMA s" + index + ";" + TABLES));
      rig.set("source.max_read_mb_s", when == When.COPYING ? 0.7 : 1000);
      if (when == When.COPYING) {
        // Most tables are under way at once only with many readers, which the brake can withhold.
        rig.set("source.max_slowdown_percent", 0);
      }
      try (Writer writer =
          new Writer(
              server,
              step ->
                  "UPDATE s%d.t SET n = n + 1, id = id + 1500 WHERE id = %d"
                      .formatted(step % MIGRATIONS.size(), step * 31 % 3000))) {
        rig.startNodes();
        if (when == When.COPYING) {
          rig.watch()
              .await(
                  "most tables are partly copied", () -> partlyCopied(rig) > MIGRATIONS.size() / 2);
        } else {
          rig.assertExact();
        }
        if (when == When.DOWN) {
          rig.killNodes();
        }

        rig.checker().rebase(() -> inEachSchema(server, MIGRATIONS::get));

        writer.awaitMore(200);
        rig.startNodes();
        rig.assertExact();
      }
    }
  }

  /** Emptying the triggers' function does on any version what {@code event_triggers = off} does. */
  @ParameterizedTest
  @CsvSource({"LIVE, json", "DOWN, json", "DOWN, debezium"})
  void endsExactIfNoTriggerFires(When when, String format) {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("output.format", format).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() -> inEachSchema(server, index -> "CREATE SCHEMA s" + index + ";" + TABLES));
      rig.startNodes();
      rig.assertExact();
      if (when == When.DOWN) {
        rig.killNodes();
      }
      String silence =
          server.majorVersion() >= 17
              ? "SET event_triggers = off;"
              : Names.of(Rig.NAME)
                  .sql(
                      "CREATE OR REPLACE FUNCTION @name@.on_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';");
      long rewritten = generation(rig, "s6");
      long clustered = generation(rig, "s9");
      rig.checker()
          .rebase(() -> {
            // With no trigger to unpublish it, PostgreSQL rejects a delete that has no identity.
            inEachSchema(
                server,
                index -> silence + MIGRATIONS.get(index).replace("DELETE FROM", "SELECT FROM"));
            server.execute(
                "UPDATE s6.t SET n = 1 WHERE id % 10 = 0", "DELETE FROM s7.t WHERE id < 9");
            rig.startNodes();
            rig.watch().await("the rewrite is noticed", () -> generation(rig, "s6") != rewritten);
            rig.run("status", "--wait-live", "180").succeeded();
          });
      rig.run("verify").succeeded();
      assertThat(generation(rig, "s9")).isEqualTo(clustered);
    }
  }

  private static long generation(Rig rig, String schema) {
    return lanes(rig).stream()
        .filter(lane -> lane.placement().table().schema().equals(schema))
        .mapToLong(LaneProgress::generation)
        .sum();
  }

  @Test
  void onlyAChangeOfRowsCostsACopyOrStopsItsTable() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("source.on_schema_change", "stop").build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.checker()
          .rebase(() ->
              server.execute(
                  TABLES, "CREATE TABLE u AS TABLE t", "ALTER TABLE u REPLICA IDENTITY FULL"));
      rig.set("source.exclude", List.of("public.u"));
      rig.startNodes();
      rig.run("status", "--wait-live", "180").succeeded();
      assertThat(lanes(rig)).hasSizeLessThan(2);
      rig.killNodes();
      rig.set("source.exclude", List.of("public.none"));
      rig.startNodes();
      assertThat(rig.assertExact().tables()).isEqualTo(2);

      server.execute("ALTER TABLE t ADD c text", "UPDATE t SET c = 'new' WHERE id < 10");
      assertThat(rig.assertExact().recopies()).isZero();

      rig.checker().rebase(() -> server.execute("ALTER TABLE t DROP note"));
      rig.watch()
          .await(
              "the table stops",
              () -> lanes(rig).stream().anyMatch(lane -> lane.state() == TableState.FAILED));
      rig.watch().awaitCaughtUp();
      assertThat(lanes(rig).toString()).contains("FAILED", "resnapshot", "LIVE");
      rig.run("resnapshot", "public.t").succeeded();
      rig.watch().awaitCaughtUp();
      assertThat(rig.assertExact().recopies()).isOne();
    }
  }

  private static long partlyCopied(Rig rig) {
    return lanes(rig).stream()
        .filter(lane -> lane.state() == TableState.COPYING && lane.copiedRows() > 0)
        .count();
  }

  private static List<LaneProgress> lanes(Rig rig) {
    return rig.watch().shards().stream().flatMap(shard -> shard.lanes().stream()).toList();
  }

  private static void inEachSchema(
      PostgresServer server, java.util.function.IntFunction<String> sql) {
    server.execute(
        IntStream.range(0, MIGRATIONS.size())
            .mapToObj(index -> "SET search_path = s" + index + ";" + sql.apply(index))
            .toArray(String[]::new));
  }
}
