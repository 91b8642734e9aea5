package dev.tidemark.follow.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidemark.Fixtures;
import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchBuilder;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.HaltedException;
import dev.tidemark.follow.journal.History;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.follow.journal.LastTransaction;
import dev.tidemark.follow.journal.OtherRuns;
import dev.tidemark.follow.journal.Sequencer;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Timeline;
import dev.tidemark.source.gate.LogGates;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a relay may vouch for after the source has restarted. Each case once gave a wrong row. */
class RestoreDetectorTest implements Catalog, JournalWriter {
  private static final long HEAD_POS = 200;
  private static final long HEAD_TXID = 7;
  private static final long NOTED_BASE = 1L << 50;

  private Binding binding = Fixtures.binding("address", "identity", 1);
  private Batch.Lineage last = Fixtures.lineage(1, 1, 0, 0, 0);

  /** What a relay that was held up has appended after the head. */
  private List<Slice> late = List.of();

  private boolean kafkaInDoubt;

  /** The second run of a source, whose log has one transaction, at the journal's head. */
  private record Tail(
      long start,
      long txid,
      String identity,
      long end,
      long boot,
      long confirmedBefore,
      Timeline timeline,
      long catalogReach)
      implements LogTail {
    @Override
    public boolean predates(long seqBase) {
      return seqBase > NOTED_BASE;
    }

    @Override
    public LogGates gates() {
      return Fixtures.noGates().inLog(boot());
    }

    Tail(
        long start,
        long txid,
        String identity,
        long end,
        long boot,
        long confirmedBefore,
        Timeline timeline) {
      this(start, txid, identity, end, boot, confirmedBefore, timeline, 0);
    }

    Tail(long start, long txid) {
      this(start, txid, "identity", 300, 2, 0, Timeline.NONE);
    }

    /** Its slot has just been made, above the journal's head. */
    static Tail withNewSlot(long boot, long confirmedBefore, Timeline timeline) {
      return new Tail(250, HEAD_TXID, "identity", 300, boot, confirmedBefore, timeline);
    }

    @Override
    public void poll(LogListener listener, int waitMillis) {
      listener.begin(HEAD_POS, txid, 0);
      listener.commit();
    }

    @Override
    public void confirm(long pos) {
      throw new AssertionError("nothing may be confirmed while histories are compared");
    }

    @Override
    public void close() {}
  }

  /** A standby that was promoted at 150, with a commit at each of these positions, 20 s apart. */
  private record Promoted(
      Deque<Long> commits, long start, String identity, long end, long boot, List<Long> repeated)
      implements LogTail {
    @Override
    public LogGates gates() {
      return Fixtures.noGates().inLog(boot());
    }

    Promoted(long start, Long... commits) {
      this(
          new ArrayDeque<>(List.of(commits).reversed()),
          start,
          "identity",
          160,
          2,
          new ArrayList<>());
    }

    @Override
    public long confirmedAtLeast() {
      return 150;
    }

    @Override
    public void repeatRequests(long pos) {
      repeated.add(pos);
    }

    @Override
    public Timeline timeline() {
      return new Timeline(2, Map.of(1, 150L));
    }

    @Override
    public void poll(LogListener listener, int waitMillis) {
      listener.begin(commits.removeLast(), 1, -20_000_000L * commits.size());
      listener.commit();
    }

    @Override
    public void confirm(long pos) {
      throw new AssertionError("nothing may be confirmed before the gap is in the journal");
    }

    @Override
    public void close() {}
  }

  @Test
  void afterAFailoverThatLostTheHeadTheRelayBeginsAboveItAndNamesTheFork() {
    last = Fixtures.lineage(1, 1, 0, 0, 0, 1, 0);
    RestoreDetector history = new RestoreDetector(this, this);
    Promoted tail = new Promoted(100, 120L, 160L, HEAD_POS, 210L, 220L);
    Binding bound = history.open("address", tail);

    assertThat(history.compare(bound, tail)).isFalse();
    assertThat(history.start(tail)).isEqualTo(210);
    assertThat(history.lineages(bound, tail))
        .extracting(Batch.Lineage::epoch, Batch.Lineage::forkPos, Batch.Lineage::comparedPos)
        .containsExactly(tuple(1, 150L, 0L));
  }

  @Test
  void theRequestsThatItPassesOverAreLoggedAgain() {
    last = Fixtures.lineage(1, 1, 0, 0, 0, 1, 0);
    RestoreDetector history = new RestoreDetector(this, this);
    Promoted tail = new Promoted(100, 160L, 210L);
    history.open("address", tail);

    history.repeatRequests(tail, history.start(tail));

    assertThat(tail.repeated()).containsExactly(210L);
  }

  @Test
  void aNewPrimaryIsWaitedForHoweverLongItStaysBehindTheHead() {
    last = Fixtures.lineage(1, 1, 0, 0, 0, 1, 0);
    RestoreDetector history = new RestoreDetector(this, this);
    Promoted tail = new Promoted(100, 160L, 170L, 180L, 210L);

    history.open("address", tail);

    assertThat(history.start(tail)).isEqualTo(210);
    assertThat(binding.halt()).isEmpty();
  }

  @Test
  void aHeadThatIsSentAgainIsVouchedFor() {
    assertThat(comparedPos(new Tail(100, HEAD_TXID))).isEqualTo(HEAD_POS);
  }

  @Test
  void aHeadAtWhichANewSlotBeginsIsNot() {
    Tail tail = new Tail(HEAD_POS, HEAD_TXID);
    acceptGap(halt(tail));

    assertThat(comparedPos(tail)).isZero();
  }

  @Test
  void aSecondRelayOfTheSameRunVouchesForNoMoreThanTheFirst() {
    last = Fixtures.lineage(1, 2, 150, 150, 0);

    assertThat(comparedPos(new Tail(100, HEAD_TXID))).isEqualTo(150);
  }

  @Test
  void anotherTransactionAtTheHeadHaltsBeforeAnythingIsSent() {
    assertThat(halt(new Tail(100, HEAD_TXID + 1)).reason()).contains("restored");
  }

  @Test
  void aRestartedSourceWithNoSlotHaltsUntilAGapIsAccepted() {
    Tail tail = Tail.withNewSlot(2, 0, Timeline.NONE);

    acceptGap(halt(tail));

    assertThat(relay(tail))
        .extracting(Batch.Lineage::epoch, Batch.Lineage::forkPos)
        .containsExactly(1, 1L);
  }

  @ParameterizedTest
  @CsvSource({"2,false", "1,true"})
  @KnownIssue("without the slot, a restart of the source or of Kafka looks like a restore")
  void aDroppedSlotAndAPlainRestartNeedNoOperator(long boot, boolean kafkaRestarts) {
    kafkaInDoubt = kafkaRestarts;

    assertThatCode(() -> relay(Tail.withNewSlot(boot, 0, Timeline.NONE)))
        .doesNotThrowAnyException();
  }

  @Test
  void aSlotThatIsLostWithinOneRunIsNoRestore() {
    assertThat(relay(Tail.withNewSlot(1, 0, Timeline.NONE)))
        .extracting(Batch.Lineage::epoch, Batch.Lineage::forkPos)
        .containsExactly(1, 0L);
  }

  @Test
  void aLostSlotHaltsUntilItsGapIsAcceptedIfKafkaMayHaveGoneBack() {
    kafkaInDoubt = true;
    Tail tail = Tail.withNewSlot(1, 0, Timeline.NONE);

    assertThat(halt(tail).sentence()).contains("slot is gone", "--accept-gap");
    binding = binding.with(binding.history().with(null));

    assertThat(relay(tail).epoch()).isOne();
    assertThat(halt(new Tail(260, HEAD_TXID, "identity", 300, 1, 0, Timeline.NONE)).reason())
        .as("at the next gap")
        .isEqualTo(Halt.MAY_HAVE_GONE_BACK);
  }

  @Test
  void aLogThatIsSentAgainNeedsNoOperatorThoughKafkaMayHaveGoneBack() {
    kafkaInDoubt = true;

    relay(new Tail(100, HEAD_TXID, "identity", 300, 1, 0, Timeline.NONE));

    assertThat(binding.halt()).isEmpty();
  }

  @Test
  void anExpiredLogNeedsNoOperatorIfKafkaIsKnownToBeWhole() {
    relay(Tail.withNewSlot(1, 180, Timeline.NONE));

    assertThat(binding.halt()).isEmpty();
  }

  /** Kafka may have had batches up to 240, which were emitted and not yet confirmed. */
  @Test
  void anExpiredLogHaltsUntilItsGapIsAcceptedIfKafkaMayHaveGoneBack() {
    kafkaInDoubt = true;
    Tail tail = Tail.withNewSlot(1, 180, Timeline.NONE);

    assertThat(halt(tail).sentence()).contains("--accept-gap");
    binding = binding.with(binding.history().with(null));

    assertThat(relay(tail).epoch()).isOne();
  }

  @Override
  public boolean mayHaveGoneBack(long confirmedPos) {
    return kafkaInDoubt;
  }

  @Test
  void aVoidSlotVouchesForTheLogUpToItsPositionEvenIfItsRelayDies() {
    for (long confirmedBefore : new long[] {180, 0}) {
      assertThat(relay(Tail.withNewSlot(2, confirmedBefore, Timeline.NONE)))
          .extracting(Batch.Lineage::epoch, Batch.Lineage::forkPos)
          .containsExactly(1, 180L);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,false,true", "2,false,false", "2,true,false", "0,false,false"})
  void noSlotVouchesForABackupOfAnEarlierHistory(long noted, boolean promoted, boolean halts) {
    binding = Fixtures.binding("address", "identity", 2);
    last = Fixtures.lineage(2, 1, 0, 0, 0, 1, 0);
    Timeline timeline = promoted ? new Timeline(2, Map.of(1, 220L)) : new Timeline(1, Map.of());
    Tail tail =
        new Tail(
            250,
            HEAD_TXID,
            "identity",
            300,
            2,
            promoted ? 0 : 250,
            timeline,
            noted << Integer.SIZE);

    if (halts) {
      assertThat(halt(tail).unproved()).isNull();
    } else {
      assertThat(relay(tail).epoch()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"150", "220", "260"})
  void aStandbyFromBeforeTheEpochCostsAGapOverAllOfIt(long forkPos) {
    binding = Fixtures.binding("address", "identity", 2);
    last = new Batch.Lineage(2, 1, 0, 0, 0, 1, 0, 230, 0);
    Timeline promoted = new Timeline(2, Map.of(1, forkPos));

    assertThat(
            relay(new Tail(210, HEAD_TXID, "identity", 300, 2, 210, promoted, 1L << Integer.SIZE)))
        .extracting(Batch.Lineage::epoch, Batch.Lineage::forkPos, Batch.Lineage::comparedPos)
        .containsExactly(2, 1L, 0L);
  }

  /** With no head the pipeline would halt, and with a low one the gates would shut. */
  @ParameterizedTest
  @CsvSource({"1", "2"})
  void theHeadIsFoundUnderLateBatchesOfAnyEpoch(int lateEpoch) {
    binding = Fixtures.binding("address", "identity", 2);
    last = Fixtures.lineage(2, 1, 0, 0, 0);
    Batch.Lineage heldUp = Fixtures.lineage(lateEpoch, 1, 0, 0, 0);
    late = List.of(batch(heldUp, 90), batch(heldUp, 80));

    assertThat(relay(new Tail(180, HEAD_TXID, "identity", 300, 2, 180, Timeline.NONE)))
        .extracting(Batch.Lineage::headPos, Batch.Lineage::comparedPos, Batch.Lineage::forkPos)
        .containsExactly(HEAD_POS, HEAD_POS, 0L);
  }

  @Test
  void theHeadIsFoundUnderAThousandLateBatches() {
    late = Collections.nCopies(1000, batch(Fixtures.lineage(1, 1, 0, 0, 0), 90));
    Tail restarted = new Tail(180, HEAD_TXID, "identity", 300, 2, 180, Timeline.NONE);

    assertThatCode(() -> assertThat(relay(restarted).headPos()).isEqualTo(HEAD_POS))
        .doesNotThrowAnyException();
  }

  /** The merger would meet the new log below its cursor, and could only announce a gap from 0. */
  @Test
  void afterAFailoverItIsFoundUnderThoseOfAnEarlierRunThoughTheyAreAboveTheSlot() {
    binding = binding.with(History.UNBROKEN, 5, 0);
    last = Fixtures.lineage(1, 5, 0, 0, 0, 1, 0);
    late = List.of(batch(Fixtures.lineage(1, 4, 0, 0, 0, 1, 0), 165));
    RestoreDetector history = new RestoreDetector(this, this);
    Promoted tail = new Promoted(100, 160L, 170L, 210L);
    history.open("address", tail);

    assertThat(history.start(tail)).isEqualTo(210);
  }

  @ParameterizedTest
  @CsvSource({"true,0", "false,250"})
  void theSlotTellsOfALostJournalOnlyOnceTheEpochHasBegun(boolean isNew, long journaledPos) {
    binding = binding.with(new History(0, isNew, null, null), 2, 0);

    assertThat(relay(Tail.withNewSlot(2, 250, Timeline.NONE)).journaledPos())
        .isEqualTo(journaledPos);
  }

  /** It may be a backup that ran past the head before it was promoted. */
  @Test
  void aTimelineThatDescendsFromTheHeadsNeedsNoSlotButVouchesOnlyForWhatWasConfirmed() {
    last = Fixtures.lineage(1, 1, 0, 0, 0, 2, 0);

    assertThat(relay(Tail.withNewSlot(2, 0, new Timeline(3, Map.of(1, 150L, 2, 220L)))))
        .extracting(Batch.Lineage::epoch, Batch.Lineage::forkPos)
        .containsExactly(1, 1L);
  }

  @Test
  void whatLandsAfterTheComparisonIsNotVouchedForOnceTheLogHasExpired() {
    relay(new Tail(100, HEAD_TXID));
    assertThat(relay(Tail.withNewSlot(2, 0, Timeline.NONE)).forkPos()).isZero();

    last = Fixtures.lineage(1, 1, 0, 240, 9);
    assertThat(relay(Tail.withNewSlot(2, 0, Timeline.NONE)).forkPos()).isEqualTo(HEAD_POS);
  }

  /** The merger has passed over that run's batches, as late ones of the last had gone further. */
  @Test
  void whatLandsAfterTheComparisonIsNotVouchedForIfTheHeadIsOfTheNewRun() {
    binding = new Binding("address", "identity", 1, 1, 0, "", 2, 150, History.UNBROKEN);
    last = Fixtures.lineage(1, 2, 150, 150, 0);
    Batch.Lineage lineage = relay(Tail.withNewSlot(2, 0, Timeline.NONE));
    Batch next = new Batch(lineage, 250, Cursor.after(250), Cursor.after(270), 0, null, List.of());

    assertThat(gaps(new Sequencer(1, 1, Cursor.after(240), null, OtherRuns.NONE), next))
        .containsExactly(150L);
  }

  @Test
  void theBeginningOfAnEpochLiftsNoShardsHalt() {
    Halt halt = Halt.of(0, "it is lost");
    binding = binding.with(new History(0, true, halt, null));

    new RestoreDetector(this, this).introduced(binding);

    assertThat(binding.history()).isEqualTo(new History(0, false, halt, null));
  }

  @Test
  void aSiblingTimelineHalts() {
    last = Fixtures.lineage(1, 1, 0, 0, 0, 2, 0);

    assertThat(halt(Tail.withNewSlot(2, 140, new Timeline(3, Map.of(1, 150L)))).reason())
        .contains("restored");
  }

  @Test
  void anEmptyJournalVouchesOnlyForTheRunThatWasRelayed() {
    relay(Tail.withNewSlot(1, 0, Timeline.NONE));
    last = null;

    assertThat(relay(Tail.withNewSlot(1, 0, Timeline.NONE)).epoch()).isEqualTo(1);
    assertThat(halt(new Tail(100, HEAD_TXID)).unproved()).isNotNull();
  }

  @Test
  void anEpochThatOnlyTheJournalKnowsHalts() {
    last = Fixtures.lineage(3, 1, 0, 0, 0);

    assertThat(halt(Tail.withNewSlot(1, 0, Timeline.NONE)).reason()).contains("catalog");
  }

  @Test
  void aSourceThatHasMovedMayBeReplacedAtItsNewAddress() {
    new RestoreDetector(this, this).open("moved", new Tail(100, HEAD_TXID));
    Tail upgraded = new Tail(100, HEAD_TXID, "another", 300, 3, 0, Timeline.NONE);

    assertThatThrownBy(() -> new RestoreDetector(this, this).open("moved", upgraded))
        .isInstanceOf(HaltedException.class)
        .hasMessageContaining("replaced");
  }

  @Test
  void aFirstRelayThatAnotherHasOvertakenBeginsNoEpoch() {
    Binding others = binding;
    binding = null;
    RestoreDetector overtaken = new RestoreDetector(this, this);
    binding = others;

    assertThatThrownBy(() -> overtaken.open("address", new Tail(100, HEAD_TXID)))
        .hasMessageContaining("another node");
    assertThat(binding).isEqualTo(others);
  }

  @Test
  void aLateRepeatOfTheFirstRelayIsNoGapAfterARestart() {
    last = null;
    binding =
        new Binding("address", "identity", 1, 0, 0, "", 1, 0, new History(0, true, null, null));
    Batch.Lineage first = relay(Tail.withNewSlot(1, 0, Timeline.NONE));
    assertThat(gapsAtARepeat(first)).isEmpty();

    binding = new Binding("address", "identity", 1, 1, 0, "", 3, 0, History.UNBROKEN);
    Batch.Lineage blind = relay(Tail.withNewSlot(3, 0, Timeline.NONE));
    assertThat(gapsAtARepeat(blind)).containsExactly(0L);
  }

  @Test
  void aLateBatchThatHidesTheHeadIsNoGapAfterARestart() {
    Batch.Lineage lineage = relay(Tail.withNewSlot(2, 250, Timeline.NONE));
    Cursor from = Cursor.after(250);
    Batch next =
        new Batch(lineage, 250, from, Cursor.after(270), 0, new LastTransaction(250, 0), List.of());
    Cursor merged = Cursor.after(260);

    assertThat(gaps(new Sequencer(1, 1, merged, new LastTransaction(240, 9), OtherRuns.NONE), next))
        .isEmpty();
    assertThat(gaps(new Sequencer(1, 1, merged, new LastTransaction(255, 9), OtherRuns.NONE), next))
        .as("if the source lacks a transaction")
        .containsExactly(250L);
  }

  @Test
  void aSecondRestoreBeforeTheNewEpochsFirstBatchHaltsAgain() {
    binding = binding.with(new History(NOTED_BASE + 1, true, null, null));

    assertThat(halt(new Tail(100, HEAD_TXID)).reason()).contains("restored");
  }

  @Test
  void aRelayOnAnOldPrimaryLearnsOfItsSuccessorFromTheCatalog() {
    Tail frozen = new Tail(100, HEAD_TXID);
    relay(frozen);
    RestoreDetector history = new RestoreDetector(this, this);
    history.requireLatest(frozen);

    relay(new Tail(100, HEAD_TXID, "identity", 300, 3, 0, Timeline.NONE));

    assertThatThrownBy(() -> history.requireLatest(frozen)).hasMessageContaining("another relay");
  }

  @Test
  void aRestartBeforeTheNewEpochsFirstBatchDoesNotHalt() {
    binding = binding.with(new History(NOTED_BASE, true, null, null));

    assertThat(relay(new Tail(100, HEAD_TXID)).epoch()).isEqualTo(2);
  }

  /** For a merger that has gone on in the source's second run. */
  private static List<Long> gapsAtARepeat(Batch.Lineage lineage) {
    return gaps(
        new Sequencer(1, 2, Cursor.after(400), null, OtherRuns.NONE),
        new Batch(lineage, 250, Cursor.after(260), Cursor.after(270), 0, null, List.of()));
  }

  /** Where they begin. */
  private static List<Long> gaps(Sequencer sequencer, Batch batch) {
    List<Long> gaps = new ArrayList<>();
    sequencer.accept(
        batch,
        new Sequencer.Listener() {
          @Override
          public void accept(Entry entry) {}

          @Override
          public void gap(long from, long to) {
            gaps.add(from);
          }

          @Override
          public void restart(int epoch, long pos) {}
        });
    return gaps;
  }

  /** No later relay starts either, and the epoch stays as it is. */
  private Halt halt(Tail tail) {
    int epoch = binding.epoch();
    assertThatThrownBy(() -> relay(tail)).isInstanceOf(HaltedException.class);
    assertThatThrownBy(() -> new RestoreDetector(this, this)).isInstanceOf(HaltedException.class);
    assertThat(binding.epoch()).isEqualTo(epoch);
    return binding.halt().orElseThrow();
  }

  private void acceptGap(Halt halt) {
    binding = binding.with(History.UNBROKEN, 2, halt.unproved().provedPos());
  }

  private long comparedPos(Tail tail) {
    return relay(tail).comparedPos();
  }

  private Batch.Lineage relay(Tail tail) {
    RestoreDetector history = new RestoreDetector(this, this);
    Binding bound = history.open("address", tail);
    history.compare(bound, tail);
    history.accept(bound, tail);
    return history.lineages(bound, tail).getFirst();
  }

  @Override
  public Stream<Slice> newestFirst(int shard) {
    return Stream.concat(
        late.stream(), Stream.ofNullable(last).map(lineage -> batch(lineage, HEAD_POS)));
  }

  private static Slice batch(Batch.Lineage lineage, long pos) {
    long stamp = new Entry.Begin(pos, HEAD_TXID, 0).stamp();
    return Slice.of(
        new BatchBuilder().finish(lineage, 0, Cursor.after(0), Cursor.after(pos), stamp));
  }

  @Override
  public Optional<Binding> binding() {
    return Optional.ofNullable(binding);
  }

  @Override
  public Binding bind(Binding wanted) {
    binding = wanted.supersedes(binding) ? wanted : binding;
    return binding;
  }

  @Override
  public Map<TableName, TableRecord> tables() {
    return Map.of();
  }

  @Override
  public Map<TableName, TableRecord> write(List<TableRecord> records) {
    return Map.of();
  }

  @Override
  public int shards() {
    return 1;
  }

  @Override
  public void append(int shard, byte[] batch) {
    throw new AssertionError("nothing may be sent while histories are compared");
  }

  @Override
  public boolean hasBacklog() {
    return false;
  }

  @Override
  public long durable() {
    return 0;
  }

  @Override
  public void awaitDurable() {}

  @Override
  public void close() {}

  @Override
  public List<GateHistory> gates() {
    return List.of();
  }

  @Override
  public boolean reviseGates(List<GateHistory> records) {
    throw new UnsupportedOperationException();
  }
}
