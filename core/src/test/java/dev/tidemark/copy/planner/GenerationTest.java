package dev.tidemark.copy.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GenerationTest {
  private static final Placement PLACEMENT = Samples.placement("p", "t", 0, 1);
  private static final long POS = 245;

  private final LatestProgress progress = new LatestProgress();
  private final Generation generation = new Generation(2, POS, false);

  @Test
  void aLaneAtTheSamePositionOfAnEarlierHistoryIsWaitedFor() {
    report(0, 2, 1);
    report(1, 1, 1);
    assertThat(generation.repair(PLACEMENT, progress)).isEmpty();

    report(1, 2, 1);
    assertThat(generation.repair(PLACEMENT, progress).orElseThrow().lanes()).hasSize(2);
  }

  @Test
  void aLaneThatDeletesItsRowsIsLeftToItself() {
    report(0, 2, 1);
    report(1, 2, 0);

    assertThat(generation.repair(PLACEMENT, progress)).isEmpty();
    assertThat(
            new Generation(2, POS, true)
                .repair(PLACEMENT.only(1, 1), progress)
                .orElseThrow()
                .lanes())
        .containsExactly(new Repair.Records(1, 1, 9, true));
  }

  @ParameterizedTest
  @EnumSource(names = {"PENDING", "LIVE", "FAILED"})
  void aReportThatDoesNotSayWhatToSubtractIsWaitedOut(TableState state) {
    report(0, 2, 1);
    report(1, 2, 1, state);

    assertThat(generation.repair(PLACEMENT, progress)).isEmpty();
  }

  @Test
  void aLaneThatIsCopiedAfreshHasNothingToSubtract() {
    report(0, 2, 1);
    report(1, 2, 1, TableState.COPYING);

    assertThat(generation.repair(PLACEMENT, progress).orElseThrow().lanes())
        .containsExactly(new Repair.Records(0, 1, 9, true));
  }

  private void report(int lane, int epoch, long relation) {
    report(lane, epoch, relation, TableState.REPAIRING);
  }

  private void report(int lane, int epoch, long relation, TableState state) {
    LaneProgress.Frozen frozen =
        state == TableState.REPAIRING ? new LaneProgress.Frozen(9, Digest.EMPTY) : null;
    LaneProgress reported =
        Fixtures.lane(
            PLACEMENT,
            lane,
            state,
            relation,
            1,
            null,
            POS,
            9,
            0,
            1,
            Digest.EMPTY,
            frozen,
            0,
            0,
            0,
            false,
            false,
            null,
            false,
            null,
            null,
            "",
            0,
            0,
            0,
            0);
    progress.add(Fixtures.report(lane, epoch, POS, 0, 0, true, List.of(reported)));
  }
}
