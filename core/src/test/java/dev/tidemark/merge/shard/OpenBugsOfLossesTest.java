package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.mark.Mark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The README's known issues that one shard can show. */
class OpenBugsOfLossesTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  @KnownIssue("a lost staged chunk costs a truncate")
  void aLostChunkIsReadAgain() {
    table.beginRead();
    shard.settle();
    table.offer(shard.stage("a", Map.of("a", 1L)), false);
    shard.loseStaging();
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).doesNotContain("truncate");
  }

  @Test
  @KnownIssue("a table that is dropped just after on_drop = \"keep\" was set is emptied")
  void aDropThatPrecedesTheStartMarkObeysTheNewSetting() {
    table.goLive();
    shard.insert("kept");
    shard.drop();
    retireKeepingRows();

    assertThat(table.values()).containsExactly("kept");
  }

  @Test
  @KnownIssue("with checkpoints and progress both lost, a jump in seq goes by the clock alone")
  void seqRisesAfterAFastClockThoughAllStateIsLost() {
    shard.clockErrorMillis = Duration.ofHours(2).toMillis();
    table.goLive();
    table.loseABatch();
    shard.settle();
    shard.clockErrorMillis = 0;
    shard.loseCheckpoints();
    shard.loseReports();
    shard.takeOver();
    table.beginRead();
    shard.settle();

    assertThat(shard.committed).map(Sent::seq).isSorted();
  }

  private void retireKeepingRows() {
    shard.mark(new Mark.Retire(PLACEMENT, Long.MAX_VALUE, true, false));
    shard.settle();
  }
}
