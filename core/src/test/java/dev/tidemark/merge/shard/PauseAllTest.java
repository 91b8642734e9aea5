package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PauseAllTest {
  @Test
  void itOutlastsTheCheckpointsOfAShardWithNoTable(@TempDir Path spills) {
    ScriptedShard shard = new ScriptedShard(spills);
    shard.takeOver();
    shard.mark(new Mark.PauseAll(true));
    shard.settle();
    ShardProgress report = shard.lastReport().orElseThrow();
    assertThat(ProgressJson.decode(ProgressJson.encode(report)).paused()).isTrue();

    shard.loseCheckpoints();
    shard.takeOver();
    shard.mark(new Mark.Refuse(ScriptedTable.PLACEMENT, 0, "a new table", true));
    shard.settle();

    assertThat(shard.lane().paused()).isTrue();
  }
}
