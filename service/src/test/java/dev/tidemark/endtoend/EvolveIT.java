package dev.tidemark.endtoend;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.RigBuilder;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Migrations under {@code on_schema_change = "evolve"}, on PostgreSQL. */
class EvolveIT {
  private static final String TABLES =
      """
      CREATE TABLE keyed (memo text, a int, b int, qty int, PRIMARY KEY (a, b));
      CREATE TABLE keyless (memo text, a int, b int, qty int);
      ALTER TABLE keyed REPLICA IDENTITY FULL;
      ALTER TABLE keyless REPLICA IDENTITY FULL;
      INSERT INTO keyed SELECT 'm' || n, n, n % 7, n % 5 FROM generate_series(1, 3000) n;
      INSERT INTO keyless SELECT 'm' || n, n % 100, n % 3, 1 FROM generate_series(1, 3000) n
      """;

  @ParameterizedTest
  @ValueSource(strings = {"json", "arrow", "debezium"})
  void routineMigrationsAndALaterRepairSendNoRowAgain(String format) {
    boolean altersKeys = !format.equals("debezium");
    try (Rig rig =
        evolving()
            .set("source.on_schema_change", altersKeys ? "evolve" : "evolve_silently")
            .set("output.format", format)
            .set("tables.\"public.*\".partitions", 3)
            .build()) {
      rig.checker().sinkByKey();
      start(rig, TABLES + (altersKeys ? "" : "; DROP TABLE keyless"));
      List<String> tables = altersKeys ? List.of("keyed", "keyless") : List.of("keyed");
      long before = records(rig);

      for (String table : tables) {
        migrate(
            rig,
            """
            ALTER TABLE %1$s ADD lost boolean NOT NULL DEFAULT false;
            ALTER TABLE %1$s ALTER lost DROP DEFAULT;
            ALTER TABLE %1$s RENAME qty TO units;
            ALTER TABLE %1$s DROP memo, ADD memo text DEFAULT 'none'
            """
                .formatted(table));
        sql(rig, "UPDATE %s SET units = 9 WHERE a = 1 AND b = 1".formatted(table));
      }
      long alters = altersKeys ? 2 * 3 * 3 : 0;
      long updates = altersKeys ? 11 : 1;
      assertThat(records(rig)).isEqualTo(before + alters + updates);

      // The repair must find each row as it is now, and in the lane that it has had.
      rig.run("resnapshot", "--all").succeeded();
      assertThat(records(rig)).isEqualTo(before + alters + updates);
      assertThat(rig.run("verify").succeeded().out()).doesNotContain("digest");
      rig.assertExact();
    }
  }

  @Test
  void aRenamedKeyColumnLeavesEveryRowInItsLane() {
    try (Rig rig = evolving().set("tables.\"public.*\".partitions", 3).build()) {
      start(rig, TABLES);
      sql(rig, "ALTER TABLE keyed RENAME a TO z", "ALTER TABLE keyless RENAME a TO z");
      rig.run("resnapshot", "--all").succeeded();

      assertThat(ops(rig, "keyed")).isEqualTo(Map.of("read", 3000L, "alter", 3L));
      assertThat(ops(rig, "keyless")).isEqualTo(Map.of("read", 3000L, "alter", 3L));
      rig.run("verify").succeeded();
    }
  }

  @Test
  void aDefaultHasTheTextOfACopyWhateverTheMigrationsSettings() {
    try (Rig rig = evolving().build()) {
      start(rig, TABLES + "; CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN day AS date");
      migrate(
          rig,
          """
          SET LOCAL extra_float_digits = 0; SET LOCAL DateStyle = German; SET LOCAL TimeZone = 'Asia/Tokyo';
          SET LOCAL bytea_output = escape; SET LOCAL IntervalStyle = sql_standard;
          ALTER TABLE keyed ADD f float8 DEFAULT 0.1::float8 + 0.2::float8, ADD d day DEFAULT '2027-01-05',
            ADD at timestamptz DEFAULT now(), ADD raw bytea DEFAULT 'a', ADD span interval DEFAULT '1 day 2 hours',
            ADD m mood DEFAULT 'glad', ADD list text[] DEFAULT '{"a b",NULL}', ADD j jsonb DEFAULT '{"k": "\\""}',
            ADD empty text DEFAULT '', ADD big bigint DEFAULT -9223372036854775807
          """);
      sql(rig, "DELETE FROM keyed WHERE a = 1");
      rig.run("verify").succeeded();

      // The fingerprints that follow must find nothing to read again.
      long generation = generation(rig);
      migrate(rig, "ALTER TABLE keyed DROP m");
      long altered = generation(rig);
      sql(rig, "SELECT pg_sleep(3)");
      assertThat(generation(rig)).isEqualTo(altered).isGreaterThan(generation);
      assertThat(ops(rig, "keyed")).isEqualTo(Map.of("read", 3000L, "alter", 2L, "delete", 1L));
      rig.run("verify").succeeded();
    }
  }

  @Test
  void aDebeziumTableGetsAnUpdateForEachRowThatAMigrationChanges() {
    try (Rig rig =
        evolving()
            .set("output.format", "debezium")
            .set("tables.\"public.*\".partitions", 3)
            .build()) {
      rig.checker().sinkByKey();
      start(rig, TABLES + "; DROP TABLE keyless");
      List<String> migrations =
          List.of(
              "ADD lost boolean DEFAULT false",
              "RENAME qty TO units",
              "ADD qty int",
              "ALTER memo TYPE int USING length(memo)",
              "ALTER memo TYPE date USING date '2027-01-01' + memo");
      for (String migration : migrations) {
        migrate(rig, "ALTER TABLE keyed " + migration);
        rig.run("status", "--wait-live", "150").succeeded();
      }
      migrate(rig, "ALTER TABLE keyed DROP lost");
      rig.run("resnapshot", "--all").succeeded();

      assertThat(ops(rig, "keyed")).isEqualTo(Map.of("r", 3000L, "u", 3000L * migrations.size()));
      rig.run("verify").succeeded();
      rig.assertExact();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "arrow"})
  void aRetypedColumnKeepsItsValuesUntilTheRepairReplacesThem(String format) {
    try (Rig rig = evolving().set("output.format", format).build()) {
      start(rig, TABLES + "; CREATE INDEX ON keyless (memo)");
      long before = records(rig);

      migrate(rig, "ALTER TABLE keyed ALTER memo TYPE char(4) USING left(memo, 4)");
      migrate(rig, "ALTER TABLE keyless ALTER memo TYPE numeric USING substr(memo, 2)::numeric");

      // Only m100 to m999 have four characters.
      assertThat(records(rig)).isEqualTo(before + 2 * (3000 - 900) + 2 * 3000);
      rig.run("verify").succeeded();
      rig.assertExact();
    }
  }

  @Test
  void aRewriteSendsOnlyTheRowsThatDifferUnlessTheirValuesGetAnotherKind() {
    try (Rig rig = evolving().build()) {
      start(rig, TABLES);
      migrate(rig, "ALTER TABLE keyed ALTER a TYPE bigint, DROP memo");
      assertThat(ops(rig, "keyed")).isEqualTo(Map.of("read", 3000L, "alter", 1L));

      migrate(rig, "ALTER TABLE keyed ALTER qty TYPE text USING CASE WHEN a <= 10 THEN 'few' END");
      assertThat(ops(rig, "keyed")).isEqualTo(Map.of("read", 6000L, "alter", 1L, "truncate", 1L));
      rig.run("verify").succeeded();
      rig.assertExact();
    }
  }

  @Test
  void aDebeziumUpdateAfterAFinerScaleHasTheOldNumber() {
    try (Rig rig = evolving().set("output.format", "debezium").build()) {
      rig.checker().sinkByKey();
      start(rig, TABLES + "; DROP TABLE keyless");
      for (String type : List.of("numeric(12, 2)", "numeric(14, 4)")) {
        migrate(rig, "ALTER TABLE keyed ALTER qty TYPE " + type);
        rig.run("status", "--wait-live", "150").succeeded();
      }
      rig.run("resnapshot", "--all").succeeded();

      assertThat(records(rig)).isEqualTo(3 * 3000);
      assertThat(new TopicAccess(rig).read("rig.public.keyed").stream().skip(3000))
          .allMatch(update -> update.at("/before/qty").equals(update.at("/after/qty")));
      rig.run("verify").succeeded();
      rig.assertExact();
    }
  }

  @Test
  void statusSaysWhyATableIsReadAgain() {
    try (Rig rig = evolving().build()) {
      start(rig, TABLES);
      rig.run("pause").succeeded();
      sql(rig, "ALTER TABLE keyed ALTER qty TYPE bigint");
      rig.watch()
          .await(
              "it is read again",
              () -> lanes(rig).stream().anyMatch(lane -> lane.state().hasCopy()));

      JsonNode tables = rig.run("status", "--json").json().get("tables");
      assertThat(tables.valueStream().map(table -> table.get("recopy").toString()))
          .containsExactly("\"schema\"", "null");
      assertThat(rig.run("status").out()).containsOnlyOnce("read again because a migration");

      rig.run("resume").succeeded();
      assertThat(rig.run("status", "--wait-live", "150").succeeded().out())
          .doesNotContain("read again");
    }
  }

  @Test
  void aCopyGoesOnWhereItWas() {
    try (Rig rig = evolving().set("copy.chunk_mb", 0.1).set("source.max_read_mb_s", 1).build()) {
      migrate(
          rig,
          """
          CREATE TABLE keyed (memo text, a int PRIMARY KEY); ALTER TABLE keyed REPLICA IDENTITY FULL;
          INSERT INTO keyed SELECT repeat('m', 100), n FROM generate_series(1, 100000) n
          """);
      rig.startNodes();
      rig.watch()
          .await(
              "a part is copied",
              () -> lanes(rig).stream().anyMatch(lane -> lane.copiedRows() > 0));
      rig.run("pause").succeeded();
      assertThat(lanes(rig)).allMatch(lane -> lane.state() == TableState.COPYING);
      migrate(
          rig,
          "ALTER TABLE keyed DROP memo, ADD qty int DEFAULT 1; UPDATE keyed SET qty = 2 WHERE a IN (1, 100000)");
      rig.run("resume").succeeded();

      assertThat(ops(rig, "keyed"))
          .containsEntry("read", 100_000L)
          .containsEntry("alter", 1L)
          .doesNotContainKeys("truncate", "delete");
      rig.run("verify").succeeded();
      rig.assertExact();
    }
  }

  @Test
  void anExcludedColumnsDefaultReachesNoTopic() {
    try (Secrets secrets = new Secrets(1)) {
      secrets.createCards("cards");
      secrets.exclude(Map.of("cards", List.of("pan")));
      secrets.rig.startNodes();
      secrets.awaitLive();
      secrets.sql(
          "ALTER TABLE cards DROP pan, ADD pan text DEFAULT 'withheld', ADD qty int DEFAULT 1");
      secrets.awaitLive();

      secrets.assertNoLeak();
      secrets.rig.run("verify").succeeded();
    }
  }

  @Test
  void verifyTakesTheSourcesWordOnlyIfItHasNotSeenTheWholeTopic() {
    try (Rig rig = evolving().set("kafka.properties.\"topic.retention.ms\"", "86400000").build()) {
      start(rig, TABLES);
      sql(rig, "ALTER TABLE keyed DROP memo");
      rig.run("verify").succeeded();
      sql(rig, "ALTER TABLE keyless DROP memo");
      rig.watch().awaitCaughtUp();
      new TopicAccess(rig).empty("rig.public.keyed");
      new TopicAccess(rig).empty("rig.public.keyless");
      sql(rig, "DELETE FROM keyed WHERE a = 1", "DELETE FROM keyless WHERE a = 1");

      assertThat(rig.run("verify", "keyed").succeeded().out())
          .contains("by its digest")
          .doesNotContain("word");
      assertThat(rig.run("verify", "keyless").succeeded().out())
          .contains("has taken the source's word");
      sql(rig, "UPDATE keyless SET qty = 2 WHERE a = 2");
      assertThat(rig.run("verify", "keyless").succeeded().out()).contains("exact since position");

      // A default that changes by hand is in no log, and leaves the number of rows as it is.
      sql(rig, "ALTER TABLE keyless ADD n int DEFAULT 1");
      rig.run("verify", "keyless").succeeded();
      sql(
          rig,
          """
          CREATE TEMP TABLE other (); ALTER TABLE other ADD n int DEFAULT 2;
          UPDATE pg_attribute own SET attmissingval = other.attmissingval FROM pg_attribute other
          WHERE own.attrelid = 'keyless'::regclass AND other.attrelid = 'other'::regclass
            AND own.attname = 'n' AND other.attname = 'n'
          """);
      assertThat(rig.run("verify", "keyless").code()).isEqualTo(1);
    }
  }

  private static RigBuilder evolving() {
    return Rig.on(Kind.POSTGRES).nodes(1);
  }

  private static void start(Rig rig, String tables) {
    migrate(rig, tables);
    rig.startNodes();
    rig.run("status", "--wait-live", "150").succeeded();
  }

  private static void migrate(Rig rig, String transaction) {
    rig.checker().rebase(() -> sql(rig, transaction));
  }

  private static void sql(Rig rig, String... statements) {
    ((TestPostgres) rig.source()).server().execute(statements);
  }

  private static List<LaneProgress> lanes(Rig rig) {
    return rig.watch().shards().stream().flatMap(shard -> shard.lanes().stream()).toList();
  }

  private static long records(Rig rig) {
    rig.run("status", "--wait-live", "150").succeeded();
    rig.watch().awaitCaughtUp();
    return lanes(rig).stream().mapToLong(LaneProgress::seq).sum();
  }

  private static long generation(Rig rig) {
    rig.watch().awaitCaughtUp();
    return lanes(rig).stream().mapToLong(LaneProgress::generation).max().orElseThrow();
  }

  private static Map<String, Long> ops(Rig rig, String table) {
    rig.run("status", "--wait-live", "150").succeeded();
    List<JsonNode> records = new TopicAccess(rig).read("rig.public." + table);
    return records.stream().collect(groupingBy(record -> record.get("op").asString(), counting()));
  }
}
