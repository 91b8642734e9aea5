package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.recovery.Bases;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventsWriterTest {
  private static final Capture PLAIN = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
  private static final Capture TABLE =
      PLAIN.withEvents(
          new EventsTopic("t.events", false, Format.JSON, false, false, false, null, false));
  private static final Capture NAMESAKE = Samples.namesakeOf(TABLE);
  private static final Shape ATTACHED =
      PLAIN
          .shape()
          .withAttachment(new Attachment(5, "s", false, true, List.of(new TableName("a", "root"))));
  private static final Entry DROP =
      new Entry.Altered(1, TABLE.shape().relation(), new Description.Dropped(), false);

  private ScriptedMerger shard;

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
  }

  @Test
  void changesDuringACopyAreEventsAndNotEarly() {
    shard.mark(shard.startOf(TABLE));
    shard.insert(TABLE);
    shard.commit(new Entry.Truncate(1, TABLE.shape().relation()));

    assertThat(shard.events).containsExactly("INSERT 1", "TRUNCATE 2");
    assertThat(shard.records).noneMatch(record -> record.contains("early"));
  }

  @Test
  void turningThemOnBeginsWithAGapAndLeavesTheTableLive() {
    shard.goLiveWithARow(PLAIN);
    long generation = shard.lane().generation();
    Mark start = new Mark.Start(TABLE, 0, generation, true, 0, 0, 0, false, false, 0, true);
    shard.mark(start);
    long startPos = shard.pos;
    shard.mark(start);
    shard.reopen();
    shard.insert(TABLE);

    assertThat(shard.events).containsExactly("gap 1 from 0 to " + startPos, "INSERT 2");
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.lane().generation()).isEqualTo(generation);
  }

  @Test
  void theSchemasTopicSaysWhichEarlySeqsAreThoseOfAnEventsTopic() {
    shard.goLiveWithARow(PLAIN);
    shard.schemas.clear();
    long generation = shard.lane().generation();

    shard.mark(new Mark.Start(TABLE, 0, generation, true, 0, 0, 0, false, false, 0, true));
    shard.insert(TABLE);
    shard.mark(new Mark.Start(PLAIN, 0, generation, true, 0, 0, 0, false, false, 0, true));

    assertThat(shard.events).hasSize(2);
    assertThat(shard.schemas).extracting(List::getLast).containsExactly(1L, 3L);
  }

  @Test
  void eventsGoOnAboveAbortedSeqsWithNoneMissingWhenTheTablesOwnTopicIsLost() {
    shard.goLiveWithARow(TABLE);
    long lostPos = shard.pos;
    shard.merger.damage(List.of(TABLE.placement()), "lost", 0);
    shard.insert(TABLE);
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    Mark fresh =
        Bases.freshCopy(TABLE.placement(), shard.pos, List.of(shard.lane()), 9_000_000, false);
    shard.mark(fresh);
    shard.mark(shard.startOf(TABLE));
    shard.insert(TABLE);

    assertThat(shard.lane().seq()).isGreaterThan(9_000_000);
    assertThat(shard.events)
        .containsExactly(
            "INSERT 1", gap(400_002, lostPos, lostPos), "INSERT 400003", "INSERT 400004");
  }

  @Test
  void aNamesakeHasEventsWhileItsLaneHasFailedForALostTopic() {
    shard.goLiveWithARow(TABLE);
    long lostPos = shard.pos;
    shard.merger.damage(List.of(TABLE.placement()), "lost", 0);
    shard.commit(DROP, new Entry.Marked(2, new Mark.Created(NAMESAKE, false, false, false, null)));
    shard.reopen();
    shard.insert(NAMESAKE);

    assertThat(shard.events)
        .containsExactly("INSERT 1", gap(400_002, lostPos, lostPos), "INSERT 400003");
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
  }

  @Test
  void aNamesakeThatBringsAnEventsTopicToAFailedLaneBeginsAboveAbortedSeqs() {
    shard.goLiveWithARow(PLAIN);
    shard.merger.damage(List.of(TABLE.placement()), "lost", 0);
    shard.commit(DROP, new Entry.Marked(2, new Mark.Created(NAMESAKE, false, false, false, null)));
    long bornPos = shard.pos;
    shard.insert(NAMESAKE);

    assertThat(shard.events).containsExactly(gap(400_001, 0, bornPos), "INSERT 400002");
  }

  static Stream<Entry> waysToTakeANameUnfollowed() {
    Placement placement = TABLE.placement();
    long relation = NAMESAKE.shape().relation();
    return Stream.of(
        new Entry.Marked(1, new Mark.Blocked(placement, relation, "unlogged", false, null, false)),
        new Entry.Marked(1, new Mark.Named(placement, relation, null, false)),
        new Entry.Marked(1, new Mark.Watch(placement, relation)),
        new Entry.Marked(1, new Mark.Refuse(placement, 1000, "refused", true, relation)),
        new Entry.Altered(1, relation, new Description.Usable(NAMESAKE.shape()), false));
  }

  @ParameterizedTest
  @MethodSource("waysToTakeANameUnfollowed")
  void aGapRecordComesAtOnceWhenATableTakesAFreeNameAndIsNotFollowed(Entry arrival) {
    shard.goLiveWithARow(TABLE);
    shard.commit(DROP);
    shard.commit(arrival);
    long takenPos = shard.pos;
    shard.reopen();
    shard.commit(arrival);

    assertThat(shard.events).containsExactly("INSERT 1", gap(2, shard.lane().eventsTo(), takenPos));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamesakeThatIsGrantedLaterHasAGapRecordOnlyIfItHasHadARow(boolean hasHadARow) {
    long relation = NAMESAKE.shape().relation();
    shard.goLiveWithARow(TABLE);
    shard.commit(DROP);
    shard.mark(new Mark.Blocked(TABLE.placement(), relation, "no grant", false, null, true));
    shard.mark(new Mark.Watch(TABLE.placement(), relation));
    shard.mark(new Mark.Created(NAMESAKE, hasHadARow, false, false, null));

    assertThat(shard.events.stream().anyMatch(one -> one.startsWith("gap"))).isEqualTo(hasHadARow);
  }

  @Test
  void aTableThatIsRenamedIntoAFreeNameAndFollowedAtOnceBringsNoGapRecord() {
    shard.goLiveWithARow(TABLE);
    shard.commit(
        DROP,
        new Entry.Altered(
            2, NAMESAKE.shape().relation(), new Description.Usable(NAMESAKE.shape()), false),
        new Entry.Marked(3, new Mark.Created(NAMESAKE, false, true, false, null)));
    shard.insert(NAMESAKE);

    assertThat(shard.events).containsExactly("INSERT 1", "INSERT 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRefusalUnderAnotherNameIsAGapOnlyIfItMayStandForAChange(boolean standsForAChange) {
    shard.goLiveWithARow(TABLE);
    Description refused = new Description.Refused(new TableName("private", "t"), "revoked");
    shard.commit(
        new Entry.Altered(1, TABLE.shape().relation(), refused, standsForAChange),
        new Entry.Marked(2, new Mark.Created(NAMESAKE, false, false, false, null)));

    assertThat(shard.events.contains(gap(2, shard.pos - 1, shard.pos))).isEqualTo(standsForAChange);
    assertThat(shard.lane().gap() != null).isEqualTo(standsForAChange);
  }

  @Test
  void anAttachedTablesChangesAreEventsFromTheAttachOn() {
    shard.goLiveWithARow(PLAIN);
    shard.commit(redirected(ATTACHED));
    long attachedPos = shard.pos;
    shard.reopen();
    shard.insert(TABLE);

    assertThat(shard.events).containsExactly(gap(1, 0, attachedPos), "INSERT 2");
  }

  static Stream<Entry> waysToLeaveAParent() {
    Shape plain = PLAIN.shape();
    return Stream.of(
        DROP, new Entry.Altered(1, plain.relation(), new Description.Usable(plain), false));
  }

  @ParameterizedTest
  @MethodSource("waysToLeaveAParent")
  void aTableThatLeavesItsParentBeforeItsMoveToAnotherShardGivesThatTopicAGapRecord(Entry leaving) {
    shard.goLiveWithARow(PLAIN);
    shard.commit(redirected(ATTACHED, true));
    shard.reopen();
    shard.insert(PLAIN);
    shard.commit(leaving);
    long leftPos = shard.pos;
    shard.insert(PLAIN);

    assertThat(shard.events).containsExactly(gap(1, 0, leftPos));
  }

  @Test
  void ddlThatKeepsATablesParentsKeepsItsEventsTopicWhateverTheRelaysConfigSays() {
    shard.goLiveWithARow(PLAIN);
    shard.commit(redirected(PLAIN.shape()));

    assertThat(shard.lane().events()).isNull();
  }

  @Test
  void anAttachJustBeforeTheMarkOfAMoveHoldsForTheNewLane() {
    shard.mark(new Mark.Revive(Tombstone.of(PLAIN.placement(), List.of()), true));
    shard.mark(new Mark.Watch(PLAIN.placement(), PLAIN.shape().relation()));
    long watchedPos = shard.pos;
    shard.commit(redirected(ATTACHED));
    shard.reopen();
    shard.mark(new Mark.Created(PLAIN, false, false, false, null, watchedPos));

    assertThat(shard.lane().events()).isEqualTo(TABLE.events());
  }

  @Test
  void theGapOfALossSurvivesATakeoverAndPassesAbortedSeqs() {
    shard.goLiveWithARow(TABLE);
    long lostPos = shard.pos;
    shard.merger.lostEvents(Set.of("t.events"));
    shard.reopen();
    shard.commit();

    assertThat(shard.events).containsExactly("INSERT 1", "gap 400002 from 0 to " + lostPos);
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void aNamesakesTopicShowsTheGapOfATableThatWasNeverFollowed() {
    shard.mark(new Mark.Refuse(TABLE.placement(), 0, "refused", true, 77));
    shard.mark(new Mark.Retire(TABLE.placement(), shard.pos, false, Mark.Retire.Cause.GONE, null));
    long retiredPos = shard.pos;
    shard.reopen();
    shard.mark(new Mark.Created(TABLE, false, false, false, null));

    assertThat(shard.events).containsExactly("gap 1 from 0 to " + retiredPos);
  }

  @Test
  void aGapRecordIsNoChangeToARepairButAnEventIs() {
    shard.goLiveWithARow(TABLE);
    shard.gapTo(shard.pos + 50);
    shard.mark(shard.startOf(TABLE));
    assertThat(shard.lane().mayMatchItsTable()).isTrue();

    shard.insert(TABLE);
    assertThat(shard.lane().mayMatchItsTable()).isFalse();
  }

  private static String gap(long seq, long from, long to) {
    return "gap %d from %d to %d".formatted(seq, from, to);
  }

  private static Entry redirected(Shape now) {
    return redirected(now, false);
  }

  private static Entry redirected(Shape now, boolean awaitsMove) {
    List<Redirect> redirects = List.of(new Redirect(0, TABLE.events(), awaitsMove));
    return new Entry.Altered(1, now.relation(), new Description.Usable(now), false, redirects);
  }
}
