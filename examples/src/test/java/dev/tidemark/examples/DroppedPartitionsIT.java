package dev.tidemark.examples;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Change;
import dev.tidemark.client.Subscription;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Dropped tables leave the pipeline's state, and consumers lose nothing by that. */
class DroppedPartitionsIT {
  private static final int DAYS = 20;

  @Test
  void areForgottenAndTheirNamesCanComeBack() {
    try (Rig rig = Rig.on(TestSource.Kind.POSTGRES).nodes(1).build();
        Pipeline pipeline = Pipeline.open(rig.config())) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      TopicAccess topics = new TopicAccess(rig);
      server.execute(
          "CREATE TABLE scans (day int) PARTITION BY LIST (day)",
          "CREATE TABLE rest PARTITION OF scans DEFAULT; ALTER TABLE rest REPLICA IDENTITY FULL");
      rig.startNodes();
      rig.run("status", "--wait-live", "150").succeeded();

      IntStream.range(0, DAYS).forEach(day -> server.execute(create(day)));
      rig.run("status", "--wait-live", "150").succeeded();
      IntStream.range(0, DAYS).forEach(day -> server.execute("DROP TABLE day" + day));
      // This one is gone before the coordinator has heard of it.
      server.execute(create(DAYS) + "DROP TABLE day" + DAYS);
      rig.watch().await("only one lane is left", () -> lanes(rig) == 1);
      assertThat(pipeline.catalog().routes()).hasSize(1);
      assertThat(rig.run("status", "--json").json().get("tables")).hasSize(1);

      topics.empty(Rig.NAME + ".progress");
      assertThat(inserted(rig, DAYS + 1))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.rangeClosed(0, DAYS).mapToObj(day -> "public.day" + day).toList());

      rig.killNodes();
      server.execute(create(0));
      rig.startNodes();
      rig.run("status", "--wait-live", "150").succeeded();
      topics.empty(Rig.NAME + "._catalog");
      rig.run("new-epoch", "--yes").succeeded();
      server.execute(
          "CREATE TABLE day1 AS SELECT 1 AS day; ALTER TABLE day1 REPLICA IDENTITY FULL");
      rig.run("status", "--wait-live", "150").succeeded();
      long base = pipeline.catalog().binding().orElseThrow().history().seqBase();
      Function<String, List<String>> records =
          table ->
              topics.read(Rig.NAME + ".public." + table).stream()
                  .map(record -> record.get("seq") + " " + record.get("op").asString())
                  .toList();
      String emptied = (base + 1) + " truncate";
      String copied = (base + 2) + " read";
      assertThat(records.apply("day0"))
          .containsExactly("1 read", "2 truncate", "3 read", emptied, copied);
      assertThat(records.apply("day1")).containsExactly("1 read", "2 truncate", emptied, copied);
      assertThat(inserted(rig, DAYS + 2)).filteredOn("public.day0"::equals).hasSize(2);
      rig.run("verify").succeeded();

      rig.killNodes();
      assertThat(rig.run("destroy").out()).contains(Rig.NAME + ".public.day7");
    }
  }

  @Test
  void theCatalogLetsGoOfThemAndStillKnowsTheirNames() {
    try (Rig rig =
            Rig.on(TestSource.Kind.POSTGRES)
                .nodes(1)
                .set("tables.\"public.day1*\".topic", "days")
                .build();
        Pipeline pipeline = Pipeline.open(rig.config())) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          "CREATE TABLE scans (day int) PARTITION BY LIST (day)",
          "CREATE TABLE rest PARTITION OF scans DEFAULT; ALTER TABLE rest REPLICA IDENTITY FULL");
      rig.startNodes();
      rig.run("status", "--wait-live", "150").succeeded();

      // Tombstones are archived by age, but for that of a shared topic's first table. The tables
      // of one drop can be buried in any order, as their shards report one by one.
      createAndDrop(rig, List.of(2, 3, 4, 1000));
      createAndDrop(rig, List.of(1005));
      createAndDrop(rig, IntStream.range(1001, 1210).filter(day -> day != 1005).boxed().toList());
      Programs.await("most are archived", () -> pipeline.catalog().tombstones().size() <= 101);
      assertThat(pipeline.catalog().tombstones().keySet().toString())
          .doesNotContain("day2", "day3", "day4", "day1005");
      rig.killNodes();
      server.execute(create(2), create(3), create(1005), create(1500));
      rig.startNodes();
      rig.run("status", "--wait-live", "150").succeeded();

      for (String table : List.of("day2", "day3", "day1005")) {
        assertThat(
                rig.run("tail", table).succeeded().out().lines().map(JsonMapper.shared()::readTree))
            .extracting(record -> record.get("seq") + " " + record.get("op").asString())
            .containsExactly("1 read", "2 truncate", "3 read");
      }
      assertThat(inserted(rig, 217)).filteredOn("public.day3"::equals).hasSize(2);
      assertThat(rig.run("tail", "day4").succeeded().out()).hasLineCount(2);
      rig.run("check").succeeded();
      rig.run("verify").succeeded();
      rig.killNodes();
      assertThat(rig.run("destroy").out()).contains(Rig.NAME + ".public.day4");
    }
  }

  private static void createAndDrop(Rig rig, List<Integer> days) {
    PostgresServer server = ((TestPostgres) rig.source()).server();
    server.execute(days.stream().map(DroppedPartitionsIT::create).collect(joining()));
    rig.run("status", "--wait-live", "150").succeeded();
    server.execute(days.stream().map(day -> "DROP TABLE day" + day).collect(joining(";")));
    rig.watch().await("only one lane is left", () -> lanes(rig) == 1);
  }

  private static long lanes(Rig rig) {
    return rig.watch().shards().stream().mapToLong(shard -> shard.lanes().size()).sum();
  }

  /** The tables of the inserts that a consumer gets which begins only now. */
  private static List<String> inserted(Rig rig, int expected) {
    List<String> tables = new ArrayList<>();
    try (Subscription events =
        Subscription.to(Rig.NAME, Map.of("bootstrap.servers", rig.bootstrap())).events().open()) {
      Programs.await(
          "the first cut",
          () -> {
            Batch batch = events.poll(Duration.ofSeconds(1));
            batch.changes().stream()
                .filter(change -> change.op() == Change.Op.INSERT)
                .forEach(change -> tables.add(change.schema().table()));
            return batch.cut().isPresent();
          });
    }
    assertThat(tables).hasSize(expected);
    return tables;
  }

  private static String create(int day) {
    return "CREATE TABLE day%d PARTITION OF scans FOR VALUES IN (%1$d); INSERT INTO scans VALUES (%1$d);"
        .formatted(day);
  }
}
