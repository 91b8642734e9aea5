package dev.tidemark.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.mark.Mark;
import dev.tidemark.node.Node;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The planner and the readers together. Times are the rig's, not the machine's. */
class CopyingTest {
  private static final int ROWS = 6_000;
  private static final long BYTES = ROWS * 50L;
  private static final List<Integer> BY_ID = List.of(0);
  private static final List<Integer> NO_INDEX = List.of();

  @TempDir Path spills;

  @Test
  void everyNodeReadsPartOfASkewedTableOnce() {
    Rig rig = rig(BY_ID, BYTES, row -> row % 50 == 0 ? null : (long) row * row * row);
    finish(rig);
    assertThat(rig.table.rowsRead).isEqualTo(ROWS);
    assertThat(rig.nodes.values()).allMatch(node -> node.desk.rowsRead() > ROWS / 6);
  }

  @Test
  void chunksFindTheirSizeWhateverTheStatisticsSay() {
    for (long estimate : new long[] {0, 1000 * BYTES}) {
      Rig rig = rig(BY_ID, estimate, row -> (long) row);
      finish(rig);
      assertThat(rig.table.rowsRead).isEqualTo(ROWS);
      assertThat(rig.copy.chunkSizes).hasSizeLessThan(estimate == 0 ? 200 : 300);
      assertThat(rig.copy.regions()).isPresent();
    }
  }

  @Test
  void aTableThatNoValueDividesIsScannedOnceByEveryNode() {
    List<Rig> rigs =
        List.of(
            rig(NO_INDEX, BYTES, row -> (long) row),
            rig(BY_ID, BYTES, _ -> 7L),
            rig(BY_ID, BYTES, _ -> null),
            rig(BY_ID, BYTES, row -> row % 10 == 0 ? row : 7L));
    for (Rig rig : rigs) {
      finish(rig);
      assertThat(rig.table.rowsRead).isEqualTo(ROWS);
      assertThat(rig.nodes.values()).allMatch(node -> node.desk.rowsRead() > 0);
      assertThat(rig.blocks).isEmpty();
    }
  }

  @Test
  void aTieThatNobodyExpectedGoesOutInBuckets() {
    Rig rig = rig(BY_ID, 0, _ -> 7L);
    finish(rig);
    assertThat(rig.table.rowsRead).isEqualTo(ROWS);
    assertThat(rig.table.snapshots).isEqualTo(1);
  }

  @Test
  void onlyTheRestOfATieIsOfferedAfterItsReaderDies() {
    Rig rig = rig(BY_ID, 0, _ -> 7L);
    rig.runUntil(() -> rig.copy.chunkSizes.size() > 20);
    rig.kill(busiest(rig));
    finish(rig);
    assertThat(rig.table.rowsRead).isEqualTo(2 * ROWS);
    assertThat(rig.copy.marks)
        .filteredOn(Mark.High.class::isInstance)
        .hasSameSizeAs(rig.copy.chunkSizes);
  }

  @Test
  void aScanKeepsItsPiecesWhenAReaderAndThePlannerDieTogether() {
    for (String victim : List.of("a", "b", "c")) {
      Rig rig = rig(NO_INDEX, 20 * BYTES, row -> (long) row);
      rig.runUntil(() -> rig.table.rowsRead > ROWS * 2 / 3);
      rig.kill(victim);
      rig.replacePlanner();
      finish(rig);
      assertThat(rig.table.snapshots).isEqualTo(1);
      assertThat(rig.table.rowsRead).isLessThan(ROWS * 115 / 100);
    }
  }

  @Test
  void foldsGoOnWithoutTheSourceAfterEveryNodeIsReplaced() {
    Rig rig = rig(NO_INDEX, BYTES, row -> (long) row);
    rig.runUntil(() -> rig.copy.chunkSizes.size() > 10);
    assertThat(rig.table.openSnapshots).isZero();
    List.of("a", "b", "c").forEach(rig::kill);
    rig.nodes.put("d", rig.new Node("d"));
    rig.replacePlanner();
    finish(rig);
    assertThat(rig.table.rowsRead).isEqualTo(ROWS);
  }

  @Test
  void lostRunsCostOneMoreScan() {
    Rig rig = rig(NO_INDEX, BYTES, row -> (long) row);
    rig.runUntil(() -> rig.copy.chunkSizes.size() > 10);
    rig.blocks.clear();
    finish(rig);
    assertThat(rig.table.rowsRead).isEqualTo(2 * ROWS);
  }

  @Test
  void aStuckReaderIsRaced() {
    for (List<Integer> columns : List.of(BY_ID, NO_INDEX)) {
      for (String victim : List.of("a", "b", "c")) {
        Rig rig = rig(columns, BYTES, row -> (long) row);
        rig.runUntil(() -> rig.table.rowsRead > ROWS / 3);
        rig.nodes.get(victim).stuck = true;
        rig.runUntil(rig.copy::complete);
        assertThat(rig.nowMillis).isLessThan(30_000);
        rig.nodes.get(victim).stuck = false;
        finish(rig);
        assertThat(rig.table.rowsRead).isLessThan(ROWS * 3 / 2);
      }
    }
  }

  @Test
  void aCopyEndsThoughTheTableGrowsFasterThanItIsRead() {
    Rig rig = rig(BY_ID, BYTES, row -> row * 1_000_000L);
    Map<Slice, Long> first = rig.table.counts();
    long[] added = {0};
    rig.eachTick =
        () -> {
          for (int row = 0; row < 60; row++) {
            rig.table.add(3_000_000_000L + ++added[0], "inside");
          }
          rig.table.add(ROWS * 1_000_000L + added[0], "above");
        };
    rig.runUntil(rig.copy::complete);
    assertThat(rig.copy.output.entrySet().containsAll(first.entrySet())).isTrue();
    assertThat(rig.table.rowsRead).isEqualTo(rig.copy.output.size());
  }

  @Test
  void aPausedTableHoldsNoSnapshotAndNoWindow() {
    for (List<Integer> columns : List.of(BY_ID, NO_INDEX)) {
      Rig rig = rig(columns, BYTES, row -> (long) row);
      rig.runUntil(() -> rig.table.rowsRead > ROWS / 3);
      rig.copy.paused = true;
      rig.runFor(100);
      long read = rig.table.rowsRead;
      rig.runFor(5_000);
      assertThat(rig.table.rowsRead).isEqualTo(read);
      assertThat(rig.table.openSnapshots).isZero();
      assertThat(rig.copy.windows()).isEmpty();
      rig.copy.paused = false;
      finish(rig);
    }
  }

  @Test
  void aRepairStagesOnlyTheDifference() {
    for (long estimate : new long[] {0, BYTES}) {
      Rig rig = repair(estimate);
      Slice gone = rig.table.rows.removeFirst().image();
      rig.table.add(-1L, "new");
      rig.runUntil(rig.copy::complete);
      assertThat(rig.copy.output)
          .isEqualTo(Map.of(gone, -1L, rig.table.rows.getLast().image(), 1L));
    }
  }

  @Test
  void aRepairSaysSoIfTheEarlierOutputIsGone() {
    for (long estimate : new long[] {0, BYTES}) {
      Rig rig = repair(estimate);
      rig.copy.earlierLost = 1;
      rig.runUntil(() -> rig.copy.marks.stream().anyMatch(Mark.OutputLost.class::isInstance));
      assertThat(rig.copy.chunkSizes).isEmpty();
    }
  }

  private Rig repair(long estimatedBytes) {
    Rig rig = rig(BY_ID, estimatedBytes, row -> (long) row);
    rig.copy.repair = true;
    rig.table.rows.forEach(row -> rig.copy.earlier.add(row.image()));
    return rig;
  }

  private Rig rig(List<Integer> chunkColumns, long estimatedBytes, IntFunction<Long> ids) {
    Rig rig = new Rig(chunkColumns, spills);
    rig.copy.estimatedBytes = estimatedBytes;
    for (int row = 0; row < ROWS; row++) {
      rig.table.add(ids.apply(row), "%040d".formatted(row / 2));
    }
    return rig;
  }

  private static String busiest(Rig rig) {
    return Collections.max(
        rig.nodes.keySet(), Comparator.comparingLong(node -> rig.nodes.get(node).desk.rowsRead()));
  }

  private static void finish(Rig rig) {
    rig.runUntil(rig.copy::complete);
    rig.runFor(6_000);
    assertThat(rig.copy.output.equals(rig.table.counts()))
        .as("the output equals the table")
        .isTrue();
    assertThat(rig.copy.chunkSizes).allMatch(bytes -> bytes < 2 * Rig.CHUNK_BYTES);
    assertThat(rig.table.openSnapshots).isZero();
  }
}
