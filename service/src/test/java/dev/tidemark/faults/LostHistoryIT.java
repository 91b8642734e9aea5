package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Database;
import dev.tidemark.load.Load;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.MarkTrap;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Recovery;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.Stopwatch;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.TopicAccess;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The source or Kafka forgets what it had. The pipeline must stop, and end exact after one command.
 */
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
      Recovery.beginNewEpoch(rig, "source was restored");
      assertExactAfterTruncates(rig, 1, "source restored, " + kind);

      // This time its log has grown past the old position before a node sees it.
      rig.killNodes();
      rig.checker().replaceHistory(restore);
      rig.startLoad(10_000);
      rig.awaitWrites(30_000);
      rig.stopLoad();
      rig.startNodes();
      Recovery.beginNewEpoch(rig, "source was restored");
      assertExactAfterTruncates(rig, 2, "source restored and written to, " + kind);

      rig.checker()
          .replaceHistory(() -> {
            whileDown(source, source::reinitialize);
            new Load(Database.at(source.url()), TABLES, 2).fill();
          });
      Recovery.beginNewEpoch(rig, "source has been replaced");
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
      copyAfreshWhatHasLostAChunk(rig);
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
        Recovery.beginNewEpoch(rig, "rig._journal");
        int before = recopies;
        recopies = rig.assertExact().recopies();
        Stopwatch.print("journal lost, until 20,000 rows are copied and judged", kind, began);
        assertThat(recopies).isGreaterThanOrEqualTo(before + TABLES.size());
      }
    }
  }

  /** A merger may still find its chunk in memory, if its own node has read it. */
  private static void copyAfreshWhatHasLostAChunk(Rig rig) {
    rig.watch()
        .await(
            "every table is live or has failed",
            () ->
                lanes(rig, TableState.LIVE).size() + lanes(rig, TableState.FAILED).size()
                    == TABLES.size());
    for (LaneProgress lane : lanes(rig, TableState.FAILED)) {
      assertThat(lane.error()).contains("lost a part of its copy", "resnapshot --fresh");
      rig.run("resnapshot", "--fresh", lane.placement().table().toString()).succeeded();
    }
  }

  private static List<LaneProgress> lanes(Rig rig, TableState state) {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.state() == state)
        .toList();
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
  void stopsWithoutTheOldestOfItsSchemas() {
    try (Rig rig = Rig.on(TestSource.Kind.STORE).tables(TABLES).nodes(1).set("shards", 1).build()) {
      String schemas = Rig.NAME + ".schemas";
      TopicAccess topics = new TopicAccess(rig);
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();

      topics.empty(schemas);
      Recovery.beginNewEpoch(rig, schemas);
      rig.run("status", "--wait-live=120").succeeded();

      rig.killNodes();
      topics.empty(schemas);
      rig.startNodes();
      Recovery.beginNewEpoch(rig, schemas);
      rig.run("status", "--wait-live=120").succeeded();
      rig.restartNodesInTurn();
      rig.run("status", "--wait-live=120").succeeded();

      assertThat(topics.read(schemas).stream().map(one -> one.get("table")).distinct())
          .hasSameSizeAs(TABLES);
    }
  }

  @Test
  void stopsWithoutItsSchemasUntilANewEpochDescribesEveryTable() {
    try (Rig rig = Rig.on(TestSource.Kind.STORE).tables(TABLES).nodes(1).set("shards", 1).build()) {
      String schemas = Rig.NAME + ".schemas";
      TopicAccess topics = new TopicAccess(rig);
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();

      topics.delete(schemas);
      Recovery.beginNewEpoch(rig, schemas);
      rig.run("status", "--wait-live=120").succeeded();

      rig.killNodes();
      topics.delete(schemas);
      rig.startNodes();
      Recovery.beginNewEpoch(rig, schemas);
      rig.run("status", "--wait-live=120").succeeded();

      assertThat(topics.read(schemas).stream().map(one -> one.get("table")).distinct())
          .hasSameSizeAs(TABLES);
      rig.run("verify").succeeded();
    }
  }

  @Test
  void oneShardsLossCostsOnlyItsOwnTablesAndIsShownEverywhere() {
    try (Rig rig = Rig.on(TestSource.Kind.STORE).tables(TABLES).nodes(2).build()) {
      rig.startLoad(2_000);
      rig.startNodes();
      rig.assertExact();
      int lost = rig.watch().shards().getFirst().lanes().size();
      rig.killNodes();
      new TopicAccess(rig).empty(CHECKPOINTS, shard -> shard == 0);
      rig.startNodes();

      String reason = "shard 0 has stopped, as Kafka has lost the checkpoints";
      assertThat(rig.run("status", "--wait-live", "100").err()).contains(reason);
      assertThat(rig.run("status").code()).isOne();
      for (var node : rig.watch().view().nodes()) {
        Programs.await("a node is unhealthy", () -> health(node.http()).contains("503 " + reason));
      }
      assertThat(rig.run("new-epoch").out()).contains("shards [0]", "Nothing was changed");
      assertThat(rig.run("new-epoch", "--accept-gap", "--yes").err()).contains("will not do");
      assertThat(rig.run("status").code()).isOne();
      rig.run("new-epoch", "--yes").succeeded();

      assertThat(rig.assertExact().recopies()).isPositive().isEqualTo(lost);
      assertThat(rig.watch().shards()).allMatch(shard -> shard.epoch() == 1);
      rig.run("status", "--wait-live", "100").succeeded();
    }
  }

  @Test
  void theCoordinatorBeginsTheEpochIfItIsSetTo() {
    try (Rig rig =
        Rig.on(TestSource.Kind.STORE)
            .tables(TABLES)
            .nodes(2)
            .set("on_lost_history", "restart")
            .build()) {
      rig.startLoad(2_000);
      rig.startNodes();
      rig.assertExact();

      new TopicAccess(rig).delete(CATALOG);

      rig.watch()
          .await(
              "a new epoch begins",
              () -> rig.watch().shards().stream().allMatch(shard -> shard.epoch() > 1));
      assertThat(rig.assertExact().recopies()).isEqualTo(TABLES.size());
    }
  }

  private static String health(String page) {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request = HttpRequest.newBuilder(URI.create(page + "healthz")).build();
      HttpResponse<String> response = client.sendAsync(request, BodyHandlers.ofString()).join();
      return response.statusCode() + " " + response.body();
    }
  }

  private static void assertCopiedAgain(Rig rig, String fault, Runnable loss) {
    int before = rig.assertExact().recopies();
    loss.run();
    rig.startNodes();
    Instant began = Instant.now();
    Recovery.beginNewEpoch(rig, "Kafka has lost");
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
