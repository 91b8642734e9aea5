package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Tombstone;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A relay has passed over some of the log, which is a gap and no loss. */
class OtherHistoryTest {
  private static final long OPENED_POS = 600;
  private static final Tombstone TOMBSTONE =
      Tombstone.of(PLACEMENT, List.of(1L)).raised(0, 4, 0, false);

  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void aSlotThatWasMadeBeyondTheJournalIsOnlyAGap() {
    table.goLive();
    shard.insert("kept");
    relayFrom(500, 1, shard.cursor.pos());
    passTheRelaysStart();

    assertThat(table.values()).containsExactly("kept");
    assertThat(shard.lane().gap().to()).isEqualTo(500);
  }

  @Test
  void aNameThatComesBackInTheSameHistoryNeedsNoTruncate() {
    shard.mark(new Mark.Revive(TOMBSTONE));
    table.goLive();

    assertThat(table.values()).isEmpty();
  }

  /** The relay found the shard's head below the fork, and passes over the log for another shard. */
  @Test
  void theGapOfAFailoverCoversAWriteThatLandedAfterItsRelayHadLooked() {
    table.goLive();
    long headPos = shard.cursor.pos();
    shard.insert("late, and undone");
    shard.lineage = Fixtures.lineage(1, 2, 0, headPos, 0, 2, 0);
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    shard.settle();

    assertThat(shard.lane().gap().from()).isEqualTo(headPos);
  }

  /** The late batch makes the new primary's first pass for a repeat. */
  @Test
  void aSuccessorHeedsAForkThatOnlyARepeatHasNamed() {

    table.goLive();
    long forkPos = shard.cursor.pos();
    shard.insert("undone");
    long headPos = shard.cursor.pos();
    shard.insert("late");
    shard.lineage = Fixtures.lineage(1, 2, 0, headPos, 0, 2, forkPos);
    shard.cursor = Cursor.after(headPos);
    table.heartbeat();
    shard.settle();
    shard.takeOver();
    shard.lineage = Fixtures.lineage(1, 3, headPos + 1, headPos + 1, 0, 2, 0);
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    table.heartbeat();
    shard.settle();

    assertThat(shard.gaps).anyMatch(gap -> gap.from() <= forkPos && gap.to() >= 500);
  }

  private void relayFrom(long pos, int epoch, long journaledPos) {
    shard.lineage = new Batch.Lineage(epoch, epoch, 0, 0, 0, 0, 0, OPENED_POS, journaledPos);
    shard.cursor = Cursor.after(pos);
  }

  private void passTheRelaysStart() {
    while (shard.cursor.pos() <= OPENED_POS) {
      table.heartbeat();
    }
    shard.settle();
  }
}
