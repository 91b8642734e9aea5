package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Lane;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an events topic is told when it loses records, or when the table's history is lost. */
class LostEventsTest {
  private static final EventsTopic EVENTS =
      new EventsTopic("t.events", false, Format.JSON, false, false, false, null, false);
  private static final long BASE = 9_000_000;

  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void goLiveWithAnEvent(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.capture = table.capture.withEvents(EVENTS);
    table.goLive();
    shard.insert("a");
    shard.settle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMoreEventsAwaitTheirCommitThanALossSkips(boolean inManyTransactions) {
    for (int batch = 0; batch < 9; batch++) {
      shard.insertMany(50_000, inManyTransactions);
    }
    shard.insertMany(1, true);
    shard.settle();
    shard.settle();

    assertThat(shard.lane().earlySeq()).isEqualTo(450_002);
    assertThat(shard.mostOpenEvents).isLessThan(400_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDroppedTablesTopicGetsAGapRecordWhenItLosesEvents(boolean isForgotten) {
    long insertedPos = shard.cursor.pos();
    shard.drop();
    retire(Mark.Retire.Cause.GONE);
    table.heartbeat();
    shard.settle();
    if (isForgotten) {
      shard.mark(new Mark.Forget(shard.lane().raise(Tombstone.of(PLACEMENT, List.of(1L)))));
      shard.settle();
      assertThat(shard.lanes()).isEmpty();
    }
    shard.findings = shard.found(new Holes(Set.of(EVENTS.topic()), Set.of(), false));
    shard.takeOver();
    shard.settle();

    assertOneGapRecordOver(insertedPos, 400_002);
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().earlySeq()).isEqualTo(400_002);
  }

  @Test
  void aTableThatEndsWithALostHistoryAndLeavesItsRowsGetsAGapRecord() {
    long haltedPos = shard.cursor.pos();
    ShardProgress report = shard.lastReport().orElseThrow();
    LaneProgress last = shard.lane().cutOff(haltedPos, TableState.RETIRED, "lost", false);
    Lane ended = new Lane(table.capture, 0, 0, ShardProgress.ending(0, 1, haltedPos, 1, last));
    beginAgain(report, List.of(ended), List.of());
    shard.takeOver();
    table.heartbeat();
    shard.settle();

    assertOneGapRecordOver(haltedPos, BASE);
  }

  @Test
  void aTableThatRetiresWithItsDebtAndWasNotStartedAgainGetsAGapRecord() {
    Debt debt = new Debt(table.capture, shard.lane(), new Abandoned(1, 1L, false, 0));
    beginAgain(shard.lastReport().orElseThrow(), List.of(), List.of(debt));
    shard.insert("unseen");
    long insertedPos = shard.cursor.pos();
    retire(Mark.Retire.Cause.KEPT);

    assertOneGapRecordOver(insertedPos, BASE + 1);
  }

  private void beginAgain(ShardProgress report, List<Lane> ended, List<Debt> debts) {
    Catalog.Binding first = Fixtures.binding("source", "identity", 1);
    Catalog.Binding based = first.with(first.history().with(BASE, false), 1, 0);
    BlankShard.commit(report, shard, based, shard.cursor::pos, ended, debts);
    shard.takeOver();
    table.heartbeat();
    shard.settle();
  }

  private void retire(Mark.Retire.Cause cause) {
    shard.mark(new Mark.Retire(PLACEMENT, shard.cursor.pos(), true, cause));
    shard.settle();
  }

  private void assertOneGapRecordOver(long pos, long seq) {
    assertThat(shard.gapRecords).map(EventsGap::seq).containsExactly(seq);
    assertThat(pos)
        .isBetween(shard.gapRecords.getFirst().from() + 1, shard.gapRecords.getFirst().to());
  }
}
