package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.planner.Planner;
import dev.tidemark.copy.task.Message;
import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The planner and the readers together. Times are the crew's, not the machine's. */
class CopyingTest {
  private static final int ROWS = 6_000;
  private static final long BYTES = ROWS * 50L;
  private static final List<Integer> BY_ID = List.of(0);
  private static final List<Integer> NO_INDEX = List.of();

  @TempDir Path spills;

  @Test
  void everyNodeReadsPartOfASkewedTableOnce() {
    Crew crew = crew(BY_ID, BYTES, row -> row % 50 == 0 ? null : (long) row * row * row);
    finish(crew);
    assertThat(crew.table.rowsRead).isEqualTo(ROWS);
    assertThat(crew.nodes.values()).allMatch(node -> node.taskQueue.rowsRead() > ROWS / 6);
  }

  @Test
  void theMergersOwnNodeReadsWhatItHasRoomFor() {
    for (String node : List.of("a", "b", "c")) {
      Crew crew = crew(NO_INDEX, Crew.CHUNK_BYTES, row -> (long) row);
      crew.movePlannerTo(node);
      finish(crew);
      assertThat(crew.nodes.get(node).taskQueue.rowsRead()).isEqualTo(ROWS);
    }
  }

  @Test
  void theOthersReadItWhileTheReadersOfThatNodeAreBusy() {
    Crew crew = crew(BY_ID, BYTES, row -> (long) row);
    crew.movePlannerTo("b");
    crew.nodes.get("b").stuck = true;
    crew.runUntil(crew.copy::complete);
    assertThat(crew.nowMillis).isLessThan(30_000);
    assertThat(crew.table.rowsRead).isEqualTo(ROWS);
  }

  @Test
  void aReaderReadsOnWhileItsLastChunkIsStaged() {
    Crew crew = crew(BY_ID, BYTES, row -> (long) row);
    crew.runUntil(() -> crew.copy.windows().size() > crew.nodes.size() * Crew.READERS);
    finish(crew);
    assertThat(crew.table.rowsRead).isEqualTo(ROWS);
  }

  @Test
  void aChunkThatWaitsForItsMarkIsLostWithItsConnection() {
    Crew crew = crew(BY_ID, BYTES, row -> (long) row);
    crew.failEvery = 20;
    finish(crew);
    assertThat(crew.table.rowsRead).isGreaterThan(ROWS);
  }

  @Test
  void aBugInAReadIsNotRetried() {
    Crew crew = crew(BY_ID, BYTES, row -> (long) row);
    crew.failEvery = 20;
    crew.failure = new IndexOutOfBoundsException();
    assertThatThrownBy(() -> finish(crew)).isSameAs(crew.failure);
  }

  @Test
  void aChunkThatCannotBeStagedIsRacedAndItsReaderTakesNoMore() {
    Crew crew = crew(BY_ID, BYTES, row -> (long) row);
    Crew.Node cutOff = crew.nodes.get("a");
    cutOff.aside = _ -> {};
    finish(crew);
    assertThat(cutOff.taskQueue.bytesRead()).isBetween(1L, 2 * Crew.READERS * Crew.CHUNK_BYTES);
  }

  /** As happens when the next read is of a large tie, and takes seconds. */
  @Test
  void aChunkThatIsTakenBackLeavesTheNextReadAlone() {
    Crew crew = crew(BY_ID, BYTES, row -> (long) row);
    Crew.Node node = crew.nodes.get("a");
    TaskRunner runner = node.runners.getFirst();
    order(crew, node, 1);
    order(crew, node, 2);
    while (crew.copy.windows().size() < 2) {
      runner.step(0);
    }
    node.taskQueue.accept(0, new Message.Release(List.of(1L)), 0);
    while (runner.stake() > 0) {
      runner.step(0);
    }
    assertThat(crew.copy.output.keySet())
        .containsExactlyInAnyOrderElementsOf(
            crew.table.rows.subList(20, 29).stream().map(FakeTable.Row::image).toList());
  }

  @Test
  void aReaderThatIsTakenAwayClosesItsConnectionWhileItsChunkCannotBeStaged() {
    Crew crew = crew(BY_ID, BYTES, row -> (long) row);
    Crew.Node node = crew.nodes.get("a");
    TaskRunner runner = node.runners.getFirst();
    node.aside = _ -> node.aside = Runnable::run;
    order(crew, node, 1);
    while (runner.step(0) == TaskRunner.Step.BUSY) {
      assertThat(crew.closed).isEmpty();
    }
    runner.abort();
    assertThat(crew.closed).hasSize(1);
  }

  @Test
  void chunksFindTheirSizeWhateverTheStatisticsSay() {
    for (long estimate : new long[] {0, 1000 * BYTES}) {
      Crew crew = crew(BY_ID, estimate, row -> (long) row);
      finish(crew);
      assertThat(crew.table.rowsRead).isEqualTo(ROWS);
      assertThat(crew.copy.chunkSizes).hasSizeLessThan(estimate == 0 ? 200 : 300);
      assertThat(crew.copy.regions()).isPresent();
    }
  }

  @Test
  void aTableThatNoValueDividesIsScannedOnceByEveryNode() {
    List<Crew> crews =
        List.of(
            crew(NO_INDEX, BYTES, row -> (long) row),
            crew(BY_ID, BYTES, _ -> 7L),
            crew(BY_ID, BYTES, _ -> null),
            crew(BY_ID, BYTES, row -> row % 10 == 0 ? row : 7L));
    for (Crew crew : crews) {
      finish(crew);
      assertThat(crew.table.rowsRead).isEqualTo(ROWS);
      assertThat(crew.nodes.values()).allMatch(node -> node.taskQueue.rowsRead() > 0);
      assertThat(crew.blocks).isEmpty();
    }
  }

  @Test
  void aTieThatNobodyExpectedGoesOutInBuckets() {
    Crew crew = crew(BY_ID, 0, _ -> 7L);
    finish(crew);
    assertThat(crew.table.rowsRead).isEqualTo(ROWS);
    assertThat(crew.table.snapshots).isEqualTo(1);
  }

  @Test
  void onlyTheRestOfATieIsOfferedAfterItsReaderDies() {
    Crew crew = crew(BY_ID, 0, _ -> 7L);
    crew.runUntil(() -> crew.copy.chunkSizes.size() > 20);
    crew.kill(busiest(crew));
    finish(crew);
    assertThat(crew.table.rowsRead).isEqualTo(2 * ROWS);
    assertThat(crew.copy.marks)
        .filteredOn(Mark.High.class::isInstance)
        .hasSameSizeAs(crew.copy.chunkSizes);
  }

  @Test
  void aScanKeepsItsPiecesWhenAReaderAndThePlannerDieTogether() {
    for (String victim : List.of("a", "b", "c")) {
      Crew crew = crew(NO_INDEX, 20 * BYTES, row -> (long) row);
      crew.runUntil(() -> crew.table.rowsRead > ROWS * 2 / 3);
      crew.kill(victim);
      crew.replacePlanner();
      finish(crew);
      assertThat(crew.table.snapshots).isEqualTo(1);
      assertThat(crew.table.rowsRead).isLessThan(ROWS * 115 / 100);
    }
  }

  @Test
  void aScanThatNobodyCanJoinGoesOnAfterItsReaderHasStalled() {
    Crew crew = crew(NO_INDEX, 20 * BYTES, row -> (long) row);
    crew.table.sharing = false;
    crew.runUntil(() -> crew.table.rowsRead > ROWS / 3);
    Crew.Node reader = crew.nodes.get(busiest(crew));
    reader.stuck = true;
    crew.runFor(60_000);
    reader.stuck = false;
    finish(crew);
    assertThat(crew.table.snapshots).isEqualTo(1);
    assertThat(crew.table.rowsRead).isEqualTo(ROWS);
  }

  @Test
  void aScanGoesOnAfterItsReaderHasStalledIfNoOtherIsFreeToJoin() {
    Crew crew = crew(NO_INDEX, 20 * BYTES, row -> (long) row);
    List.of("b", "c").forEach(crew::kill);
    crew.nodes.get("a").runners.removeLast().close();
    crew.runUntil(() -> crew.table.rowsRead > ROWS / 3);
    crew.nodes.get("a").stuck = true;
    crew.runFor(60_000);
    crew.nodes.get("a").stuck = false;
    finish(crew);
    assertThat(crew.table.snapshots).isEqualTo(1);
  }

  @Test
  void aScanStartsOverIfOnlyStalledReadersStillClaimItsLostSnapshot() {
    Crew crew = crew(NO_INDEX, 20 * BYTES, row -> (long) row);
    crew.runUntil(() -> crew.table.rowsRead > ROWS / 3);
    crew.nodes.values().forEach(node -> node.stuck = true);
    crew.runFor(10_000);
    crew.table.restart();
    crew.nodes.put("d", crew.new Node("d"));
    crew.runUntil(crew.copy::complete);
    crew.nodes.values().forEach(node -> node.stuck = false);
    finish(crew);
  }

  @Test
  void aScanStartsOverIfItsReadersLoseTheirSnapshotJustAfterAStall() {
    Crew crew = crew(NO_INDEX, 20 * BYTES, row -> (long) row);
    crew.runUntil(() -> crew.table.rowsRead > ROWS / 3);
    crew.nodes.values().forEach(node -> node.stuck = true);
    crew.runFor(10_000);
    // The readers go on for a moment, though nobody can join their snapshots any more.
    crew.table.shared.clear();
    crew.nodes.values().forEach(node -> node.stuck = false);
    crew.runFor(1_000);
    crew.table.restart();
    finish(crew);
  }

  @Test
  void aScanStartsOverIfItsLastReaderHangsOnALostSnapshot() {
    Crew crew = crew(NO_INDEX, 20 * BYTES, row -> (long) row);
    crew.runUntil(() -> crew.table.rowsRead > ROWS / 3);
    crew.nodes.get("a").stuck = true;
    crew.table.restart();
    crew.runUntil(crew.copy::complete);
    crew.nodes.get("a").stuck = false;
    finish(crew);
  }

  @Test
  void foldsGoOnWithoutTheSourceAfterEveryNodeIsReplaced() {
    Crew crew = crew(NO_INDEX, BYTES, row -> (long) row);
    crew.runUntil(() -> crew.copy.chunkSizes.size() > 10);
    assertThat(crew.table.openSnapshots).isZero();
    List.of("a", "b", "c").forEach(crew::kill);
    crew.nodes.put("d", crew.new Node("d"));
    crew.replacePlanner();
    finish(crew);
    assertThat(crew.table.rowsRead).isEqualTo(ROWS);
  }

  @Test
  @KnownIssue(
      "a keyless table's scan starts over if all its readers die before it has read the whole table")
  void aScanKeepsItsPiecesWhenEveryNodeIsReplaced() {
    Crew crew = crew(NO_INDEX, 20 * BYTES, row -> (long) row);
    crew.runUntil(() -> crew.table.rowsRead > ROWS * 2 / 3);
    List.of("a", "b", "c").forEach(crew::kill);
    crew.nodes.put("d", crew.new Node("d"));
    crew.replacePlanner();
    crew.runUntil(crew.copy::complete);
    assertThat(crew.table.rowsRead).isLessThan(ROWS * 3 / 2);
  }

  @Test
  void twoPlacementsOfOneTableAreReadThoughOneMarkBeganBoth() {
    Crew crew = crew(NO_INDEX, BYTES, row -> (long) row);
    crew.neighbour = new FakeCopy(NO_INDEX, FakeTable.SHAPE, 1);
    crew.copy.estimatedBytes = 20 * BYTES;
    crew.neighbour.estimatedBytes = 20 * BYTES;

    crew.runUntil(crew.neighbour::complete);
    finish(crew);
    assertThat(crew.neighbour.output).isEqualTo(crew.copy.output);
  }

  @Test
  void aScanThatBeganWhileALargerTableWasPausedGoesOnWhenThatResumes() {
    Crew crew = crew(NO_INDEX, 20 * BYTES, row -> (long) row);
    Shape shape = FakeTable.SHAPE;
    TableName name = new TableName("public", "smaller");
    crew.runUntil(() -> !crew.copy.scans().isEmpty());
    crew.copy.paused = true;
    crew.neighbour =
        new FakeCopy(NO_INDEX, new Shape(name, 2, 1, shape.columns(), List.of(), List.of()));
    crew.neighbour.estimatedBytes = 19 * BYTES;
    crew.runUntil(() -> crew.table.rowsRead > ROWS * 3 / 2);
    crew.copy.paused = false;

    crew.runUntil(crew.neighbour::complete);
    finish(crew);
    assertThat(crew.neighbour.output).isEqualTo(crew.copy.output);
  }

  @Test
  void anOwnerThatWakesAfterItsSuccessorsScanDeletesNoRun() {
    Crew crew = crew(NO_INDEX, BYTES, row -> (long) row);
    Planner frozen =
        new Planner(
            0, crew.new Node("frozen"), crew.copy, crew, new Random(0), Crew.CHUNK_BYTES, 400);
    frozen.plan(List.of(), 0, 0, 0);
    crew.runUntil(() -> !crew.copy.scans().isEmpty());

    for (long millis = 10_000; millis < 20_000; millis += 1_000) {
      frozen.plan(List.of(), 0, 0, millis);
      var _ = frozen.beforeCommit(Set.of(), millis);
    }
    finish(crew);
    assertThat(crew.table.rowsRead).isEqualTo(ROWS);
  }

  @Test
  void aTableThatThePlannerIsNotShownKeepsItsRunsWhileAnotherIsScanned() {
    Crew crew = crew(NO_INDEX, BYTES, row -> (long) row);
    crew.runUntil(() -> !crew.copy.scans().isEmpty());
    crew.hidden = crew.copy;
    TableName name = new TableName("public", "other");
    crew.neighbour =
        new FakeCopy(
            NO_INDEX, new Shape(name, 2, 1, FakeTable.SHAPE.columns(), List.of(), List.of()));
    crew.neighbour.estimatedBytes = BYTES;
    crew.runUntil(crew.neighbour::complete);
    crew.runFor(10_000);

    crew.hidden = null;
    finish(crew);
    assertThat(crew.table.rowsRead).isEqualTo(2 * ROWS);
    assertThat(crew.blocks).isEmpty();
  }

  @Test
  void aParkedTableGivesUpItsWindowsAndRunsUntilItsTopicIsMended() {
    Crew crew = crew(NO_INDEX, BYTES, row -> (long) row);
    crew.runUntil(() -> !crew.copy.scans().isEmpty());
    crew.parked = Set.of(crew.copy.capture().name().toString());

    crew.runFor(20_000);

    assertThat(crew.copy.complete()).isFalse();
    assertThat(crew.copy.windows()).isEmpty();
    assertThat(crew.blocks).isEmpty();
    crew.parked = Set.of();
    finish(crew);
  }

  @Test
  void aTableWithAFailedLaneInAnotherShardLeavesTheScanToOthers() {
    Crew crew = crew(NO_INDEX, BYTES, row -> (long) row);
    crew.copy.repair = true;
    TableName name = new TableName("public", "wide");
    Shape shape = new Shape(name, 2, 1, FakeTable.SHAPE.columns(), List.of(), List.of());
    crew.neighbour =
        new FakeCopy(NO_INDEX, shape, new Placement(name, "wide", false, List.of(0, 1)));
    crew.neighbour.repair = true;
    crew.neighbour.estimatedBytes = BYTES - 1;

    finish(crew);

    assertThat(crew.neighbour.marks).isEmpty();
  }

  @Test
  void aScanStoresNothingUntilItsWindowIsCommitted() {
    Crew crew = crew(NO_INDEX, BYTES, row -> (long) row);
    crew.commits = false;
    crew.runFor(20_000);
    assertThat(crew.blocks).isEmpty();
    assertThat(crew.table.rowsRead).isZero();

    crew.commits = true;
    finish(crew);
    assertThat(crew.table.rowsRead).isEqualTo(ROWS);
  }

  /** A planner gives up the window of readers that are cut off, and may then hear them again. */
  @Test
  void aScanStartsOverIfItsWindowIsGivenUpUnderIt() {
    Crew crew = crew(NO_INDEX, 20 * BYTES, row -> (long) row);
    crew.runUntil(() -> crew.table.rowsRead > ROWS / 3);
    assertItStartsOverWithoutItsWindow(crew);
  }

  @Test
  void aScanStartsOverIfAWindowThatItsPlannerHasNeverSeenIsGivenUp() {
    Crew crew = crew(NO_INDEX, 20 * BYTES, row -> (long) row);
    crew.runUntil(() -> !crew.copy.windows().isEmpty());
    assertItStartsOverWithoutItsWindow(crew);
  }

  @Test
  void aScanHoldsNoSnapshotThroughItsMergersBacklog() {
    Crew crew = crew(NO_INDEX, BYTES, row -> (long) row);
    crew.mergedUpTo = crew.copy.pos;
    crew.eachTick = crew.copy.windows()::clear;
    crew.runFor(40_000);
    assertThat(crew.table.openSnapshots).isZero();
    crew.runFor(200_000);
    assertThat(crew.table.snapshots).isEqualTo(1);

    crew.mergedUpTo = Long.MAX_VALUE;
    crew.eachTick = () -> {};
    finish(crew);
  }

  @Test
  void aScanOutlastsALagThatNeverEnds() {
    Crew crew = crew(NO_INDEX, BYTES, row -> (long) row);
    Map<Long, Long> lowPositions = new HashMap<>();
    crew.eachTick =
        () -> {
          // Each tick is one position and 10 ms.
          crew.mergedUpTo = crew.copy.pos - 4_500;
          Map<Long, Range> windows = crew.copy.windows();
          windows.keySet().forEach(read -> lowPositions.putIfAbsent(read, crew.copy.pos - 1));
          lowPositions.forEach((read, pos) ->
              windows.compute(read, (_, _) -> pos <= crew.mergedUpTo ? Range.ALL : null));
        };
    crew.runUntil(() -> crew.table.rowsRead > 0);
    assertThat(crew.table.snapshots).isEqualTo(2);
  }

  private static void assertItStartsOverWithoutItsWindow(Crew crew) {
    long read = crew.copy.windows().keySet().iterator().next();
    crew.copy.apply(new Mark.GiveUp(crew.copy.capture().placement(), read));
    crew.runFor(2_000);
    assertThat(crew.table.snapshots).isEqualTo(2);
    finish(crew);
  }

  @Test
  void lostRunsCostOneMoreScan() {
    Crew crew = crew(NO_INDEX, BYTES, row -> (long) row);
    crew.runUntil(() -> crew.copy.chunkSizes.size() > 10);
    crew.blocks.clear();
    finish(crew);
    assertThat(crew.table.rowsRead).isEqualTo(2 * ROWS);
  }

  @Test
  void aStuckReaderIsRaced() {
    for (List<Integer> columns : List.of(BY_ID, NO_INDEX)) {
      for (String victim : List.of("a", "b", "c")) {
        Crew crew = crew(columns, BYTES, row -> (long) row);
        crew.runUntil(() -> crew.table.rowsRead > ROWS / 3);
        crew.nodes.get(victim).stuck = true;
        crew.runUntil(crew.copy::complete);
        assertThat(crew.nowMillis).isLessThan(30_000);
        crew.nodes.get(victim).stuck = false;
        finish(crew);
        assertThat(crew.table.rowsRead).isLessThan(ROWS * 3 / 2);
      }
    }
  }

  @Test
  void aCopyEndsThoughTheTableGrowsFasterThanItIsRead() {
    Crew crew = crew(BY_ID, BYTES, row -> row * 1_000_000L);
    Map<Slice, Long> first = crew.table.counts();
    long[] added = {0};
    crew.eachTick =
        () -> {
          for (int row = 0; row < 60; row++) {
            crew.table.add(3_000_000_000L + ++added[0], "inside");
          }
          crew.table.add(ROWS * 1_000_000L + added[0], "above");
        };
    crew.runUntil(crew.copy::complete);
    assertThat(crew.nowMillis).as("the chase is given up in good time").isLessThan(40_000);
    assertThat(crew.copy.output.entrySet().containsAll(first.entrySet())).isTrue();
    assertThat(crew.table.rowsRead).isEqualTo(crew.copy.output.size());
  }

  @Test
  void aPausedTableHoldsNoSnapshotAndNoWindow() {
    for (List<Integer> columns : List.of(BY_ID, NO_INDEX)) {
      Crew crew = crew(columns, BYTES, row -> (long) row);
      crew.runUntil(() -> crew.table.rowsRead > ROWS / 3);
      crew.copy.paused = true;
      crew.runFor(100);
      long read = crew.table.rowsRead;
      crew.runFor(5_000);
      assertThat(crew.table.rowsRead).isEqualTo(read);
      assertThat(crew.table.openSnapshots).isZero();
      assertThat(crew.copy.windows()).isEmpty();
      crew.copy.paused = false;
      finish(crew);
    }
  }

  @Test
  void aRepairStagesOnlyTheDifference() {
    for (long estimate : new long[] {0, BYTES}) {
      Crew crew = repair(estimate);
      Slice gone = crew.table.rows.removeFirst().image();
      crew.table.add(-1L, "new");
      crew.runUntil(crew.copy::complete);
      assertThat(crew.copy.output)
          .isEqualTo(Map.of(gone, -1L, crew.table.rows.getLast().image(), 1L));
    }
  }

  @Test
  void aRepairSaysSoIfTheEarlierOutputIsGone() {
    for (long estimate : new long[] {0, BYTES}) {
      Crew crew = repair(estimate);
      crew.copy.earlierLost = 1;
      crew.runUntil(() -> crew.copy.marks.stream().anyMatch(Mark.OutputLost.class::isInstance));
      assertThat(crew.copy.chunkSizes).isEmpty();
    }
  }

  private Crew repair(long estimatedBytes) {
    Crew crew = crew(BY_ID, estimatedBytes, row -> (long) row);
    crew.copy.repair = true;
    crew.table.rows.forEach(row -> crew.copy.earlier.add(row.image()));
    return crew;
  }

  private Crew crew(List<Integer> chunkColumns, long estimatedBytes, IntFunction<Long> ids) {
    Crew crew = new Crew(chunkColumns, spills);
    crew.copy.estimatedBytes = estimatedBytes;
    for (int row = 0; row < ROWS; row++) {
      crew.table.add(ids.apply(row), "%040d".formatted(row / 2));
    }
    return crew;
  }

  private static String busiest(Crew crew) {
    return Collections.max(
        crew.nodes.keySet(),
        Comparator.comparingLong(node -> crew.nodes.get(node).taskQueue.rowsRead()));
  }

  private static void finish(Crew crew) {
    crew.runUntil(crew.copy::complete);
    crew.runFor(6_000);
    assertThat(crew.copy.output.equals(crew.table.counts()))
        .as("the output equals the table")
        .isTrue();
    assertThat(crew.copy.chunkSizes).allMatch(bytes -> bytes < 2 * Crew.CHUNK_BYTES);
    assertThat(crew.table.openSnapshots).isZero();
  }

  private static void order(Crew crew, Crew.Node node, int id) {
    Range range = new Range(List.of(id + "0"), List.of(id + "9"));
    Work work = new Work.Read(List.of(Chunk.of(range)), false, 50, null);
    Task task = new Task(id, crew.copy.capture(), FakeCopy.GENERATION, Task.Urgency.BULK, work, 0);
    node.taskQueue.accept(0, new Message.Order(task), 0);
  }
}
