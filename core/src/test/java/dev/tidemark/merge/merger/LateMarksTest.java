package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a mark does that finds no lane, as its table has none yet or none any more. */
class LateMarksTest {
  private static final Placement TABLE = Samples.placement("p", "t", 0);
  private static final Capture JSON = Samples.capture(TABLE, Format.JSON);

  private ScriptedMerger shard;

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
  }

  @Test
  void aFirstTablesStartAnnouncesNoGap() {
    shard.mark(shard.startOf(JSON));

    assertThat(shard.lane().gap()).isNull();
  }

  /** Another table may have been swapped in, and its announcement lost. */
  @Test
  void aFirstTablesStartAnnouncesAGapIfTheLogHasHadOne() {
    shard.merger.gap(shard.pos, 150);
    shard.pos = 150;
    shard.reopen();
    shard.mark(shard.startOf(JSON));

    assertThat(shard.lane().gap()).isEqualTo(new LaneProgress.Gap(0, 151));
  }

  @Test
  void aNameThatIsReadAgainAfterAMoveWasDecidedCostsTheNewLaneNoGap() {
    Capture moved = Samples.capture(TABLE.withVersion(1, 0), Format.JSON);
    shard.mark(new Mark.Named(moved.placement(), 99, null, true));
    shard.commit(new Entry.Altered(1, 99, new Description.Usable(moved.shape()), false));
    shard.mark(new Mark.Created(moved, false, false, false, null));

    assertThat(shard.lane().gap()).isNull();
    assertThat(shard.lane().eventsTo()).isNull();
  }

  @Test
  void aForgottenLaneStaysSo() {
    shard.mark(shard.startOf(JSON));
    long generation = shard.pos;
    shard.mark(Mark.Retire.ofMove(TABLE, false, Cause.RECOPY));
    shard.mark(new Mark.Forget(shard.lane().raise(Tombstone.of(TABLE, List.of()))));

    shard.mark(new Mark.Low(TABLE, generation, 1, Range.ALL));
    shard.mark(new Mark.Pause(TABLE, false));
    shard.mark(new Mark.Pause(TABLE, true));
    shard.mark(new Mark.Resnapshot(TABLE));

    assertThat(shard.merger.report(shard.pos, true).lanes()).isEmpty();
  }

  @Test
  void aPauseHoldsForEveryPlacementOfItsTable() {
    shard.mark(new Mark.Pause(TABLE.withVersion(1, 0), true));
    shard.mark(shard.startOf(JSON));

    assertThat(shard.lane().paused()).isTrue();
  }

  @Test
  void aTableCanBePausedBeforeItsStart() {
    shard.mark(new Mark.Pause(TABLE, true));
    shard.mark(shard.startOf(JSON));

    assertThat(shard.lane().paused()).isTrue();
  }
}
