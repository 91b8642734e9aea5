package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Database;
import dev.tidemark.load.Load;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.testing.MarkTrap;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.Stopwatch;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The source or Kafka forgets what it had. The pipeline must notice, and end exact. */
class LostHistoryIT {
  private static final List<Table> TABLES = Tidewater.tables(8, 20_000);
  private static final String JOURNAL = Rig.NAME + "._journal";
  private static final String CHECKPOINTS = Rig.NAME + "._checkpoints";
  private static final String CATALOG = Rig.NAME + "._catalog";

  @ParameterizedTest
  @EnumSource
  void followsASourceThatIsRestoredEmptiedOrReplaced(TestSource.Kind kind) {
    // A replacement is known by its address, and each node's proxy would give it another.
    try (Rig rig = Rig.on(kind).tables(TABLES).nodes(1).build()) {
      TestSource source = rig.source();
      Path backup = rig.directory().resolve("backup");
      rig.startLoad(2_000);
      rig.startNodes();
      rig.assertExact();
      whileDown(source, () -> Programs.copy(source.dataDirectory(), backup));
      rig.awaitWrites(3_000);
      rig.stopLoad();
      rig.assertExact();

      Runnable restore =
          () -> whileDown(source, () -> Programs.copy(backup, source.dataDirectory()));
      rig.checker().replaceHistory(restore);
      assertExactAfterTruncates(rig, 1, "source restored, " + kind);

      // This time its log has grown past the old position before a node sees it.
      rig.killNodes();
      rig.checker().replaceHistory(restore);
      rig.startLoad(10_000);
      rig.awaitWrites(30_000);
      rig.stopLoad();
      rig.startNodes();
      assertExactAfterTruncates(rig, 2, "source restored and written to, " + kind);

      rig.checker()
          .replaceHistory(() -> {
            whileDown(source, source::reinitialize);
            new Load(Database.at(source.url()), TABLES, 2).fill();
          });
      assertExactAfterTruncates(rig, 3, "source replaced, " + kind);

      TABLES.forEach(source::truncate);
      assertThat(rig.assertExact().rows()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void recoversFromLostStagingAndALostJournal(TestSource.Kind kind) {
    try (Rig rig = Rig.on(kind).tables(TABLES).set("copy.chunk_mb", 0.1).build()) {
      TopicAccess topics = new TopicAccess(rig);
      AtomicBoolean emptied = new AtomicBoolean();
      new MarkTrap() {
        @Override
        public void beforeHigh(Mark.High high) {
          if (!high.chunk().range().from().isEmpty() && emptied.compareAndSet(false, true)) {
            topics.empty(Rig.NAME + "._staging");
          }
        }
      }.setIn(rig);
      rig.startLoad(2_000);
      rig.startNodes();
      int recopies = rig.assertExact().recopies();
      assertThat(emptied).isTrue();

      for (Runnable loss :
          List.<Runnable>of(() -> topics.empty(JOURNAL), () -> topics.delete(JOURNAL))) {
        topics.refuseWrites(Rig.NAME + ".progress", true);
        rig.awaitWrites(2_000);
        rig.source().lengthenLog();
        rig.killNodes();
        loss.run();
        topics.refuseWrites(Rig.NAME + ".progress", false);
        Instant began = Instant.now();
        rig.startNodes();
        int before = recopies;
        recopies = rig.assertExact().recopies();
        Stopwatch.print("journal lost, until 20,000 rows are copied and judged", kind, began);
        assertThat(recopies).isGreaterThanOrEqualTo(before + TABLES.size());
      }
    }
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void recoversFromLostCheckpointsAndALostCatalog(TestSource.Kind kind) {
    try (Rig rig =
        Rig.on(kind)
            .tables(TABLES)
            .nodes(2)
            .set("tables.\"%s\".format".formatted(TABLES.getLast().tableName()), "arrow")
            .build()) {
      TopicAccess topics = new TopicAccess(rig);
      rig.startLoad(2_000);
      rig.startNodes();
      rig.assertExact();
      assertCopiedAgain(
          rig,
          "checkpoints deleted, " + kind,
          () -> {
            rig.killNodes();
            topics.delete(CHECKPOINTS);
          });
      assertCopiedAgain(
          rig,
          "catalog deleted under running nodes, " + kind,
          () -> {
            topics.delete(CATALOG);
            awaitNewEpoch(rig);
          });
      assertCopiedAgain(
          rig,
          "catalog and checkpoints emptied, " + kind,
          () -> {
            rig.killNodes();
            topics.empty(CATALOG);
            topics.empty(CHECKPOINTS);
          });
    }
  }

  @Test
  void aLostCatalogWaitsForTheOperatorIfColumnsAreExcluded() {
    try (Rig rig =
        Rig.on(TestSource.Kind.STORE)
            .tables(TABLES)
            .tables(Drill.LANED)
            .nodes(1)
            .set(
                "tables.\"%s\".exclude_columns".formatted(Drill.LANED.tableName()), List.of("note"))
            .build()) {
      rig.startLoad(2_000);
      rig.startNodes();
      rig.assertExact();
      assertThat(rig.run("resnapshot", "--restore-catalog").err()).contains("has not been lost");
      assertCopiedAgain(
          rig,
          "catalog emptied",
          () -> {
            new TopicAccess(rig).empty(CATALOG);
            rig.watch()
                .await(
                    "the node says what to do",
                    () -> rig.nodes().getFirst().log().contains("--restore-catalog"));
            assertThat(rig.run("resnapshot", "--restore-catalog").out()).contains("Restored");
            awaitNewEpoch(rig);
          });
    }
  }

  private static void awaitNewEpoch(Rig rig) {
    rig.watch()
        .await(
            "a new epoch begins",
            () -> rig.watch().shards().stream().allMatch(shard -> shard.epoch() > 1));
  }

  private static void assertCopiedAgain(Rig rig, String fault, Runnable loss) {
    int before = rig.assertExact().recopies();
    loss.run();
    Instant began = Instant.now();
    rig.startNodes();
    assertThat(rig.assertExact().recopies()).isGreaterThanOrEqualTo(before + TABLES.size());
    Stopwatch.print(fault, "until 20,000 rows are copied and judged", began);
  }

  private static void whileDown(TestSource source, Runnable change) {
    source.crash();
    change.run();
    source.resume();
  }

  private static void assertExactAfterTruncates(Rig rig, int truncates, String fault) {
    Instant began = Instant.now();
    rig.startLoad(2_000);
    rig.assertExact();
    Stopwatch.print(fault, "until 20,000 rows are copied and judged", began);
    rig.stopLoad();
    rig.assertExact();
    assertThat(new TopicAccess(rig).read(TopicAccess.of(TABLES.getFirst())))
        .filteredOn(record -> record.get("op").asString().equals("truncate"))
        .hasSizeGreaterThanOrEqualTo(truncates);
  }
}
