package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.merge.shard.ScriptedShard.Sent;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No seq is used twice after a loss, whatever the clocks say. */
class SeqJumpTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void aJumpClearsTheRecordsThatFollowedOneByAFasterClock() {
    jumpByAFastClock();
    table.heartbeat();
    shard.step();
    shard.step();
    shard.insert("a");
    shard.insert("b");
    shard.hurry();
    shard.loseJournal();
    shard.takeOver();
    table.heartbeat();
    shard.settle();

    assertThat(table.values()).containsExactly("truncate", "a", "b", "truncate");
    assertThat(shard.committed).map(Sent::seq).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void twoTriesAfterSuchAJumpShareNoSeq() {
    jumpByAFastClock();
    shard.takeOver();
    table.loseABatch();
    shard.step();
    shard.step();
    table.loseABatch();
    shard.takeOver();
    shard.settle();

    assertThat(shard.sent).map(Sent::seq).hasSize(3).doesNotHaveDuplicates().isSorted();
  }

  /** Leaves the table live, and the clock right. */
  private void jumpByAFastClock() {
    shard.clockErrorMillis = Duration.ofHours(2).toMillis();
    table.goLive();
    table.loseABatch();
    shard.settle();
    table.goLive();
    shard.clockErrorMillis = 0;
  }
}
