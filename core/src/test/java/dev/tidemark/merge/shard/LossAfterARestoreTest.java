package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A position from before a restore says nothing of how far the events after it have come. */
class LossAfterARestoreTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void restore(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.goLive();
    table.restore();
  }

  @Test
  void allChangesLieInAGapIfOnlyTheLostJournalToldOfTheRestore() {
    shard.patienceMillis = 5000;
    shard.insertWithoutCommit("a");
    shard.insertWithoutCommit("b");
    shard.settle();
    shard.commitTransaction();
    shard.loseJournal();
    shard.takeOver();
    table.heartbeat();
    shard.settle();

    assertThat(shard.lane().eventsTo()).isZero();
  }
}
