package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka goes back to when the journal had two reads of one chunk, and the merger had met none. */
class LostChunkAndRestoredKafkaTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void beginACopy(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.capture =
        ScriptedTable.capture(
            PLACEMENT, table.capture.settings(), table.capture.shape().columns(), List.of(0));
    table.beginRead();
    shard.settle();
    offer("a");
    shard.mark(new Mark.Low(PLACEMENT, table.generation, 1, Range.ALL));
    offer("b");
  }

  @Test
  void theSeqsOfAChunkThatTheBackupLacksAreNotGivenToOtherRows() {
    Runnable restore = shard.backUp();
    table.heartbeat();
    shard.settle();
    restore.run();
    shard.loseOldestChunk();

    assertThatThrownBy(this::takeOverAndGoOn).isInstanceOf(JournalLostException.class);

    assertNoSeqHasTwoContents();
    assertThat(table.values()).isEmpty();
  }

  @Test
  void theSeqsOfAChunkThatTheBackupLacksGoToNoOtherRowsIfTheRelayIsBackFirst() {
    Runnable restore = shard.backUp();
    table.heartbeat();
    shard.settle();
    restore.run();
    shard.loseOldestChunk();
    table.heartbeat();

    assertThatThrownBy(this::takeOverAndGoOn).isInstanceOf(JournalLostException.class);

    assertNoSeqHasTwoContents();
    assertThat(table.values()).isEmpty();
  }

  @Test
  void withNoRestoreOnlyTheTableStops() {
    shard.loseOldestChunk();

    takeOverAndGoOn();

    assertThat(table.values()).isEmpty();
    table.copyAfresh();
    table.beginRead();
    offer("b");
    shard.settle();
    assertThat(table.values()).containsExactly("truncate", "b");
  }

  @Test
  void aChunkThatTheBackupBringsBackDoesNotTakeTheSeqsOfOtherRows() {
    loseAChunkAndRestoreIt();

    assertThatThrownBy(this::takeOverAndGoOn).isInstanceOf(JournalLostException.class);

    assertNoSeqHasTwoContents();
    assertThat(shard.sent).extracting(Sent::what).containsExactly("a");
  }

  @Test
  void withNoLossAndNoRestoreTheChunkIsTaken() {
    takeOverAndGoOn();

    assertThat(table.values()).containsExactly("a");
  }

  private void loseAChunkAndRestoreIt() {
    Runnable restore = shard.backUp();
    shard.loseOldestChunk();
    table.heartbeat();
    shard.settle();
    restore.run();
  }

  private void offer(String row) {
    table.offer(shard.stage(row, Map.of(row, 1L)), false);
  }

  private void takeOverAndGoOn() {
    shard.takeOver();
    shard.settle();
    table.heartbeat();
    table.heartbeat();
    shard.settle();
  }

  private void assertNoSeqHasTwoContents() {
    assertThat(shard.sent.stream().distinct().map(Sent::seq)).doesNotHaveDuplicates();
  }
}
