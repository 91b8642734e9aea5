package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table takes a name while that moves to other lanes. No change may go missing unannounced. */
class MovingNamesTest {
  private static final Placement FORMER = Samples.placement("p", "t", 0);
  private static final Placement NEXT = FORMER.withVersion(1, 1000);
  private static final Capture MOVING = Samples.capture(NEXT, Format.JSON);
  private static final Capture NAMESAKE = Samples.namesakeOf(MOVING);
  private static final long RELATION = MOVING.shape().relation();

  @TempDir Path spills;

  @Test
  void aLateMarkDoesNotFollowATableWhoseNameAnotherHasTaken() {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(new Mark.Created(MOVING, false, false, false, null));
    shard.mark(new Mark.Watch(NEXT, RELATION));
    long describedAfter = shard.pos;

    shard.mark(new Mark.Created(NAMESAKE, false, true, false, null));
    long takenPos = shard.pos;
    shard.mark(new Mark.Created(MOVING, false, false, false, null, describedAfter));

    assertThat(shard.lane().eventsTo()).isEqualTo(takenPos - 1);
  }

  @Test
  void aLaneSaysWhereItsEventsEndIfANamesakeFollowsAnUnloggedDrop() {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(new Mark.Created(MOVING, false, false, false, null));

    shard.mark(new Mark.Created(NAMESAKE, false, false, false, null));
    long takenPos = shard.pos;
    shard.mark(Mark.Retire.ofMove(FORMER, false, Cause.RECOPY));

    assertThat(shard.merger.report(shard.pos, true).lanes())
        .filteredOn(lane -> lane.placement().equals(NEXT))
        .extracting(LaneProgress::eventsTo)
        .containsExactly(takenPos - 1);
  }

  @Test
  void aBlankShardsGapCoversATableThatCameAndWentUnderAMovingName() {
    ScriptedMerger former = new ScriptedMerger(spills, MergerState.EMPTY);
    former.goLiveWithARow(Samples.capture(FORMER, Format.JSON));
    former.commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    former.mark(new Mark.Created(NAMESAKE, false, false, false, null));
    long bornPos = former.pos;

    ScriptedMerger blank = new ScriptedMerger(spills, MergerState.blank(1, false, List.of(), 5000));
    blank.pos = bornPos + 10;
    blank.mark(new Mark.Revive(Tombstone.of(NEXT, List.of()), true));
    blank.mark(new Mark.Retire(NEXT, blank.pos, false, Cause.GONE));

    assertThat(former.merger.report(bornPos, true).lanes().getFirst().eventsTo())
        .isEqualTo(bornPos - 1);
    ShardProgress report = blank.merger.report(blank.pos, true);
    assertThat(report.gap().from()).isLessThan(bornPos);
    assertThat(report.gap().to()).isGreaterThan(bornPos);
  }
}
