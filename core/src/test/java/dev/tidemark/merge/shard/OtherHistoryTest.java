package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The source or Kafka has gone back in time, and a merger learns of it from the journal. */
class OtherHistoryTest {
  private static final long OPENED_POS = 600;

  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void aSlotThatWasConfirmedBeyondTheJournalMakesSeqJumpAboveAllThatWasEmitted() {
    table.goLive();
    shard.insert("kept");
    relayFrom(500, 1, 500);
    shard.insert("perhaps emitted before");
    passTheRelaysStart();

    assertThat(table.values()).containsExactly("kept", "truncate");
    Sent truncate = shard.committed.getLast();
    assertThat(truncate.seq()).isGreaterThan(1_000_000_000);
    assertThat(truncate.pos()).isGreaterThan(OPENED_POS);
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
  void aNewPipelineIgnoresTheMarksThatAnEarlierOneLeftInTheLog() {
    relayFrom(500, 1, 500);
    table.beginRead();
    table.finishRead();
    shard.insert("of the earlier one");
    passTheRelaysStart();
    shard.mark(new Mark.Watch(PLACEMENT, 1));
    shard.settle();

    assertThat(table.values()).isEmpty();
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void posDoesNotFallAtAnEpochWhoseSlotIsBehindTheOutput() {
    table.goLive();
    shard.insert("kept");
    relayFrom(50, 2, 0);
    passTheRelaysStart();

    assertThat(table.values()).containsExactly("kept", "truncate");
    assertThat(shard.committed).map(Sent::pos).isSorted();
  }

  @Test
  void theGapOfANewEpochHoldsTheCommitsFromBeforeItsSlot() {
    table.goLive();
    table.restore();
    table.goLive();

    assertThat(shard.lane().gap().from()).isZero();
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
