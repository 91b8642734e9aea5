package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.checker.Verdict;
import dev.tidemark.load.Client;
import dev.tidemark.load.Database;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.Stopwatch;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

class LogExpiryIT {
  private static final List<Table> TABLES = Tidewater.tables(8, 40_000);
  private static final Table LARGEST =
      Collections.max(TABLES, Comparator.comparingLong(Table::rows));
  private static final int RETAINED_STEPS = 3;

  @ParameterizedTest
  @EnumSource
  void losesNothingWhileEveryMergerIsDownForTenTimesTheRetention(TestSource.Kind kind) {
    int retainedBytes = RETAINED_STEPS * TestSource.STEP_BYTES;
    try (Rig rig =
        Rig.on(kind)
            .tables(TABLES)
            .storeOptions("--retain-bytes", Integer.toString(retainedBytes))
            .postgresSettings("max_slot_wal_keep_size = " + (retainedBytes >> 20) + "MB")
            .build()) {
      rig.startLoad(1_000);
      rig.startNodes();
      rig.assertExact();
      JsonNode status = rig.run("status", "--json").succeeded().json();
      assertThat(status.get("headroom_bytes").asLong()).isPositive();

      // No merger can commit without its progress, and no other role writes there.
      TopicAccess topics = new TopicAccess(rig);
      topics.refuseWrites(Rig.NAME + ".progress", true);
      rig.source().lengthenLog();
      long stoppedAt = rig.checker().awaitLog();
      for (int step = 0; step < 10 * RETAINED_STEPS; step++) {
        rig.source().lengthenLog();
        rig.checker().awaitLog();
      }
      assertThat(rig.watch().shards()).allMatch(shard -> shard.pos() < stoppedAt);
      Instant began = Instant.now();
      topics.refuseWrites(Rig.NAME + ".progress", false);
      rig.watch().awaitCaughtUp();
      Stopwatch.print("every merger down, from their return", kind, began);

      Verdict verdict = rig.assertExact();
      assertThat(verdict.gaps()).isZero();
      assertThat(verdict.recopies()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void repairsAGapWithTheNetDifferenceEvenThroughDeathsAndASecondGap(TestSource.Kind kind) {
    try (Rig rig = Rig.on(kind).tables(TABLES).set("copy.chunk_mb", 0.05).build()) {
      rig.startNodes();
      rig.assertExact();
      Map<List<Object>, Long> difference = new HashMap<>();
      addRows(rig, difference, -1);
      loseSomeLog(rig);
      addRows(rig, difference, 1);
      Instant began = Instant.now();
      rig.startNodes();
      assertThat(rig.assertExact().gaps()).isEqualTo(TABLES.size());
      Stopwatch.print("log expired, until 40,000 rows are repaired and judged", kind, began);
      assertThat(repairedCopies(rig))
          .isPositive()
          .isEqualTo(difference.values().stream().mapToLong(Math::abs).sum());

      loseSomeLog(rig);
      rig.set("source.max_read_mb_s", 0.5);
      rig.startLoad(1_000);
      rig.startNodes();
      awaitRepairing(rig);
      rig.watch().mergerOf(LARGEST).kill();
      rig.startNodes();
      rig.watch().nodeWith("reader").kill();
      rig.startNodes();
      awaitRepairing(rig);
      loseSomeLog(rig);
      rig.set("source.max_read_mb_s", 0);
      rig.startLoad(1_000);
      rig.startNodes();
      rig.watch().nodeWith("coordinator").kill();
      assertThat(rig.assertExact().recopies()).isGreaterThanOrEqualTo(3 * TABLES.size());
      repairedCopies(rig);
    }
  }

  @ParameterizedTest
  @EnumSource
  void warnsWhileTheRelayIsStuckAndBeforeTheLogRunsOut(TestSource.Kind kind) {
    int retainedMegabytes = 512 + 4 * (TestSource.STEP_BYTES >> 20);
    try (Rig rig =
        Rig.on(kind)
            .tables(Tidewater.tables(2, 100))
            .nodes(1)
            .storeOptions("--retain-bytes", Long.toString((long) retainedMegabytes << 20))
            .postgresSettings("max_slot_wal_keep_size = " + retainedMegabytes + "MB")
            .build()) {
      rig.startNodes();
      rig.assertExact();
      assertThat(warnsOfHeadroom(rig)).isFalse();

      TopicAccess topics = new TopicAccess(rig);
      topics.refuseWrites(Rig.NAME + "._journal", true);
      for (int step = 0; step < 6; step++) {
        rig.source().growLog();
      }
      rig.watch().await("status warns", () -> warnsOfHeadroom(rig));
      topics.refuseWrites(Rig.NAME + "._journal", false);
      assertThat(rig.assertExact().gaps()).isZero();
      rig.source().lengthenLog();
      rig.watch().await("the warning ends", () -> !warnsOfHeadroom(rig));
    }
  }

  @Test
  void statusNamesATransactionThatWillCostTheLogWithinTheHour() throws SQLException {
    try (Rig rig =
        Rig.on(TestSource.Kind.POSTGRES)
            .tables(Tidewater.tables(2, 100))
            .nodes(1)
            .postgresSettings("max_slot_wal_keep_size = 1GB")
            .build()) {
      rig.startNodes();
      rig.assertExact();
      PostgresServer server = ((TestPostgres) rig.source()).server();
      try (Connection other = server.connect("template1");
          Statement statement = other.createStatement()) {
        statement.execute("BEGIN; CREATE TEMP TABLE forgotten (id int)");
        server.execute("SELECT pg_logical_emit_message(true, 'other', repeat('x', 100000000))");

        rig.watch().await("status warns", () -> warnsOfHeadroom(rig));
        assertThat(rig.run("status").out())
            .containsPattern(
                "which is about .* kept for transaction [0-9]+ of process [0-9]+ .*database template1");
      }
      rig.watch().await("the warning ends", () -> !warnsOfHeadroom(rig));
    }
  }

  @Test
  void repairsManyTablesOfASharedTopicAndNoticesWhenItsRecordsAreGone() {
    List<Table> tables = Tidewater.tables(120, 40_000);
    try (Rig rig =
        Rig.on(TestSource.Kind.STORE)
            .tables(tables)
            .nodes(1)
            .set("output.topics", "shared")
            .build()) {
      rig.startNodes();
      rig.assertExact();
      loseSomeLog(rig);
      rig.startNodes();
      rig.startLoad(1_000);
      assertThat(rig.assertExact().gaps()).isEqualTo(tables.size());
      assertThat(firstSeqs(rig)).as("none was truncated").containsOnly(1L);

      rig.stopLoad();
      rig.assertExact();
      new TopicAccess(rig).empty(Rig.NAME + ".tables");
      rig.run("resnapshot", "--all").succeeded();
      rig.run("status", "--wait-live", "120").succeeded();
      assertThat(firstSeqs(rig)).as("all with rows were truncated").doesNotContain(1L);
    }
  }

  private static List<Long> firstSeqs(Rig rig) {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.seq() > 0)
        .map(LaneProgress::firstSeq)
        .toList();
  }

  private static boolean warnsOfHeadroom(Rig rig) {
    return rig.run("status").out().contains("more of its log");
  }

  private static void awaitRepairing(Rig rig) {
    rig.watch().await("the repair runs", () -> rig.watch().isIn(LARGEST, TableState.REPAIRING));
  }

  private static void loseSomeLog(Rig rig) {
    rig.killNodes();
    rig.startLoad(5_000);
    rig.awaitWrites(3_000);
    rig.stopLoad();
    rig.checker().awaitLog();
    rig.source().expireLog();
  }

  private static void addRows(Rig rig, Map<List<Object>, Long> counts, long sign) {
    try (Client client = Database.at(rig.source().url()).connect()) {
      for (Table table : TABLES) {
        client.scan(
            table,
            image -> counts.merge(List.of(table, Slice.of(image.toArray())), sign, Long::sum));
      }
    }
  }

  /** Also makes sure that no table took the last resort. */
  private static long repairedCopies(Rig rig) {
    long copies = 0;
    for (Table table : TABLES) {
      for (JsonNode record : new TopicAccess(rig).read(TopicAccess.of(table))) {
        assertThat(record.get("op").asString()).isNotEqualTo("truncate");
        copies +=
            record.path("origin").asString("").equals("repair") ? record.get("count").asLong() : 0;
      }
    }
    return copies;
  }
}
