package dev.tidemark.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table was dropped as it moved from shard 0 to shard 1. */
class EndingsTest {
  private static final TableRecord MOVING =
      TableRecord.of(Samples.placement("p", "t", 0), false)
          .movedTo(Samples.placement("p", "t", 1), TableRecord.Leaving.DELETE, 0)
          .withRelation(7);

  /** No mark goes to a buried table, so its old lane would keep its rows and hold its family up. */
  @Test
  void aDroppedTableStaysWhileItsOldShardHasYetToRetireIt() {
    assertThat(isBuriedWith(List.of(1))).isFalse();
  }

  @Test
  void aDroppedTableIsBuriedIfBothItsShardsStartBlank() {
    assertThat(isBuriedWith(List.of(0, 1))).isTrue();
  }

  @Test
  void aDroppedTablesNewLaneGetsALastReportOnceItHasEarlyRecords(@TempDir Path spills) {
    Capture table = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
    Endings endings = new Endings(List.of(0), Set.of(), Map.of(), List.of());
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(new Mark.Created(table, false, false, false, null));
    assertThat(endings.lastReports(ShardProgress.ending(0, 1, 200, 0, shard.lane()))).isEmpty();

    shard.insert(table);

    assertThat(endings.lastReports(ShardProgress.ending(0, 1, 200, 0, shard.lane())))
        .flatExtracting(lane -> requireNonNull(lane.lastReport()).lanes())
        .extracting(LaneProgress::earlySeq)
        .containsExactly(1L);
  }

  @Test
  void aLaneWhoseRowsStayEndsAsRetiredThoughANamesakeHasJustCome() {
    LaneProgress lane =
        Samples.live(Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM), 5);
    Endings endings = new Endings(List.of(0), Set.of(MOVING.name()), Map.of(), List.of());

    assertThat(endings.lastReports(ShardProgress.ending(0, 1, 200, 0, lane)))
        .flatExtracting(ended -> requireNonNull(ended.lastReport()).lanes())
        .extracting(LaneProgress::state)
        .containsExactly(TableState.RETIRED);
  }

  @Test
  void aDebtOfUncountedRowsThatIsNotRenewedClosesTheNameAndSaysSoInALastReport() {
    Placement table = Samples.placement("p", "t", 0);
    LaneProgress owing = LaneProgress.ofDoubt(table, 0);
    Endings endings = new Endings(List.of(0), Set.of(), Map.of(), List.of());

    assertThat(endings.tombstones(List.of(), List.of(owing)))
        .flatExtracting(Tombstone::leftRows)
        .hasSize(1);
    assertThat(endings.lastReports(ShardProgress.ending(0, 1, 200, 0, owing)))
        .flatExtracting(ended -> requireNonNull(ended.lastReport()).lanes())
        .singleElement()
        .matches(LaneProgress::closed);
  }

  @Test
  void aClosedLaneGetsALastReportThoughItWasNeverStarted(@TempDir Path spills) {
    LaneProgress left =
        Samples.live(Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM), 5);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(new Mark.Revive(left.raise(Tombstone.of(left.placement(), List.of()))));
    Endings endings = new Endings(List.of(0), Set.of(), Map.of(), List.of());

    assertThat(endings.lastReports(ShardProgress.ending(0, 1, 200, 0, shard.lane()))).hasSize(1);
  }

  private static boolean isBuriedWith(List<Integer> blank) {
    Endings endings = new Endings(blank, Set.of(), Map.of(), List.of());
    return MOVING.buried(endings.tombstones(List.of(MOVING), List.of()).getFirst()).isBuried();
  }
}
