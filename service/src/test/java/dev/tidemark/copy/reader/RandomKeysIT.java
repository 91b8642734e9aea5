package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A table with a UUID key, three times the size of the buffers, is copied while its rows move. */
class RandomKeysIT {
  /** Each finds its rows by place, so that it reads few pages itself. Longer rows must move. */
  private static final String WRITES =
      """
      UPDATE t SET note = note || 'more' WHERE ctid = '(PAGE,1)';
      UPDATE t SET id = gen_random_uuid() WHERE ctid = '(PAGE,2)';
      UPDATE t SET note = note WHERE ctid = '(PAGE,3)';
      DELETE FROM t WHERE ctid = '(PAGE,4)'
      """;

  private static final String OLDEST_SNAPSHOT_MILLIS =
      """
      SELECT coalesce(max(extract(epoch FROM clock_timestamp() - xact_start) * 1000), 0)::bigint
      FROM pg_stat_activity JOIN pg_locks USING (pid)
      WHERE relation = 't'::regclass AND mode = 'AccessShareLock' AND backend_type = 'client backend'
      """;

  private static final String PAGES_READ =
      "SELECT heap_blks_read FROM pg_statio_user_tables WHERE relname = 't'";

  @Test
  void aScanReadsEachPageAboutOnceUnderShortSnapshots() {
    copy(false);
  }

  @Test
  void aCopyByPageReadsEachPageAboutOnceAndEmitsRowsAtOnce() {
    copy(true);
  }

  private static void copy(boolean byPage) {
    try (Rig rig =
        Rig.on(Kind.POSTGRES)
            .postgresSettings("shared_buffers = 8MB", "autovacuum = off")
            .set("copy.chunk_mb", 0.25)
            .set("source.max_read_mb_s", 3)
            .set("source.max_connections", 9)
            .set("source.max_slowdown_percent", 0)
            .nodes(1)
            .build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      if (byPage) {
        assumeThat(server.majorVersion()).isGreaterThanOrEqualTo(15);
      } else {
        server.hidePages();
      }
      server.execute(
          """
          CREATE TABLE t AS SELECT gen_random_uuid() id, repeat(md5(n::text), 8) note
          FROM generate_series(1, 80000) n;
          ALTER TABLE t ADD PRIMARY KEY (id), REPLICA IDENTITY FULL
          """,
          "ANALYZE t");
      long pages = Long.parseLong(server.query("SELECT pg_relation_size('t') / 8192"));
      rig.checker().awaitLog();
      long readBefore = settled(server);
      AtomicBoolean copying = new AtomicBoolean(true);
      AtomicLong oldestMillis = new AtomicLong();
      AtomicLong lastReadNanos = new AtomicLong();
      AtomicLong firstReadNanos = new AtomicLong();
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> {
            for (long round = 0; copying.get(); round++) {
              server.execute(WRITES.replace("PAGE", Long.toString(round * 7919 % pages)));
              long millis = Long.parseLong(server.query(OLDEST_SNAPSHOT_MILLIS));
              oldestMillis.accumulateAndGet(millis, Math::max);
              if (millis > 0) {
                firstReadNanos.compareAndSet(0, System.nanoTime());
                lastReadNanos.set(System.nanoTime());
              }
              Programs.sleep(Duration.ofMillis(20));
            }
          });
      rig.startNodes();
      rig.watch()
          .await(
              "the copy shows which way it goes",
              () ->
                  byPage
                      ? rig.watch().shards().stream()
                          .flatMap(shard -> shard.lanes().stream())
                          .anyMatch(lane -> lane.byPage() && lane.copiedRows() > 0)
                      : rig.run("status").out().matches("(?s).*scanned \\d+%.*"));
      rig.run("status", "--wait-live=120").succeeded();
      copying.set(false);
      writer.join();
      rig.killNodes();

      double readsPerPage = (double) (settled(server) - readBefore) / pages;
      System.out.printf("reads of each page: %.2f%n", readsPerPage);
      assertThat(readsPerPage).isBetween(0.5, 3.0);
      assertThat(Duration.ofMillis(oldestMillis.get()))
          .isLessThan(Duration.ofNanos(lastReadNanos.get() - firstReadNanos.get()).dividedBy(2));
      rig.startNodes();
      rig.run("verify").succeeded();
    }
  }

  /** A connection reports its reads as it ends. */
  private static long settled(PostgresServer server) {
    Programs.await(
        "no connection is left",
        () ->
            server
                .query(
                    "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'tidemark%'")
                .equals("0"));
    return Long.parseLong(server.query(PAGES_READ));
  }
}
