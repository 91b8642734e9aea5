package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.Outcome;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.load.Traffic;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The fraud consumer, as a process of its own, against what the source told its writers. */
class FraudConsumerIT {
  private static final Table LEDGER =
      new Table("ledger", RowShape.LEDGER, Layout.REPEATING, 120_000, 1);
  private static final Table ORDERS = new Table("orders", RowShape.ORDER, Layout.KEYED, 20_000, 1);

  private JavaProcess consumer;

  @Test
  void seesEveryChangeOnceDuringTheCopyAndThroughKills() {
    Map<Long, Long> committed = new ConcurrentHashMap<>();
    try (Rig rig =
        Rig.on(TestSource.Kind.POSTGRES)
            .tables(LEDGER, ORDERS)
            .set("output.events", true)
            .set("copy.chunk_mb", 0.05)
            .set("source.max_read_mb_s", 1)
            .build()) {
      rig.startNodes();
      rig.watch()
          .await(
              "both are captured",
              () -> rig.watch().copiedRows(LEDGER) > 0 && rig.watch().copiedRows(ORDERS) > 0);
      rig.run("pause").succeeded();
      start(rig);
      try (Traffic traffic =
          rig.load()
              .start(
                  1_000,
                  (_, outcome) -> {
                    if (outcome instanceof Outcome.Acknowledged(long txid, long rows) && rows > 0) {
                      committed.put(txid, rows);
                    }
                  })) {
        awaitMoreVerdicts(rig);
        rig.run("resume").succeeded();
        consumer.kill();
        start(rig);
        rig.watch().mergerOf(LEDGER).kill();
        awaitMoreVerdicts(rig);
        consumer.kill();
        start(rig);
        rig.run("status", "--wait-live", "150").succeeded();
        awaitMoreVerdicts(rig);
        assertThat(traffic.writes()).isPositive();
      }
      long last =
          Long.parseLong(
              ((TestPostgres) rig.source())
                  .server()
                  .query(
                      "INSERT INTO ledger VALUES (1, 1, 9000, true, now()) RETURNING txid_current()"));
      committed.put(last, 1L);
      await(
          rig,
          "the last change",
          () ->
              verdicts(rig).stream()
                  .anyMatch(line -> line.matches("review \\d+ " + last + " INSERT public.ledger")));
      long changes = committed.values().stream().mapToLong(Long::longValue).sum();
      await(rig, "every change", () -> verdicts(rig).size() >= changes);

      List<String[]> verdicts = verdicts(rig).stream().map(line -> line.split(" ")).toList();
      assertThat(
              verdicts.stream()
                  .collect(
                      Collectors.groupingBy(
                          fields -> Long.valueOf(fields[2]), Collectors.counting())))
          .isEqualTo(committed);
      for (Table table : List.of(LEDGER, ORDERS)) {
        assertThat(
                verdicts.stream()
                    .filter(fields -> fields[4].equals(table.tableName().toString()))
                    .map(fields -> Long.valueOf(fields[1])))
            .isNotEmpty()
            .isSorted();
      }
      assertThat(verdicts.stream().map(fields -> fields[0])).contains("pass", "review");
      // The others changed rows that were yet to be copied.
      long inOwnTopics =
          Stream.of(LEDGER, ORDERS)
              .flatMap(table -> new TopicAccess(rig).read(TopicAccess.of(table)).stream())
              .filter(record -> record.has("txid") && !record.has("origin"))
              .count();
      assertThat(inOwnTopics).isStrictlyBetween(100L, verdicts.size() - 100L);
    } finally {
      if (consumer != null) {
        consumer.kill();
      }
    }
  }

  private void start(Rig rig) {
    consumer =
        JavaProcess.start(
            rig.directory().resolve("fraud.log"),
            List.of("-Xmx128m"),
            Map.of(),
            FraudConsumer.class.getName(),
            List.of(
                rig.bootstrap(),
                rig.directory().resolve("fraud").toString(),
                TopicAccess.of(LEDGER) + ".events",
                TopicAccess.of(ORDERS) + ".events"));
  }

  private void awaitMoreVerdicts(Rig rig) {
    int target = verdicts(rig).size() + 1_500;
    await(rig, "more verdicts", () -> verdicts(rig).size() >= target);
  }

  private void await(Rig rig, String what, BooleanSupplier condition) {
    rig.watch()
        .await(
            what,
            () -> {
              assertThat(consumer.isAlive()).as(consumer::output).isTrue();
              return condition.getAsBoolean();
            });
  }

  private static List<String> verdicts(Rig rig) {
    Path file = rig.directory().resolve("fraud/verdicts");
    try {
      return Files.exists(file) ? Files.readAllLines(file) : List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
