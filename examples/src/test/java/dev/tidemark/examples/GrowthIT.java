package dev.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.client.SubscriptionBuilder;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An edit of the config and a rolling restart, under writes and with a node killed on the way. */
class GrowthIT {
  private static final List<String> TABLES = List.of("wide", "keyed", "other");
  private static final List<String> READABLE = List.of("public.wide", "public.other");

  @AutoClose
  private final Rig rig =
      Rig.on(TestSource.Kind.POSTGRES)
          .nodes(3)
          .set("shards", 2)
          .set("tables.\"public.keyed\".format", "debezium")
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final AtomicLong written = new AtomicLong();
  private final AtomicBoolean stopped = new AtomicBoolean();

  @Test
  void theOtherTablesNoticeNothingAndTheClientMissesNoEvent() {
    rig.startNodes();
    awaitLive();
    TABLES.forEach(table -> server.execute("CREATE TABLE " + table + " (id bigint PRIMARY KEY)"));
    awaitLive();
    CompletableFuture<Void> writer = CompletableFuture.runAsync(this::write);

    try (Subscription rows = wanted().open();
        Subscription events = wanted().events().open()) {
      List<Change> changes = new ArrayList<>();
      List<Change> told = new ArrayList<>();
      follow(rows, changes, cut -> cut.isExact() && !changes.isEmpty());
      follow(events, told, _ -> !told.isEmpty());

      grow();
      stopped.set(true);
      writer.join();

      List<Long> ids = LongStream.rangeClosed(1, written.get()).boxed().toList();
      follow(events, told, _ -> told.size() >= 2 * ids.size());
      follow(
          rows,
          changes,
          cut ->
              cut.isExact()
                  && rowsOf("public.other", changes).size() >= ids.size()
                  && rowsOf("public.wide", changes).size() >= ids.size());
      for (String table : READABLE) {
        assertThat(rowsOf(table, told)).isEqualTo(ids);
        assertThat(rowsOf(table, changes).stream().sorted()).isEqualTo(ids);
      }
      assertThat(changes)
          .filteredOn(change -> change.table().equals("public.other"))
          .allMatch(change -> change.op() == Change.Op.INSERT || change.op() == Change.Op.READ)
          .hasSize(ids.size());
    }

    assertThat(rig.assertExact().gaps()).isZero();
    assertThat(rig.run("verify").succeeded().out()).contains("\nExact: 3 tables");
    assertThat(
            rig.watch().shards().stream()
                .flatMap(shard -> shard.lanes().stream())
                .map(lane -> lane.placement().topic() + " " + lane.placement().lanes())
                .distinct())
        .contains("rig.public.wide 4", "wider 3", "rig.public.other 1");
  }

  private void grow() {
    rig.set("shards", 4);
    rig.set("tables.\"public.wide\".partitions", 4);
    rig.set("tables.\"public.keyed\".partitions", 3);
    rig.set("tables.\"public.keyed\".topic", "wider");

    // The coordinator goes last, so the pipeline begins to grow only after the restarts.
    TestNode last = rig.watch().nodeWith("coordinator");
    for (TestNode node : rig.nodes()) {
      if (!node.equals(last)) {
        node.stop();
        rig.startNodes();
      }
    }
    last.stop();
    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      Programs.await(
          "it has begun to grow",
          () ->
              pipeline
                  .binding()
                  .map(bound -> bound.history().shards())
                  .filter(shards -> shards.journaled() == 4)
                  .isPresent());
    }
    rig.watch().nodeWith("coordinator").kill();
    rig.startNodes();
    awaitLive();

    long least = written.get() + 50;
    Programs.await("more writes", () -> written.get() >= least);
  }

  private void write() {
    while (!stopped.get()) {
      String rows =
          " SELECT generate_series(%d, %d)".formatted(written.get() + 1, written.get() + 5);
      server.execute(
          TABLES.stream()
              .map(table -> "INSERT INTO " + table + rows)
              .collect(Collectors.joining(";")));
      written.addAndGet(5);
    }
  }

  private static void follow(Subscription from, List<Change> changes, Predicate<Cut> done) {
    Programs.await(
        "a cut with all changes",
        () -> {
          Batch batch = from.poll(Duration.ofSeconds(1));
          changes.addAll(batch.changes());
          batch
              .cut()
              .ifPresent(cut -> {
                assertThat(cut.gapPos()).isEmpty();
                assertThat(cut.tables().values()).allMatch(table -> table.gapPos().isEmpty());
              });
          return batch.cut().filter(done).isPresent();
        });
  }

  private static List<Long> rowsOf(String table, List<Change> changes) {
    List<Change> rows = new ArrayList<>();
    for (Change change : changes.stream().filter(one -> one.table().equals(table)).toList()) {
      if (change.op() == Change.Op.TRUNCATE) {
        rows.removeIf(row -> row.lane() == change.lane());
      } else {
        rows.add(change);
      }
    }
    return rows.stream().map(row -> (Long) row.after().get("id")).toList();
  }

  private SubscriptionBuilder wanted() {
    return Subscription.to(Rig.NAME, Map.of("bootstrap.servers", rig.bootstrap())).tables(READABLE);
  }

  private void awaitLive() {
    rig.run("status", "--wait-live", "90").succeeded();
  }
}
