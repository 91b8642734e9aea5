package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.nio.file.Path;
import java.util.List;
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
  void soDoesOneThatBeginsAgainAfterALoss() {
    BlankShard.commit(report, shard, BINDING, () -> 0, List.of(), List.of(), List.of());

    assertThat(pausedTables()).containsExactly(PAUSED.table());
    assertThat(shard.lastReport().orElseThrow().pausedTables()).containsExactly(PAUSED.table());
  }

  private List<TableName> pausedTables() {
    Slice state = shard.recover().orElseThrow().state();
    return Checkpoint.decode(state).merger().pausedTables();
  }

  private static Placement table(String name) {
    return new Placement(new TableName("public", name), name, false, List.of(1));
  }
}
