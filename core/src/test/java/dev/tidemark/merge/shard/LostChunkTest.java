package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.merge.shard.ScriptedShard.Sent;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka loses staged chunks. Their table stops, and a fresh copy makes it whole. */
class LostChunkTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    // Rows are staged in the order of a key.
    table.capture =
        ScriptedTable.capture(
            PLACEMENT, table.capture.settings(), table.capture.shape().columns(), List.of(0));
  }

  @AfterEach
  void noSeqHasTwoContents() {
    assertThat(shard.sent.stream().distinct().map(Sent::seq)).doesNotHaveDuplicates();
  }

  @Test
  void aLostChunkStopsItsTableUntilAFreshCopy() {
    beginRead();
    table.offer(stage("a"), false);
    shard.loseStaging();
    table.heartbeat();
    shard.settle();
    copyAfresh("a");

    assertWhole("a");
  }

  @Test
  void aLostChunkStopsItsTableAtASuccessor() {
    beginRead();
    table.offer(stage("a"), false);
    shard.loseStaging();
    shard.takeOver();
    shard.settle();
    copyAfresh("a");

    assertWhole("a");
  }

  /** As after a power loss, when only the journal had reached the disks. */
  @Test
  void aChunkThatIsLostWithItsCommittedRecordsGivesTheirSeqsToNoOtherRows() {
    beginRead();
    Runnable losePower = shard.flushCommits();
    table.offer(stage("a"), false);
    shard.settle();
    assertThat(table.values()).containsExactly("a");
    losePower.run();
    shard.loseStaging();
    shard.takeOver();
    openAnotherRead();
    table.offer(stage("b"), false);
    shard.settle();
    noSeqHasTwoContents();

    copyAfresh("b");
    assertWhole("b");
  }

  @Test
  void noLaterChunkFollowsALostOneWhoseRowsWereAllDeleted() {
    beginRead();
    shard.delete("a");
    table.offer(stage("a"), false);
    shard.loseStaging();
    openAnotherRead();
    table.token = new Token(shard.cursor.pos() + 1, List.of());
    table.offer(stage("b"), false);
    // This owner commits nothing more.
    shard.gapMillis = Integer.MAX_VALUE;
    shard.settle();
    shard.gapMillis = 0;
    shard.takeOver();
    shard.insert("c");
    shard.settle();

    assertThat(shard.sent).isEmpty();
    table.copyAfresh();
    table.goLive();
    assertThat(table.values()).containsExactly("truncate");
  }

  @Test
  void aKeyedSinkMayThenHoldWhatItsTopicLacks() {
    table.capture = ScriptedTable.capture(PLACEMENT, Format.DEBEZIUM, "c");
    beginRead();
    table.offer(stage("a"), false);
    shard.loseStaging();
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(shard.lane().doubted()).isTrue();
  }

  @Test
  void aCommittedChunkIsNotNeededAgain() {
    beginRead();
    // The state has just been saved, so the next save is not due yet.
    table.heartbeat();
    shard.step();
    shard.step();
    table.offer(stage("a"), false);
    shard.hurry();
    shard.loseStaging();
    shard.takeOver();
    shard.insert("b");
    shard.settle();

    assertThat(table.values()).containsExactly("a", "b");
    assertThat(shard.lane().seq()).isEqualTo(2);
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.gaps).isEmpty();
  }

  @Test
  void aLostChunkWhoseTransactionEndsInALaterBatchStopsOnlyItsTable() {
    shard.patienceMillis = 5000;
    beginRead();
    shard.insert("unseen");
    List<Staged> rows = List.of(stage("a"));
    shard.markWithoutCommit(
        new Mark.High(
            PLACEMENT, table.generation, 1, table.token, Chunk.of(Range.ALL), rows, false, true));
    shard.settle();
    shard.loseStaging();
    shard.takeOver();
    shard.commitTransaction();
    shard.settle();

    assertThat(table.values()).isEmpty();
    copyAfresh("a");
    assertWhole("a");
  }

  /** The late mark has the new topic's first chunk trimmed, which is then lost as well. */
  @Test
  void losingAllOfStagingCostsOneFreshCopy() {
    shard.trimsStaging = true;
    beginRead();
    Staged first = stage("a");
    Staged late = stage("b");
    shard.loseStaging();
    table.offer(first, false);
    shard.settle();
    table.offer(late, false);
    Staged trimmed = stage("c");
    shard.settle();
    openAnotherRead();
    table.offer(trimmed, false);
    shard.settle();
    copyAfresh("c");

    assertWhole("c");
  }

  @Test
  void aTableWithSeveralLanesStopsToo() {
    Placement two = new Placement(PLACEMENT.table(), PLACEMENT.topic(), false, List.of(0, 1));
    table.start(ScriptedTable.capture(two, Format.JSON, "c"), false);
    table.heartbeat();
    Token token = new Token(shard.cursor.pos() + 1, List.of());
    shard.mark(new Mark.Low(two, table.generation, 1, Range.ALL));
    List<Staged> parts = List.of(stage("a"), Staged.NOTHING);
    shard.mark(
        new Mark.High(two, table.generation, 1, token, Chunk.of(Range.ALL), parts, false, true));
    shard.loseStaging();
    shard.settle();

    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(shard.lane().error()).contains("lost a part of its copy", "resnapshot --fresh");
    assertThat(shard.committed).isEmpty();
  }

  @Test
  void aLostChunkThatWasSentAndAbortedStopsItsTableUntilAFreshCopy() {
    beginRead();
    shard.insert("unseen");
    table.offer(stage("a"), false);
    shard.step();
    shard.loseStaging();
    shard.takeOver();
    shard.step();
    shard.takeOver();
    shard.settle();

    assertThat(table.values()).isEmpty();

    table.copyAfresh();
    table.beginRead();
    table.offer(stage("a"), false);
    shard.settle();
    assertThat(table.values()).containsExactly("truncate", "a");
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.sent).extracting(Sent::seq).doesNotHaveDuplicates();
  }

  @Test
  void theSeqsOfOneThatWasSentInPartAreNotGivenToOtherRows() {
    loseAChunkThatWasSentInPart();
    assertThat(table.values()).isEmpty();
    table.copyAfresh();
    table.beginRead();
    table.offer(stage("b"), false);
    shard.settle();

    assertThat(table.values()).endsWith("b");
  }

  @Test
  void theSeqsOfAPartlySentChunkGoToNoOtherRowsOnceASuccessorHasCommittedWhatCameBefore() {
    table.goLive();
    shard.insert("before");
    shard.mark(Fixtures.freshCopy(PLACEMENT));
    table.beginRead();
    table.offer(stage("a"), false);
    shard.step();
    shard.loseStaging();
    shard.pollsUpTo = shard.journalEnd() - 1;
    shard.takeOver();
    shard.settle();
    shard.pollsUpTo = Long.MAX_VALUE;
    shard.takeOver();
    table.heartbeat();
    shard.settle();
    table.copyAfresh();
    table.beginRead();
    table.offer(stage("b"), false);
    shard.settle();

    assertThat(table.values()).endsWith("b");
  }

  private void loseAChunkThatWasSentInPart() {
    beginRead();
    shard.insert("unseen");
    table.offer(stage("a"), false);
    shard.step();
    shard.dropLastUncommitted();
    shard.loseStaging();
    shard.takeOver();
    table.heartbeat();
    shard.settle();
  }

  private void beginRead() {
    table.beginRead();
    shard.settle();
  }

  private void openAnotherRead() {
    shard.mark(new Mark.Low(PLACEMENT, table.generation, 1, Range.ALL));
  }

  private void copyAfresh(String row) {
    table.copyAfresh();
    table.beginRead();
    table.offer(stage(row), false);
    shard.settle();
  }

  private Staged stage(String row) {
    return shard.stage(row, Map.of(row, 1L));
  }

  private void assertWhole(String row) {
    assertThat(table.values()).containsExactly("truncate", row);
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }
}
