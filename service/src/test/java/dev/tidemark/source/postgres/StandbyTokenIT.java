package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.testing.PostgresServer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A standby's token says exactly which commits a read saw, and tempting shortcuts do not. Each
 * transaction inserts its own id, so the rows that a read should give follow from its token.
 */
@Timeout(180)
class StandbyTokenIT {
  @AutoClose private static final PostgresServer PRIMARY = PostgresServer.start();

  @AutoClose
  private static final PostgresServer STANDBY =
      PRIMARY.startStandby("standby", "hot_standby_feedback = on");

  private static final String INSERT = "INSERT INTO t SELECT pg_current_xact_id()::text::bigint;";

  private static final String ANSWER =
      "CASE WHEN sure THEN low || ':' || top || ':' || array_to_string(running, ',')";

  /** With over 64 subtransactions, a standby stops listing them. */
  private static final List<String> WORKLOADS =
      List.of(
          "DO $$ BEGIN FOR n IN 1..20 LOOP %s COMMIT; END LOOP; END $$".formatted(INSERT),
          "DO $$ BEGIN FOR n IN 1..20 LOOP %s COMMIT; END LOOP; END $$".formatted(INSERT),
          "BEGIN; %s SELECT pg_sleep(0.002); COMMIT; BEGIN; %1$s ROLLBACK".formatted(INSERT),
          "BEGIN; %s PREPARE TRANSACTION 'p';; SELECT pg_sleep(0.003);; COMMIT PREPARED 'p'"
              .formatted(INSERT),
          "BEGIN; %s %s SELECT pg_sleep(0.01); COMMIT"
              .formatted(INSERT, "SAVEPOINT s; INSERT INTO other VALUES (1);".repeat(70)));

  /** Each replaces the test that makes the real function sure, and perhaps its running set. */
  enum Shortcut {
    PLAIN_SNAPSHOT("true", "ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot()))"),
    STATUSES_ASKED_ONLY_AFTERWARDS("true", "running"),
    EXPORTED_SNAPSHOTS_FILE(
        "true",
        """
        ARRAY(SELECT (regexp_matches(file, 'sxp:([0-9]+)', 'g'))[1]
              FROM pg_read_file('pg_snapshots/' || pg_export_snapshot()) file)\
        """);

    final String sure;
    final String running;

    Shortcut(String sure, String running) {
      this.sure = sure;
      this.running = running;
    }
  }

  private record Read(Token token, long from, Set<Long> rows) {}

  @AutoClose private final TestDatabase database = new TestDatabase(PRIMARY);
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private volatile boolean stopped;
  private Session session;
  private Shape shape;

  @BeforeEach
  void createTables() {
    database.replicas.add(STANDBY.url(database.name));
    database.execute(
        "CREATE TABLE t (txid bigint NOT NULL); CREATE INDEX ON t (txid)",
        "CREATE TABLE other (n int)");
    shape = database.capture("t");
    database.disconnect();
    database.awaitReplay(STANDBY);
    session = database.session();
  }

  /** Two semicolons divide a workload into messages. */
  private void write(List<String> workloads) {
    for (String workload : workloads) {
      Client client = database.client();
      writers.add(
          CompletableFuture.runAsync(
              () -> {
                while (!stopped) {
                  client.execute(workload.split(";;", -1));
                }
              },
              task -> Thread.ofPlatform().daemon().start(task)));
    }
  }

  @AfterEach
  void stopWriters() {
    stopped = true;
    writers.forEach(CompletableFuture::join);
  }

  @Test
  void everyReadGivesTheCommitsOfItsToken() {
    write(WORKLOADS);
    int rounds = Integer.getInteger("rounds", 8);
    for (int round = 0; round < rounds; round++) {
      assertThat(wrongReads()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aShortcutIsCaught(Shortcut shortcut) {
    plant(ANSWER, ANSWER.replace("sure", shortcut.sure).replace("running", shortcut.running));
    write(WORKLOADS);

    TestDatabase.await(() -> !wrongReads().isEmpty());
  }

  /**
   * Replay reports its position only after a record, and a commit that drops tables is visible long
   * before that. The pause, which the real function survives, widens the moment that it must hit.
   */
  @Test
  void trustingAnUnchangedReplayPositionIsCaught() {
    plant("FOREACH", "PERFORM pg_sleep(0.002); FOREACH");
    String each = "DO $$ BEGIN FOR n IN 1..100 LOOP EXECUTE format('%s', n); END LOOP; END $$;";
    write(
        List.of(
            each.formatted("CREATE TABLE x%s ()")
                + "; BEGIN; %s %s SELECT pg_sleep(0.03); COMMIT;; SELECT pg_sleep(0.02)"
                    .formatted(each.formatted("DROP TABLE x%s"), INSERT)));
    assertThat(wrongReads()).isEmpty();

    plant(
        "WHEN sure",
        "WHEN current_setting('test.pos', true) = set_config('test.pos', pg_last_wal_replay_lsn()::text, false)");

    TestDatabase.await(() -> !wrongReads().isEmpty());
  }

  private void plant(String real, String planted) {
    String function =
        database.query(
            "SELECT pg_get_functiondef('tidemark_%s.probe'::regproc)".formatted(database.name));
    assertThat(function).contains(real);
    database.execute(function.replace(real, planted));
  }

  private List<Read> wrongReads() {
    List<Read> reads = new ArrayList<>();
    while (reads.size() < 50) {
      Token before = session.token();
      long from = before.running().isEmpty() ? before.end() : before.running().getFirst();
      try (Snapshot snapshot = session.snapshot(shape)) {
        // Only a read on a standby cannot be shared. One that fell back is judged elsewhere.
        if (snapshot.share().isEmpty()) {
          reads.add(new Read(snapshot.token(), from - 100, rows(snapshot, from - 100)));
          assertThat(snapshot.token().end()).isGreaterThanOrEqualTo(before.end());
        }
      }
    }
    long end = reads.getLast().token().end();
    TestDatabase.await(() -> session.token().seesAllBelow(end));
    String committed =
        database.query(
            "SELECT coalesce(string_agg(txid::text, chr(10)), '') FROM t WHERE txid >= "
                + reads.getFirst().from());
    List<Long> all = committed.lines().map(Long::valueOf).toList();
    return reads.stream()
        .filter(read ->
            !read.rows()
                .equals(
                    all.stream()
                        .filter(txid -> txid >= read.from() && read.token().sees(txid))
                        .collect(Collectors.toSet())))
        .toList();
  }

  private static Set<Long> rows(Snapshot snapshot, long from) {
    Set<Long> rows = new HashSet<>();
    snapshot.read(
        List.of(0),
        new Range(List.of(Long.toString(from)), List.of()),
        image -> rows.add(Long.valueOf(Image.values(image, 1).getFirst())));
    return rows;
  }
}
