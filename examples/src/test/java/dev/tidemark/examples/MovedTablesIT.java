package dev.tidemark.examples;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Change;
import dev.tidemark.client.Subscription;
import dev.tidemark.client.SubscriptionBuilder;
import dev.tidemark.client.TablePosition;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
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
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A table is attached, detached and attached again while it is written to all the time. */
class MovedTablesIT {
  private static final String TABLE = "public.day";

  @AutoClose
  private final Rig rig =
      Rig.on(TestSource.Kind.POSTGRES)
          .nodes(2)
          .set("tables.\"public.scans\".topic", "scans")
          .set("tables.\"public.day\".partitions", 2)
          .build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final AtomicLong written = new AtomicLong();
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final List<Change> mirror = new ArrayList<>();

  @Test
  void aMovedTablesRowsAndEventsAreExactForTheClientAndTheChecker() {
    rig.startNodes();
    awaitLive();
    server.execute(
        "CREATE TABLE scans (id bigint PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE first PARTITION OF scans FOR VALUES FROM (-9) TO (0); INSERT INTO scans VALUES (-1)",
        "CREATE TABLE day (LIKE scans INCLUDING ALL)");
    awaitLive();
    CompletableFuture<Void> writer = CompletableFuture.runAsync(this::write);
    String attach = "ALTER TABLE scans ATTACH PARTITION day FOR VALUES FROM (0) TO (MAXVALUE)";
    try (Subscription rows = wanted().open()) {
      for (String move : List.of(attach, "ALTER TABLE scans DETACH PARTITION day", attach)) {
        server.execute(move);
        awaitLive();
        long least = written.get();
        follow(rows, table -> table.exact() && mirror.size() >= least);
      }
      stopped.set(true);
      writer.join();
      follow(rows, table -> table.exact() && mirror.size() >= written.get());
    }
    List<Long> ids = LongStream.rangeClosed(1, written.get()).boxed().toList();
    assertThat(mirror).map(MovedTablesIT::id).containsExactlyInAnyOrderElementsOf(ids);

    mirror.clear();
    try (Subscription events = wanted().events().open()) {
      follow(events, table -> table.gapPos().isEmpty() && mirror.size() >= written.get());
    }
    assertThat(mirror).map(MovedTablesIT::id).isEqualTo(ids);
    assertThat(rig.assertExact().events()).isGreaterThanOrEqualTo(written.get() / 2);
    assertThat(rig.run("verify").succeeded().out()).startsWith("Exact");
  }

  private void write() {
    while (!stopped.get()) {
      // An insert locks the partition and then its parent, which can deadlock with a detach.
      server.execute(
          "BEGIN; LOCK ONLY scans IN ACCESS SHARE MODE; INSERT INTO day VALUES (%d); COMMIT"
              .formatted(written.get() + 1));
      written.incrementAndGet();
    }
  }

  private void follow(Subscription from, Predicate<TablePosition> done) {
    Programs.await(
        "the table is whole",
        () -> {
          Batch batch = from.poll(Duration.ofSeconds(1));
          for (Change change : batch.changes()) {
            if (change.op() == Change.Op.TRUNCATE) {
              mirror.removeIf(row -> row.lane() == change.lane());
            } else {
              mirror.add(change);
            }
          }
          return batch.cut().map(cut -> cut.tables().get(TABLE)).filter(done).isPresent();
        });
  }

  private static Long id(Change change) {
    return (Long) requireNonNull(change.after()).get("id");
  }

  private SubscriptionBuilder wanted() {
    return Subscription.to(Rig.NAME, Map.of("bootstrap.servers", rig.bootstrap()))
        .tables(List.of(TABLE));
  }

  private void awaitLive() {
    rig.run("status", "--wait-live", "150").succeeded();
  }
}
