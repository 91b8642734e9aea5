package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A late marker can commit a checkpoint whose report was never stored. */
class LostReportTest {
  @Test
  void aSuccessorsFirstReportIsFullThoughNothingHasChanged(@TempDir Path spills) {
    ScriptedShard shard = new ScriptedShard(spills);
    new ScriptedTable(shard).goLive();
    shard.insert("last");
    shard.settle();
    LaneProgress reported = shard.lane();
    shard.loseReports();

    shard.takeOver();
    shard.hurry();

    assertThat(shard.lastReport().orElseThrow().full()).isTrue();
    assertThat(shard.lanes()).containsExactly(reported);
  }
}
