package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the repair after a gap reads of the source and of Kafka, and what it stores there. */
class RepairCostTest {
  private static final int READ_WHOLE = 200;
  private static final int SCANNED = 6_000;

  @TempDir Path spills;

  @ParameterizedTest
  @CsvSource({"true,200", "false,200", "true,6000", "false,6000"})
  void aTableThatMatchesItsDigestIsReadOnceAndCostsKafkaNothing(boolean keyed, int rows) {
    Crew crew = afterAGap(keyed ? FakeTable.KEYED : FakeTable.SHAPE, rows);
    crew.eachTick = () -> assertThat(crew.blocks).isEmpty();
    crew.bytesPerSecond = 500;
    crew.runUntil(crew.copy::complete);

    assertThat(crew.table.rowsRead).isEqualTo(rows);
    assertThat(crew.table.oldestSnapshotMillis).isLessThan(100);
    assertThat(crew.copy.recordsReadBack).isZero();
    assertThat(crew.copy.copiedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true,200,1", "false,200,1", "true,6000,2", "false,6000,2"})
  void aTableThatDiffersHasItsTopicReadOnce(boolean keyed, int rows, int sourceReads) {
    Crew crew = afterAGap(keyed ? FakeTable.KEYED : FakeTable.SHAPE, rows);
    crew.table.rows.removeLast();
    crew.table.add(-1L, "new");
    crew.runUntil(crew.copy::complete);

    assertThat(crew.copy.output)
        .isEqualTo(Map.of(crew.copy.earlier.getLast(), -1L, crew.table.rows.getLast().image(), 1L));
    assertThat(crew.table.rowsRead).isEqualTo((long) sourceReads * rows);
    assertThat(crew.copy.recordsReadBack).isBetween((long) rows, rows + 1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {READ_WHOLE, SCANNED})
  void aRequestHasTheTopicReadThoughTheTableMatches(int rows) {
    Crew crew = afterAGap(FakeTable.KEYED, rows);
    crew.copy.cause = Recopy.REQUEST;
    crew.runUntil(crew.copy::complete);

    assertThat(crew.copy.recordsReadBack).isGreaterThanOrEqualTo(rows);
    assertThat(crew.table.rowsRead).isEqualTo(rows);
  }

  @Test
  void aChangeEndsTheComparisonAtOnce() {
    Crew crew = afterAGap(FakeTable.KEYED, SCANNED);
    crew.bytesPerSecond = 500;
    crew.runUntil(() -> crew.table.rowsRead > SCANNED / 10);
    crew.copy.earlySeq++;
    crew.runUntil(crew.copy::complete);

    assertThat(crew.copy.marks).noneMatch(Mark.Unchanged.class::isInstance);
    assertThat(crew.table.rowsRead).isLessThan(SCANNED * 13L / 10);
  }

  @Test
  void aSourceWhoseRowsHaveNoPlacesIsScannedAtOnce() {
    Crew crew = afterAGap(FakeTable.KEYED, SCANNED);
    crew.table.file = 0;
    crew.runUntil(crew.copy::complete);

    assertThat(crew.copy.output).isEmpty();
    assertThat(crew.table.rowsRead).isEqualTo(SCANNED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiredRecordsAreFoundBeforeATableThatIsBeingWrittenIsScanned(boolean keyed) {
    Crew crew = afterAGap(keyed ? FakeTable.KEYED : FakeTable.SHAPE, SCANNED);
    crew.copy.earlySeq++;
    crew.copy.earlierLost = 1;
    crew.runUntil(() -> crew.copy.marks.stream().anyMatch(Mark.OutputLost.class::isInstance));

    assertThat(crew.table.rowsRead).isZero();
    assertThat(crew.copy.recordsReadBack).isZero();
  }

  @Test
  void theSmallerOfTwoRepairsIsScannedFirst() {
    Crew crew = afterAGap(FakeTable.KEYED, SCANNED);
    Shape shape = FakeTable.KEYED;
    crew.neighbour =
        new FakeCopy(
            List.of(),
            new Shape(
                new TableName("public", "smaller"), 2, 1, shape.columns(), shape.key(), List.of()));
    crew.neighbour.repair = true;
    crew.neighbour.estimatedBytes = crew.copy.estimatedBytes / 2;
    crew.runUntil(crew.neighbour::complete);

    assertThat(crew.copy.complete()).isFalse();
    assertThat(crew.table.rowsRead).isEqualTo(SCANNED);
  }

  private Crew afterAGap(Shape shape, int rows) {
    Crew crew = new Crew(List.of(), shape, spills);
    crew.copy.estimatedBytes = rows * 50L;
    for (long row = 0; row < rows; row++) {
      crew.table.add(row, "%040d".formatted(row));
      crew.copy.earlier.add(crew.table.rows.getLast().image());
    }
    crew.copy.repair = true;
    crew.copy.cause = Recopy.GAP;
    return crew;
  }
}
