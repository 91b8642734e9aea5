package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Shape;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How long a copy holds its snapshots, and how much of a scan a fault costs. */
class ShortSnapshotsTest {
  private static final int ROWS = 6_000;
  private static final long BYTES = ROWS * 50L;

  /** At this cap on each reader, the copy takes over a minute. */
  private static final long SLOW = 500;

  private static final List<Integer> BY_ID = List.of(0);
  private static final List<Integer> NO_INDEX = List.of();

  @TempDir Path spills;

  @Test
  void aCapSlowsACopyButLengthensNoSnapshot() {
    for (Crew crew : List.of(crew(BY_ID, FakeTable.SHAPE), keyed(), repair(keyed()))) {
      crew.bytesPerSecond = SLOW;
      finish(crew);
      assertThat(crew.nowMillis).isGreaterThan(60_000);
      assertThat(crew.table.oldestSnapshotMillis).isLessThan(100);
      assertThat(crew.table.rowsRead).isEqualTo(ROWS);
    }
  }

  @Test
  void oneReaderFinishesASharedSnapshotWhateverTheCapAndThenPaysForIt() {
    Crew crew = crew(NO_INDEX, FakeTable.SHAPE);
    crew.bytesPerSecond = SLOW;
    finish(crew);
    assertThat(crew.table.oldestSnapshotMillis).isLessThan(3_000);
    assertThat(crew.table.rowsRead).isEqualTo(ROWS);
    assertThat(crew.nodes.values()).filteredOn(node -> node.taskQueue.rowsRead() > 0).hasSize(1);
    assertThat(crew.nodes.values().stream().flatMap(node -> node.runners.stream()))
        .filteredOn(runner -> runner.step(crew.nowMillis) == TaskRunner.Step.WAITING)
        .hasSize(1);
  }

  @Test
  void anotherReaderGoesOnAtFullSpeedIfThatOneStallsOrDies() {
    for (boolean dies : List.of(true, false)) {
      Crew crew = crew(NO_INDEX, FakeTable.SHAPE);
      crew.bytesPerSecond = SLOW;
      crew.runUntil(() -> crew.table.rowsRead > ROWS / 3);
      String first =
          crew.nodes.keySet().stream()
              .filter(name -> crew.nodes.get(name).taskQueue.rowsRead() > 0)
              .findFirst()
              .orElseThrow();
      crew.nodes.get(first).stuck = true;
      if (dies) {
        crew.kill(first);
      }
      crew.runUntil(() -> !crew.copy.scans().isEmpty());
      assertThat(crew.nowMillis).isLessThan(10_000);
      assertThat(crew.table.snapshots).isEqualTo(1);
    }
  }

  @Test
  void readsShrinkUntilASlowSourceAnswersThemInAboutASecond() {
    for (Crew crew : List.of(crew(BY_ID, FakeTable.SHAPE), keyed())) {
      List.of("b", "c").forEach(crew::kill);
      crew.nodes.get("a").runners.removeLast();
      List<Integer> millis = new ArrayList<>();
      crew.table.onRead =
          rows -> {
            millis.add(rows * 40);
            crew.nowMillis += millis.getLast();
          };
      finish(crew);
      Collections.sort(millis);
      assertThat(millis.get(millis.size() * 3 / 4)).isLessThan(1_500);
    }
  }

  @Test
  void aKeylessTableIsReadByRangesEvenIfItsIndexIsScattered() {
    Crew crew = crew(BY_ID, FakeTable.SHAPE);
    crew.table.scattered = true;
    finish(crew);
    assertThat(crew.copy.marks).noneMatch(Mark.Scanned.class::isInstance);
  }

  @Test
  void aKeylessRepairHasClosedItsSnapshotBeforeItReadsTheEarlierOutput() {
    Crew crew = repair(crew(NO_INDEX, FakeTable.SHAPE));
    crew.copy.onReadBack = () -> assertThat(crew.table.openSnapshots).isZero();
    finish(crew);
  }

  @Test
  void aKeyedRepairFindsThatTheEarlierOutputIsGoneBeforeItReadsTheSource() {
    Crew crew = repair(keyed());
    crew.copy.earlierLost = ROWS;
    crew.runUntil(() -> crew.copy.marks.stream().anyMatch(Mark.OutputLost.class::isInstance));
    assertThat(crew.table.rowsRead).isZero();
  }

  @Test
  void aKeyedScanResumesAfterEveryNodeIsReplacedOrTheSourceRestarts() {
    Consumer<Crew> replaceAll =
        crew -> {
          List.of("a", "b", "c").forEach(crew::kill);
          crew.runFor(10_000);
          crew.nodes.put("d", crew.new Node("d"));
          crew.replacePlanner();
        };
    for (Consumer<Crew> fault : List.of(replaceAll, crew -> crew.table.restart())) {
      for (Crew crew : List.of(keyed(), repair(keyed()))) {
        crew.runUntil(() -> crew.table.rowsRead > ROWS * 2 / 3);
        fault.accept(crew);
        finish(crew);
        assertThat(crew.table.rowsRead).isLessThan(ROWS * 12 / 10);
      }
    }
  }

  @Test
  void aKeyedScanStartsOverIfItsTableIsRewritten() {
    Crew crew = keyed();
    crew.runUntil(() -> crew.table.rowsRead > ROWS / 2);
    Collections.reverse(crew.table.rows);
    crew.table.file++;
    finish(crew);
  }

  @Test
  void aPausedKeyedScanKeepsNoWindow() {
    Crew crew = keyed();
    crew.runUntil(() -> crew.table.rowsRead > ROWS / 2);
    crew.copy.paused = true;
    crew.runFor(5_000);
    assertThat(crew.copy.windows()).isEmpty();
    crew.copy.paused = false;
    finish(crew);
  }

  private Crew keyed() {
    return crew(NO_INDEX, FakeTable.KEYED);
  }

  private Crew crew(List<Integer> chunkColumns, Shape shape) {
    Crew crew = new Crew(chunkColumns, shape, spills);
    crew.copy.estimatedBytes = BYTES;
    for (long row = 0; row < ROWS; row++) {
      crew.table.add(row, "%040d".formatted(row));
    }
    return crew;
  }

  /** The earlier output lacks the last row. */
  private static Crew repair(Crew crew) {
    crew.copy.repair = true;
    crew.table.rows.subList(0, ROWS - 1).forEach(row -> crew.copy.earlier.add(row.image()));
    return crew;
  }

  private static void finish(Crew crew) {
    crew.runUntil(crew.copy::complete);
    Map<?, Long> expected =
        crew.copy.repair ? Map.of(crew.table.rows.getLast().image(), 1L) : crew.table.counts();
    assertThat(crew.copy.output.equals(expected)).as("the output is right").isTrue();
  }
}
