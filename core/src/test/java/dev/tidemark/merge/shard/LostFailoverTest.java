package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Cursor;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A failover undoes a reported commit, and Kafka loses the batches that say so before a merger has
 * read them. The next relay finds nothing wrong.
 */
class LostFailoverTest {
  private ScriptedShard shard;
  private ScriptedTable table;
  private long forkPos;

  @BeforeEach
  void failOver(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.goLive();
    forkPos = shard.cursor.pos();
    shard.insert("undone");
    shard.settle();
    shard.lineage = new Batch.Lineage(1, 2, 0, shard.cursor.pos(), 0, 2, forkPos);
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    shard.loseJournal();
    shard.lineage = new Batch.Lineage(1, 2, 0, 501, 0, 2, 0, 501, 501);
  }

  @Test
  void theGapReachesBackToTheFork() {
    shard.takeOver();

    assertGapCoversTheFork();
  }

  @Test
  void alsoIfTheCheckpointsAreLost() {
    shard.loseCheckpoints();
    shard.takeOver();
    shard.settle();

    assertGapCoversTheFork();
  }

  @Test
  void alsoIfTheNextRelayHasWrittenByThen() {
    table.heartbeat();
    shard.loseCheckpoints();
    shard.takeOver();

    assertGapCoversTheFork();
  }

  /** The report is above the head that the relay saw, as a late batch of the old primary came. */
  @Test
  void aSalvageHeedsAForkWhoseRelayMissedTheLastBatch(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.goLive();
    forkPos = shard.cursor.pos();
    shard.insert("undone");
    long headPos = shard.cursor.pos();
    shard.insert("late");
    shard.settle();
    shard.loseJournal();
    shard.lineage = new Batch.Lineage(1, 2, 0, headPos, 0, 2, forkPos);
    shard.commitMicros = 2;
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    shard.loseCheckpoints();
    shard.takeOver();

    assertGapCoversTheFork();
  }

  /**
   * A late batch hid the head from the first relay, so the new primary's began below the report.
   */
  @Test
  void alsoIfTheNextRelayHasBegunBelowTheLastReport() {
    shard.lineage = new Batch.Lineage(1, 2, 0, forkPos, 0, 2, 0);
    shard.commitMicros = 2;
    table.heartbeat();
    shard.loseCheckpoints();
    shard.takeOver();

    assertGapCoversTheFork();
  }

  /** Nothing is lost here, but the late batch makes the new primary's first pass for a repeat. */
  @Test
  void aSuccessorHeedsAForkThatOnlyARepeatHasNamed(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
    table.goLive();
    forkPos = shard.cursor.pos();
    shard.insert("undone");
    long headPos = shard.cursor.pos();
    shard.insert("late");
    shard.lineage = new Batch.Lineage(1, 2, 0, headPos, 0, 2, forkPos);
    shard.cursor = Cursor.after(headPos);
    table.heartbeat();
    shard.settle();
    shard.takeOver();
    shard.lineage = new Batch.Lineage(1, 3, headPos + 1, headPos + 1, 0, 2, 0);
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    table.heartbeat();
    shard.settle();

    assertThat(shard.gaps).anyMatch(gap -> gap.from() <= forkPos && gap.to() >= 500);
  }

  @Test
  void aSalvageLeavesOutAForkThatEarlierReportsHaveAnnounced(@TempDir Path spills) {
    announceAFork(spills);
    shard.lineage = new Batch.Lineage(1, 3, shard.cursor.pos(), shard.cursor.pos(), 0, 2, 0);
    reportAndSalvage();

    assertThat(shard.gaps.getLast().from()).isGreaterThan(500);
  }

  @Test
  @KnownIssue("the journal does not say whether the run of a late batch was earlier or later")
  void evenIfALateBatchNamesItAgain(@TempDir Path spills) {
    announceAFork(spills);
    long headPos = shard.cursor.pos();
    table.heartbeat();
    shard.lineage = new Batch.Lineage(1, 3, headPos + 1, headPos, 0, 2, 0);
    shard.cursor = Cursor.after(headPos);
    table.heartbeat();
    reportAndSalvage();

    assertThat(shard.gaps.getLast().from()).isGreaterThan(500);
  }

  @Test
  void orOneOfAnEarlierHistory(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    shard.lineage = new Batch.Lineage(1, 1, 0, 100, 0, 2, 10);
    table = new ScriptedTable(shard);
    table.goLive();
    table.restore();
    shard.lineage = shard.lineage.introduced();
    shard.commitMicros = 2;
    table.heartbeat();
    table.goLive();
    long reportedPos = shard.cursor.pos();
    shard.loseCheckpoints();
    shard.takeOver();
    table.heartbeat();
    table.goLive();

    assertThat(shard.gaps.getLast().from()).isEqualTo(reportedPos);
  }

  /** Each batch of a relay names its fork, however long ago that was announced. */
  @Test
  void aLostBatchDoesNotBringBackTheForkOfItsOwnRun() {
    shard.lineage = new Batch.Lineage(1, 2, 0, 501, 0, 2, forkPos);
    shard.takeOver();
    assertGapCoversTheFork();
    table.loseABatch();
    shard.settle();
    table.goLive();

    assertThat(shard.gaps.getLast().from()).isGreaterThan(500);
  }

  /** The fork precedes the reported commit in the journal, but no merger has heeded it. */
  @Test
  void aSalvageHeedsAForkThatALateBatchFollows(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    shard.lineage = shard.lineage.introduced();
    table = new ScriptedTable(shard);
    table.goLive();
    forkPos = shard.cursor.pos();
    shard.insert("undone");
    long headPos = shard.cursor.pos();
    shard.settle();
    shard.loseJournal();
    Batch.Lineage promoted = new Batch.Lineage(1, 2, 0, forkPos, 0, 2, forkPos);
    shard.lineage = promoted;
    shard.cursor = Cursor.after(forkPos);
    table.heartbeat();
    shard.lineage = new Batch.Lineage(1, 1, headPos, headPos, 0, 1, 0);
    shard.commitMicros = 2;
    shard.insert("late");
    shard.settle();
    shard.lineage = new Batch.Lineage(1, 2, 0, 500, 0, 2, 0);
    shard.commitMicros = 3;
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    shard.loseCheckpoints();
    shard.takeOver();

    assertGapCoversTheFork();
  }

  /** The new primary has all that its relay found in the journal, so no batch names a fork. */
  @Test
  void aSalvageDoubtsALateBatchOfTheFormerPrimary(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    shard.lineage = shard.lineage.introduced();
    table = new ScriptedTable(shard);
    table.goLive();
    forkPos = shard.cursor.pos();
    shard.commitMicros = 2;
    shard.insert("late and undone");
    shard.settle();
    shard.lineage = new Batch.Lineage(1, 2, forkPos, forkPos, 0, 2, 0);
    shard.commitMicros = 3;
    shard.cursor = Cursor.after(forkPos);
    table.heartbeat();
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    shard.loseCheckpoints();
    shard.takeOver();

    assertGapCoversTheFork();
  }

  private void announceAFork(Path spills) {
    shard = new ScriptedShard(spills);
    shard.lineage = shard.lineage.introduced();
    table = new ScriptedTable(shard);
    table.goLive();
    forkPos = shard.cursor.pos();
    table.heartbeat();
    shard.lineage = new Batch.Lineage(1, 2, 0, shard.cursor.pos(), 0, 2, forkPos);
    shard.cursor = Cursor.after(500);
    table.heartbeat();
    table.beginRead();
    shard.settle();
  }

  private void reportAndSalvage() {
    shard.commitMicros = 2;
    table.heartbeat();
    shard.settle();
    assertThat(shard.lane().eventsTo()).isNull();
    shard.loseCheckpoints();
    shard.takeOver();
    table.heartbeat();
    table.beginRead();
    shard.settle();
  }

  private void assertGapCoversTheFork() {
    table.heartbeat();
    table.goLive();
    assertThat(shard.gaps).anyMatch(gap -> gap.from() <= forkPos && gap.to() >= 500);
  }
}
