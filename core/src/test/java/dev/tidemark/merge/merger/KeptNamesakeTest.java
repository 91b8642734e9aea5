package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.copy.task.Repair.Stretch;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import dev.tidemark.recovery.Bases;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kept debezium table has been dropped and made again. No debt may reach the old one's row. */
class KeptNamesakeTest {
  @Test
  void oneThatComesBetweenANewEpochAndTheStartAsks(@TempDir Path spills) {
    Capture old = Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM).keepingOnDrop();
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(old);
    Debt debt = new Debt(old, 0, shard.lane(), new Abandoned(1, 1L, false, 1), Verdict.UNWATCHED);
    Capture namesake = shard.replace(old);

    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 1000));
    shard.mark(new Mark.Created(namesake, false, false, true, null));
    shard.mark(shard.startOf(namesake));
    assertThat(shard.lane().error()).endsWith("--keep-rows");

    shard.mark(new Mark.Resnapshot(old.placement(), true));
    shard.mark(shard.startOf(namesake));
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
    assertThat(shard.lane().freshSeq()).isEqualTo(1001);
  }

  /**
   * After a restore, new-epoch also notes the rows as perhaps those of the name's present table.
   */
  @Test
  void oneThatWasMadeInTheHaltAsksOnlyOnce(@TempDir Path spills) {
    Capture old = Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM).keepingOnDrop();
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(old);
    Debt debt = new Debt(old, 0, shard.lane(), new Abandoned(1, 1L, false, 1), Verdict.VANISHED);
    Capture namesake = shard.replace(old);
    Stretch records = new Stretch(old.name(), 1, 1, 0);
    LeftRows note =
        new LeftRows(old.placement(), 0, namesake.shape().relation(), records, Verdict.VANISHED);
    shard =
        new ScriptedMerger(
            spills,
            MergerState.blank(0, false, List.of(debt), 1000).with(List.of(note.owed(true))));
    shard.mark(shard.startOf(namesake));
    assertThat(shard.lane().error()).endsWith("--keep-rows");

    shard.mark(new Mark.Resnapshot(old.placement(), true));
    shard.mark(shard.startOf(namesake));
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
    assertThat(shard.records).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void notThatOfParkedRecordsWhichAreGivenUp(boolean isReported, @TempDir Path spills) {
    Capture old = Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM).keepingOnDrop();
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(old);
    LaneProgress delivered = isReported ? shard.lane() : null;
    Capture table = shard.replace(old);
    LaneProgress parked = shard.lane().parkedSince(delivered, shard.pos - 1, 1, "refused");

    shard.reopen();
    shard.mark(Bases.freshCopy(table.placement(), shard.pos, List.of(parked), 5000, false));
    shard.mark(shard.startOf(table));

    assertThat(shard.merger.copies().getFirst().abandoned())
        .contains(new Abandoned(2, Abandoned.UNREPORTED, false, 0));
  }
}
