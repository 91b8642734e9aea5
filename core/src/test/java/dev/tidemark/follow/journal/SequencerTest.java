package dev.tidemark.follow.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The source has restarted, and its new relay has compared the two logs up to position 20. Then a
 * write of the old relay, which a slow broker had held up, takes the shard to 40.
 */
class SequencerTest implements Sequencer.Listener {
  private static final long TXID = 1;
  private static final long OTHER_TXID = 2;

  private final Sequencer sequencer =
      new Sequencer(1, Sequencer.UNKNOWN_BOOT, Cursor.after(0), null, OtherRuns.NONE);
  private final Feed before = new Feed(Fixtures.lineage(1, 1, 0, 0, 0), 0);
  private final Feed after = new Feed(Fixtures.lineage(1, 2, 20, 20, 0), 10);
  private final List<String> heard = new ArrayList<>();

  private final class Feed {
    private final BatchBuilder builder = new BatchBuilder();
    private final Batch.Lineage lineage;
    private long from;

    Feed(Batch.Lineage lineage, long from) {
      this.lineage = lineage;
      this.from = from;
    }

    Feed commit(long pos, long txid) {
      builder.begin(pos, txid, 1);
      builder.truncate(1, 7);
      builder.commit();
      return this;
    }

    void send(long to) {
      byte[] batch = builder.finish(lineage, 0, Cursor.after(from), Cursor.after(to), 0);
      from = to;
      sequencer.accept(BatchParser.parse(Slice.of(batch)), SequencerTest.this);
    }
  }

  @BeforeEach
  void beginTheJournal() {
    before.commit(15, TXID).send(20);
    assertThat(heard.removeFirst()).isEqualTo("restart");
  }

  @Test
  void aLateWriteThatTheSourceStillHasIsNoGap() {
    before.commit(30, TXID).send(40);
    after.commit(15, TXID).commit(30, TXID).commit(50, TXID).send(50);

    assertThat(heard).containsExactly("15", "30", "50");
  }

  @Test
  void theProofMayLieInABatchThatOnlyRepeats() {
    before.commit(30, TXID).send(40);
    after.commit(15, TXID).commit(30, TXID).send(35);
    after.commit(50, TXID).send(50);

    assertThat(heard).containsExactly("15", "30", "50");
  }

  @Test
  void aLateWriteWithNoEntriesIsNoGap() {
    before.send(40);
    new Feed(after.lineage, 18).commit(50, TXID).send(50);

    assertThat(heard).containsExactly("15", "50");
  }

  @Test
  void theOldRelayMayAlsoWriteAfterTheNewOne() {
    after.commit(15, TXID).commit(30, TXID).send(30);
    before.commit(30, TXID).commit(35, TXID).send(40);
    after.commit(35, TXID).commit(50, TXID).send(50);

    assertThat(heard).containsExactly("15", "30", "35", "50");
  }

  @Test
  void anotherTransactionAtTheSamePositionIsAGap() {
    before.commit(30, TXID).send(40);
    after.commit(15, TXID).commit(30, OTHER_TXID).commit(50, TXID).send(50);

    assertThat(heard).containsExactly("15", "30", "gap from 20 to 40", "50");
  }

  @Test
  void aTransactionThatTheSourceHasLostIsAGap() {
    before.commit(30, TXID).send(40);
    after.commit(15, TXID).commit(50, TXID).send(50);

    assertThat(heard).containsExactly("15", "30", "gap from 20 to 40", "50");
  }

  @Test
  void aNewTransactionBelowTheCursorIsAGap() {
    before.commit(30, TXID).send(40);
    after.commit(15, TXID).commit(30, TXID).commit(38, TXID).send(39);
    after.commit(50, TXID).send(50);

    assertThat(heard).containsExactly("15", "30", "gap from 20 to 40", "50");
  }

  @Test
  void aRepeatThatEndsBelowTheCursorProvesNothing() {
    before.commit(30, TXID).send(40);
    new Feed(Fixtures.lineage(1, 2, 0, 0, 0), 10).commit(15, TXID).commit(30, TXID).send(35);

    assertThat(heard).containsExactly("15", "30", "gap from 0 to 40");
  }

  /** The third run is compared with the second's head, which says nothing of the late write. */
  @Test
  void aRunThatEndedBelowTheCursorIsNotForgotten() {
    before.commit(30, TXID).send(40);
    after.commit(15, TXID).commit(30, OTHER_TXID).send(35);
    new Feed(Fixtures.lineage(1, 3, 35, 35, 0), 35).commit(50, TXID).send(50);

    assertThat(heard).containsExactly("15", "30", "gap from 20 to 40", "50");
  }

  @Test
  void aRunThatEndedAtTheCursorIsNotForgotten() {
    before.commit(30, TXID).send(40);
    after.commit(15, TXID).commit(30, OTHER_TXID).send(40);
    new Feed(Fixtures.lineage(1, 3, 40, 40, 0), 40).commit(50, TXID).send(50);

    assertThat(heard).containsExactly("15", "30", "gap from 20 to 40", "50");
  }

  @Test
  void aFormerRunsRepeatCastsNoDoubtOnTheNextRestart() {
    after.commit(15, TXID).commit(30, TXID).send(35);
    new Feed(before.lineage.introduced(), 20).commit(30, TXID).send(30);
    new Feed(Fixtures.lineage(1, 3, 35, 30, 0), 35).commit(50, TXID).send(50);

    assertThat(heard).containsExactly("15", "30", "50");
  }

  /** The head that its relay saw was a late repeat, and the log up to 60 has expired. */
  @Test
  void aGapLeavesOutWhatTheSlotVouchesFor() {
    before.commit(30, TXID).send(40);
    Batch.Lineage vouched = Fixtures.lineage(1, 2, 35, 20, 0);
    byte[] batch = new BatchBuilder().finish(vouched, 60, Cursor.after(60), Cursor.after(70), 0);
    sequencer.accept(BatchParser.parse(Slice.of(batch)), this);

    assertThat(heard).containsExactly("15", "30", "gap from 35 to 60");
  }

  /** A relay took the late write for the head, but this shard has never had its entries. */
  @Test
  void aGapDoesNotReachBackForALateWriteThatWasPassedOver() {
    after.commit(15, TXID).commit(45, TXID).send(50);
    new Feed(before.lineage.introduced(), 20).commit(30, TXID).send(40);
    Batch.Lineage doubting = Fixtures.lineage(1, 2, 0, 40, 0, 1, 20);
    byte[] batch = new BatchBuilder().finish(doubting, 60, Cursor.after(60), Cursor.after(70), 0);
    sequencer.accept(BatchParser.parse(Slice.of(batch)), this);

    assertThat(heard).containsExactly("15", "45", "gap from 50 to 60");
  }

  /** A crash has taken the slot back to 10, but the source has noted that 30 was confirmed. */
  @Test
  void aJournalThatEndsBelowWhatWasConfirmedIsLostThoughTheSlotSendsItAgain() {
    new Feed(after.lineage.journaled(30), 10).commit(15, TXID).commit(30, TXID).send(40);

    assertThat(heard).startsWith("15", "lost");
  }

  @Test
  void aJournalThatEndsAtWhatWasConfirmedIsWhole() {
    new Feed(after.lineage.journaled(20), 10).commit(15, TXID).commit(30, TXID).send(40);

    assertThat(heard).containsExactly("15", "30");
  }

  @Override
  public void journalLost() {
    heard.add("lost");
  }

  @Override
  public void accept(Entry entry) {
    if (entry instanceof Entry.Begin begin) {
      heard.add(Long.toString(begin.pos()));
    }
  }

  @Override
  public void gap(long from, long to) {
    heard.add("gap from " + from + " to " + to);
  }

  @Override
  public void restart(int epoch, long pos) {
    heard.add("restart");
  }
}
