package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.client.TablePosition;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestMirror;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The manual's ways of keeping the rows of partitions that the source lets go of. */
class HistoryIT {
  private static final int DAYS = 6;

  private Rig rig;
  private PostgresServer server;
  private TestMirror mirror;

  @Test
  void theManualPrintsTheRecipeThatIsTested() throws IOException {
    String recipe =
        Files.readString(Path.of("src/main/java/dev/tidemark/examples/RowArchive.java"));
    assertThat(Files.readString(Path.of("../docs/consuming.md")))
        .contains(recipe.substring(recipe.indexOf("final class")));
  }

  @ParameterizedTest
  @CsvSource({"json, 1", "arrow, 2"})
  void noRowOfADroppedPartitionIsLost(String format, int lanes) {
    try (Rig started =
        Rig.on(TestSource.Kind.POSTGRES)
            .nodes(1)
            .set("output.format", format)
            .set("output.topic", "freight.{root}")
            .set("tables.\"public.day*\".partitions", lanes)
            .build()) {
      rig = started;
      server = ((TestPostgres) rig.source()).server();
      createDays();
      mirror = new TestMirror(rig, "mirror");
      mirror.start();
      mirror.await("SELECT count(*) FROM day1", "100");
      mirror.killAll();
      mirror.start("--keep-dropped");

      // Each entry has the number of rows and the sum of their values.
      Map<String, String> expected = new TreeMap<>();
      expected.put("dropped day1", "99 4950");
      expected.put("dropped day2", "100 5050");
      expected.put("recopy day4", "100 5050");
      expected.put("dropped renamed", "100 5050");
      Map<String, String> archived = Map.copyOf(expected);
      Stream.of("day2", "day3", "day6").forEach(day -> expected.put("present " + day, "100 5050"));
      expected.put("present day4", "1 7");

      RowArchive running = new RowArchive();
      try (Subscription history = open()) {
        follow(history, running, Cut::isExact);
        letPartitionsGo();
        follow(history, running, HistoryIT::hasTheLastTable);
      }
      assertThat(summary(running)).isEqualTo(expected);

      rig.watch().await("the dropped tables have left the reports", () -> lanes() == 4L * lanes);
      RowArchive late = new RowArchive();
      try (Subscription history = open()) {
        follow(history, late, HistoryIT::hasTheLastTable);
      }
      assertThat(summary(late)).isEqualTo(expected);

      mirror.await("SELECT count(*) FROM day4 WHERE n = 7 AND day = 44", "1");
      for (Map.Entry<String, String> kept : archived.entrySet()) {
        mirror.await(
            """
            SELECT count(*) || ' ' || sum(n) FROM scans s JOIN tidemark_mirror.dropped ON relation = s.tableoid
            WHERE replace(origin || ' ' || name, 'public.', '') = '%s'
            """
                .formatted(kept.getKey()),
            kept.getValue());
      }
      mirror.await("SELECT count(*) FROM scans WHERE done IS NULL", "600");
      mirror.await("SELECT count(*) FROM day2", "100");
      rig.run("verify").succeeded();
      mirror.verify().succeeded();
    } finally {
      if (mirror != null) {
        mirror.killAll();
      }
    }
  }

  @Test
  void heldRowsStayThoughARestoreGivesTheirTablesIdToAnother() {
    try (Rig started = Rig.on(TestSource.Kind.POSTGRES).nodes(1).build()) {
      rig = started;
      server = ((TestPostgres) rig.source()).server();
      rig.startNodes();
      createTable("steady", 1);
      awaitLive();
      Path backup = rig.directory().resolve("backup");
      whileAllIsDown(() -> Programs.copy(server.dataDirectory(), backup));
      long firstId = createTable("first", 2);
      rig.startNodes();
      awaitLive();
      rig.run("pause", "public.first").succeeded();
      rig.run("resnapshot", "--fresh", "public.first").succeeded();
      RowArchive running = new RowArchive();
      try (Subscription history = open()) {
        follow(history, running, _ -> summary(running).containsKey("recopy first"));
        whileAllIsDown(() -> Programs.copy(backup, server.dataDirectory()));
        assertThat(createTable("second", 3)).isEqualTo(firstId);
        rig.startNodes();
        Programs.await(
            "the restore is seen",
            () -> rig.run("status", "--wait-live", "5").err().contains("new-epoch"));
        rig.run("new-epoch", "--yes").succeeded();
        awaitLive();
        follow(history, running, cut -> cut.isExact() && cut.tables().containsKey("public.second"));
      }

      assertThat(summary(running))
          .isEqualTo(
              Map.of("present steady", "1 1", "recopy first", "1 2", "present second", "1 3"));
    }
  }

  /** Returns its id. */
  private long createTable(String name, int value) {
    server.execute(
        "CREATE TABLE %1$s AS SELECT %2$d AS n; ALTER TABLE %1$s REPLICA IDENTITY FULL"
            .formatted(name, value));
    return Long.parseLong(server.query("SELECT '%s'::regclass::oid".formatted(name)));
  }

  private void whileAllIsDown(Runnable action) {
    rig.killNodes();
    server.stop();
    action.run();
    server.resume();
  }

  private void createDays() {
    server.execute("CREATE TABLE scans (day int, n int) PARTITION BY LIST (day)");
    for (int day = 1; day <= DAYS; day++) {
      server.execute(
          """
          CREATE TABLE day%1$d PARTITION OF scans FOR VALUES IN (%1$d);
          ALTER TABLE day%1$d REPLICA IDENTITY FULL;
          INSERT INTO scans SELECT %1$d, n FROM generate_series(1, 100) n
          """
              .formatted(day));
    }
    rig.startNodes();
    awaitLive();
  }

  private void letPartitionsGo() {
    server.execute(
        "DELETE FROM day1 WHERE n = 100",
        "DROP TABLE day1",
        "ALTER TABLE scans DETACH PARTITION day2",
        "ALTER TABLE day5 RENAME TO renamed");
    rig.run("resnapshot", "--fresh", "public.day3").succeeded();
    awaitLive();
    server.execute("DROP TABLE renamed");

    rig.run("pause", "public.day4").succeeded();
    rig.run("resnapshot", "--fresh", "public.day4").succeeded();
    mirror.await("SELECT state FROM tidemark_mirror.tables WHERE name = 'public.day4'", "copying");
    mirror.killAll();
    mirror.start("--keep-dropped");
    server.execute("DROP TABLE day4");
    rig.run("resume").succeeded();
    server.execute(
        "CREATE TABLE day4 PARTITION OF scans FOR VALUES IN (44); INSERT INTO scans VALUES (44, 7)",
        "ALTER TABLE scans ADD done boolean");
    awaitLive();
  }

  private static boolean hasTheLastTable(Cut cut) {
    TablePosition last = cut.tables().get("public.day4");
    return cut.isExact() && last.exact() && last.schema().orElseThrow().columns().size() == 3;
  }

  private Subscription open() {
    return Subscription.to(Rig.NAME, Map.of("bootstrap.servers", rig.bootstrap())).history().open();
  }

  private static void follow(Subscription history, RowArchive archive, Predicate<Cut> done) {
    Programs.await(
        "the history is read",
        () -> {
          Batch batch = history.poll(Duration.ofSeconds(1));
          batch.changes().forEach(archive::apply);
          return batch.cut().filter(done).isPresent();
        });
  }

  private static Map<String, String> summary(RowArchive kept) {
    Map<String, List<Long>> values = new TreeMap<>();
    kept.present.forEach((lane, rows) -> add(values, "present " + lane.table(), rows));
    kept.archive.forEach(old ->
        add(values, old.why().name().toLowerCase(Locale.ROOT) + " " + old.table(), old.rows()));
    Map<String, String> summary = new TreeMap<>();
    values.forEach((name, all) ->
        summary.put(
            name.replace("public.", ""),
            all.size() + " " + all.stream().mapToLong(Long::longValue).sum()));
    return summary;
  }

  private static void add(
      Map<String, List<Long>> values, String name, Map<Map<String, Object>, Long> rows) {
    rows.forEach((row, count) -> {
      assertThat(count).isOne();
      values.computeIfAbsent(name, _ -> new ArrayList<>()).add((Long) row.get("n"));
    });
  }

  private long lanes() {
    return rig.watch().shards().stream().mapToLong(shard -> shard.lanes().size()).sum();
  }

  private void awaitLive() {
    rig.run("status", "--wait-live", "150").succeeded();
  }
}
