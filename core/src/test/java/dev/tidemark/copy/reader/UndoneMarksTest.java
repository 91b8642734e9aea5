package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.Mark;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failover loses a copy's last marks and no change, and the log never grows as far again. */
class UndoneMarksTest {
  private static final int ROWS = 6_000;
  private static final List<Integer> BY_ID = List.of(0);
  private static final List<Integer> NO_INDEX = List.of();

  @TempDir Path spills;

  @Test
  void rangesWhoseHighMarksWereUndoneAreReadAgain() {
    Crew crew = crew(BY_ID, id -> id);
    crew.runUntil(() -> crew.copy.chunkSizes.size() > 3);

    assertCopyEndsAfterLosingMarks(crew, 2_000);
  }

  @Test
  void aReadOfManyChunksDoesNotWaitForItsUndoneMarks() {
    Crew crew = crew(BY_ID, _ -> 7);
    crew.copy.estimatedBytes = Crew.CHUNK_BYTES;
    crew.runUntil(() -> crew.copy.chunkSizes.size() > 3);

    assertCopyEndsAfterLosingMarks(crew, 2_000);
  }

  @Test
  void aScanWhoseLowMarkWasUndoneStartsOver() {
    assertCopyEndsAfterLosingMarks(crew(NO_INDEX, id -> id), 2_000);
  }

  @Test
  void aScanWhoseLastMarkWasUndoneStartsOver() {
    Crew crew = crew(NO_INDEX, id -> id);
    crew.runUntil(() -> crew.table.rowsRead > ROWS / 2);

    assertCopyEndsAfterLosingMarks(crew, 2_000);
  }

  @Test
  void aMergerThatOnlyLagsCostsNoSecondRead() {
    Crew crew = crew(BY_ID, id -> id);
    crew.runUntil(() -> crew.copy.chunkSizes.size() > 3);
    crew.mergedUpTo = crew.copy.pos;
    crew.runFor(60_000);
    crew.mergedUpTo = Long.MAX_VALUE;
    crew.runUntil(crew.copy::complete);

    assertThat(crew.table.rowsRead).isEqualTo(ROWS);
    assertThat(crew.copy.marks).filteredOn(Mark.GiveUp.class::isInstance).hasSizeLessThan(15);
  }

  private static void assertCopyEndsAfterLosingMarks(Crew crew, long millis) {
    crew.losesMarks = true;
    crew.runFor(millis);
    crew.losesMarks = false;
    assertThat(crew.copy.complete()).isFalse();

    crew.runFor(60_000);

    assertThat(crew.copy.output.equals(crew.table.counts()))
        .as("the output equals the table")
        .isTrue();
  }

  private Crew crew(List<Integer> chunkColumns, LongUnaryOperator ids) {
    Crew crew = new Crew(chunkColumns, spills);
    crew.copy.estimatedBytes = ROWS * 50L;
    for (int row = 0; row < ROWS; row++) {
      crew.table.add(ids.applyAsLong(row), "%040d".formatted(row / 2));
    }
    return crew;
  }
}
