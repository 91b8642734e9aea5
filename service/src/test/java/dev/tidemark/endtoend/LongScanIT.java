package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.SlowScans;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A table is scanned slowly, its shard takes many changes meanwhile, and then its merger dies. */
class LongScanIT {
  private static final int BATCH_ROWS = 2000;
  private static final int READERS = 2;
  private static final String FILL_HOT =
      "INSERT INTO hot SELECT generate_series(1, " + BATCH_ROWS * 9 / 20 + ")";
  private static final String SCANNING =
      "SELECT 1 FROM pg_stat_activity WHERE query ~ 'COPY.*scanned' AND application_name ~ '^tidemark'";

  private SlowScans slowScans;

  @Test
  void theSuccessorDoesNotNeedTheJournalOfTheWholeScan() {
    try (Rig rig = scanning(0.3)) {
      long firstOffset = offset(rig, "_journal", OffsetSpec.latest());

      // A step is counted only at a checkpoint, so one burst of any size can be a single step.
      rig.watch()
          .await(
              "the journal is trimmed beyond the scan's start",
              () -> {
                write(rig, BATCH_ROWS, 2000);
                return offset(rig, "_journal", OffsetSpec.earliest()) > firstOffset;
              });
      rig.watch().await("the scan shows progress", () -> scanned(rig).scanPercent() > 0);
      assertThat(rig.run("status").succeeded().out()).containsPattern("scanned [0-9]+%");
      try (Pipeline pipeline = Pipeline.open(rig.config());
          var mirror = pipeline.mirrorShard(0)) {
        assertThat(mirror.windowStore().get(0)).isPresent();
      }
      killMerger(rig);

      finishScan(rig);
      rig.assertExact();
      rig.watch()
          .await(
              "the archive is deleted",
              () ->
                  offset(rig, "_windows", OffsetSpec.earliest())
                      == offset(rig, "_windows", OffsetSpec.latest()));
    }
  }

  /** Prints how long the shard stood still. The hour is at a sixteenth of 60,000 writes/s. */
  @Test
  @Tag("long")
  void theSuccessorDoesNotNeedTheJournalAfterAnHourOfChanges() {
    try (Rig rig = scanning(0.03)) {
      // The checker would hold every change.
      rig.checker().close();
      write(rig, 3750 * 3600, 100);
      assertThat(scanned(rig).copiedRows()).isZero();

      System.out.printf("the shard went on after %d ms%n", killMerger(rig));

      finishScan(rig);
      rig.run("verify").succeeded();
    }
  }

  private Rig scanning(double megabytesPerSecond) {
    Rig rig =
        Rig.on(Kind.POSTGRES)
            .nodes(3)
            .heapMegabytes(512)
            .set("shards", 1)
            .set("copy.chunk_mb", 1)
            .set("source.max_connections", 8)
            .build();
    server(rig).hidePages();
    rig.checker()
        .rebase(() ->
            server(rig)
                .execute(
                    "CREATE TABLE scanned AS SELECT n, repeat('x', 1000) FROM generate_series(1, 60000) n",
                    "CREATE TABLE busy (n int, filler text)",
                    "CREATE TABLE hot (n int PRIMARY KEY, filler text) WITH (fillfactor = 30)",
                    FILL_HOT,
                    "ALTER TABLE hot REPLICA IDENTITY FULL",
                    "ALTER TABLE scanned REPLICA IDENTITY FULL",
                    "ALTER TABLE busy REPLICA IDENTITY FULL",
                    "ANALYZE"));
    slowScans = new SlowScans(rig, megabytesPerSecond / READERS);
    rig.startNodes();
    rig.watch().await("the scan has begun", () -> server(rig).query(SCANNING) != null);
    rig.watch().awaitCaughtUp();
    return rig;
  }

  /** Of the inserts, a tenth go to the table that is being scanned. Updates come on top. */
  private static void write(Rig rig, int changes, int width) {
    String filler = "rpad(md5(random()::text), %d, 'x')".formatted(width);
    String insert = "INSERT INTO %s SELECT n, %s FROM generate_series(1, %d) n";
    for (int done = 0; done < changes; done += BATCH_ROWS) {
      server(rig)
          .execute(
              "UPDATE hot SET filler = " + filler,
              "UPDATE hot SET filler = " + filler,
              insert.formatted("busy", filler, BATCH_ROWS * 9 / 10),
              insert.formatted("scanned", filler, BATCH_ROWS / 10));
      if (done % (100 * BATCH_ROWS) == 0) {
        server(rig).execute("TRUNCATE busy");
        if (done > 0) {
          // The scan's snapshot keeps every old version, which each update would have to pass.
          server(rig).execute("TRUNCATE hot", FILL_HOT);
        }
        rig.watch().awaitCaughtUp();
      }
    }
    rig.watch().awaitCaughtUp();
  }

  /** Returns the milliseconds until the shard has caught up again. */
  private static long killMerger(Rig rig) {
    TestNode merger = rig.watch().nodeWith("merger");
    long startNanos = System.nanoTime();
    merger.kill();
    rig.watch().awaitCaughtUp();
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  private void finishScan(Rig rig) {
    slowScans.lift();
    rig.startNodes();
    rig.restartNodesInTurn();
    rig.run("status", "--wait-live", "170").succeeded();
  }

  private static LaneProgress scanned(Rig rig) {
    return rig.watch().shards().stream()
        .map(ShardProgress::lanes)
        .flatMap(lanes -> lanes.stream())
        .filter(lane -> lane.placement().table().table().equals("scanned"))
        .findFirst()
        .orElseThrow();
  }

  private static long offset(Rig rig, String topic, OffsetSpec which) {
    TopicPartition partition = new TopicPartition(Rig.NAME + "." + topic, 0);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", rig.bootstrap()))) {
      return admin
          .listOffsets(Map.of(partition, which))
          .partitionResult(partition)
          .toCompletionStage()
          .toCompletableFuture()
          .join()
          .offset();
    }
  }

  private static PostgresServer server(Rig rig) {
    return ((TestPostgres) rig.source()).server();
  }
}
