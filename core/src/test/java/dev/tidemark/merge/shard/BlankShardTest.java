package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlankShardTest {
  private static final Catalog.Binding BINDING = Fixtures.binding("source", "identity", 1);
  private static final Placement PAUSED = table("paused");

  @TempDir Path spills;
  private ScriptedShard shard;
  private ShardProgress report;

  @BeforeEach
  void pauseTwoTablesAndResumeOne() {
    ScriptedShard other = new ScriptedShard(spills);
    other.mark(new Mark.Pause(table("resumed"), true));
    other.takeOver();
    other.settle();
    other.mark(new Mark.Pause(PAUSED, true));
    other.mark(new Mark.Pause(table("resumed"), false));
    other.settle();
    report = ProgressJson.decode(ProgressJson.encode(other.lastReport().orElseThrow()));
    shard = new ScriptedShard(spills);
  }

  @Test
  void aNewShardKnowsWhichTablesArePaused() {
    BlankShard.add(shard, BINDING, 0, new Entry.Begin(200, 0, 1), report);

    assertThat(pausedTables()).containsExactly(PAUSED.table());
  }

  @Test
  void aShardThatBeginsAgainAfterALossKnowsWhichTablesArePaused() {
    BlankShard.commit(report, shard, BINDING, () -> 0, List.of(), List.of());

    assertThat(pausedTables()).containsExactly(PAUSED.table());
    assertThat(shard.lastReport().orElseThrow().pausedTables()).containsExactly(PAUSED.table());
  }

  /** With no report of it, the next command would take a renamed table for an ignored drop. */
  @Test
  void aShardThatBeginsAgainStillReportsADebtFromAnEarlierLoss() {
    Capture table =
        Samples.ignoringDrops(Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM));
    long relation = table.shape().relation();
    Abandoned rows = new Abandoned(1, 1L, false, 0);
    Debt first = new Debt(table, 0, Samples.live(table, 5), rows, relation, false);
    LaneProgress owing =
        new ScriptedMerger(spills, MergerState.blank(0, false, List.of(first), 5000)).lane();
    Debt second = new Debt(table, 0, owing, rows, relation, false);

    BlankShard.commit(report, shard, BINDING, () -> 0, List.of(), List.of(second));

    assertThat(shard.lastReport().orElseThrow().lanes())
        .singleElement()
        .matches(LaneProgress::inherited)
        .returns(relation, LaneProgress::owner);
  }

  /** To begin at the start of its journal would make that seem to have gone back. */
  @Test
  void aNewShardWithNoCheckpointHasLostIt() {
    Catalog.Binding growing = BINDING.with(BINDING.history().withShards(new Shards(1, 2, 2)));

    assertThatThrownBy(() -> Resumption.of(1, shard, Optional.of(growing)))
        .hasMessage("Kafka has lost the checkpoints");
  }

  private List<TableName> pausedTables() {
    Slice state = shard.recover().orElseThrow().state();
    return Checkpoint.decode(state).merger().pausedTables();
  }

  private static Placement table(String name) {
    return new Placement(new TableName("public", name), name, false, List.of(1));
  }
}
