package dev.tidemark.merge.merger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.copy.task.Repair.Stretch;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A kept debezium leaf has left two rows in its topic, and a table starts there. */
class ReturnsTest {
  private static final Capture LEAF = leaf("leaf", 0, 7);

  @TempDir private Path spills;
  private ScriptedMerger shard;

  /** What the coordinator tells a start of those rows, if anything. */
  private Tombstone lastReport;

  @BeforeEach
  void goLive() {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(LEAF));
    shard.cover();
    shard.insert(LEAF);
    shard.insert(LEAF);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leaf", "another"})
  void oneThatIsAttachedAgainReplacesThem(String name) {
    detach();
    forget(List.of());
    assertReplacesThem(leaf(name, 2, 7));
  }

  @Test
  void alsoWhileItsFormerNameHasItsLane() {
    detach();
    assertReplacesThem(leaf("another", 0, 7));
  }

  @Test
  void soDoesOneWhoseDebtAnOperatorHasForgiven() {
    Debt debt = new Debt(LEAF, 0, shard.lane(), new Abandoned(1, 1L, false, 2), Verdict.UNWATCHED);
    LeftRows owed =
        new LeftRows(LEAF.placement(), 0, 7, new Stretch(LEAF.name(), 1, 2, 0), Verdict.OPEN)
            .owed(true);
    shard =
        new ScriptedMerger(
            spills, MergerState.blank(0, false, List.of(debt), 1000).with(List.of(owed)));
    detach();
    shard.mark(new Mark.Resnapshot(LEAF.placement(), true));
    detach();
    forget(List.of());

    assertReplacesThem(leaf("leaf", 2, 7));
  }

  @Test
  void oneWithNoKeyDeletesThemInTheColumnsThatTheyHave() {
    List<Column> columns = LEAF.shape().columns();
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    for (Capture table : List.of(leaf("sibling", 0, 6), LEAF)) {
      shard.goLiveWithARow(keyless(table, columns));
      shard.mark(Mark.Retire.ofMove(table.placement(), true, false));
      forget(List.of());
    }
    assertThat(shard.reopen().left())
        .as("each layout is stored once")
        .filteredOn(rows -> rows.columns() != null)
        .hasSize(1);

    start(keyless(leaf("leaf", 2, 7), columns.subList(0, 1)));
    Mark.Scanned scan = shard.scan();
    shard.reopen();
    assertThat(shard.merger.copies().getFirst().capture().shape().columns()).isEqualTo(columns);
    shard.cover();
    assertThat(shard.merger.copies().getFirst().capture().shape().columns()).hasSize(1);
    shard.fold(scan);
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void soDoesOneWhoseDropIsUndone() {
    drop();
    shard.merger.gap(shard.pos - 3, shard.pos += 50);
    assertReplacesThem(LEAF);
  }

  @Test
  @KnownIssue("a kept table that comes back doubles its rows if no note of them is left")
  void soDoesOneWhoseDropIsUndoneAfterItsNoteHasGone() {
    drop();
    shard = new ScriptedMerger(spills, shard.reopen().with(List.of()));
    assertReplacesThem(LEAF);
  }

  @Test
  void soDoesOneThatHasLeftUnderAnEarlierRelease() {
    detach();
    lastReport =
        shard
            .lane()
            .raise(Tombstone.of(LEAF.placement(), List.of()))
            .keeping(new Tombstone.Kept(0, 1, 2, shard.lane().digest()));
    forget(List.of());
    shard = new ScriptedMerger(spills, shard.reopen().with(List.of()));
    assertReplacesThem(leaf("leaf", 2, 7));
  }

  @Test
  void alsoIfItHasPassedOnADeleteBeforeItsStart() {
    detach();
    lastReport =
        shard
            .lane()
            .raise(Tombstone.of(LEAF.placement(), List.of()))
            .keeping(new Tombstone.Kept(0, 1, 2, shard.lane().digest()));
    forget(List.of());
    Stretch others = new Stretch(new TableName("public", "other"), 1, 1, 0);
    LeftRows left = new LeftRows(LEAF.placement(), 0, 6, others, Verdict.OPEN);
    shard = new ScriptedMerger(spills, shard.reopen().with(List.of(left)));
    Capture back = leaf("leaf", 2, 7);
    Tombstone base = Tombstone.of(back.placement(), List.of()).raised(0, 2000, 2000, true);
    Attachment named = back.shape().attachment().under(back.placement().parents());
    Capture arriving = back.with(back.shape().withAttachment(named), List.of());
    shard.mark(new Mark.Created(arriving, false, false, false, base));
    shard.commit(new Entry.Row(1, 7, back.shape().layout(), Samples.image("1"), null));

    assertThat(shard.records).contains("change 2002");
    assertReplacesThem(back);
  }

  @Test
  void anHeirsEarlyDeleteTakesOneOfThem() {
    Slice row = Samples.image(String.valueOf(shard.pos - 1));
    Capture heir = leaf("heir", 0, 8);
    logDetach(LEAF);
    shard.mark(new Mark.Created(heir, false, false, false, null));
    shard.commit(new Entry.Row(1, 8, heir.shape().layout(), null, row));
    shard.commit(new Entry.Row(1, 8, heir.shape().layout(), row, null));
    detach();
    shard.mark(shard.startOf(heir));
    shard.cover();

    assertThat(shard.records)
        .filteredOn(record -> record.startsWith("change"))
        .hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nothingIsAskedIfANewLeafTakesItsNameAtOnceAndStays(boolean stays) {
    Capture newer = leaf("leaf", 0, 8);
    logDetach(LEAF);
    logDetach(leaf("archived", 0, 7));
    shard.mark(new Mark.Created(newer, false, false, false, null));
    shard.insert(newer);
    if (!stays) {
      logDetach(newer);
    }
    detach();

    assertThat(shard.lane())
        .returns(stays ? TableState.RETIRED : TableState.FAILED, LaneProgress::state)
        .returns(stays, lane -> lane.error() == null);
  }

  @Test
  void norIfTheDetachedOneHadLeftTheNameBeforeAnyStart() {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(new Mark.Created(LEAF, false, false, false, null));
    Shape renamed = leaf("another", 0, 7).shape();
    shard.commit(new Entry.Altered(1, 7, new Description.Usable(renamed), false));
    shard.mark(new Mark.Created(leaf("leaf", 0, 8), false, false, false, null));
    shard.mark(Mark.Retire.ofMove(LEAF.placement(), false, false));

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  @Test
  void oneInAFormatWithTruncatesEmptiesItsFormerName() {
    UnaryOperator<Capture> json =
        table ->
            new Capture(table.shape(), table.placement(), Settings.of(Format.JSON), List.of())
                .keepingOnDrop();
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(json.apply(LEAF));
    detach();
    forget(List.of());
    shard.goLiveWithARow(json.apply(leaf("another", 0, 7)));
    Mark reclaim = new Mark.Reclaim(json.apply(LEAF), 0, 0, 1, 0);
    shard.mark(reclaim);
    LaneProgress former = shard.merger.report(shard.pos, true).lanes().getLast();
    shard.mark(new Mark.Forget(former.raise(Tombstone.of(LEAF.placement(), List.of()))));
    shard.reopen();
    shard.mark(reclaim);

    assertThat(shard.records).containsOnlyOnce("truncate 2");
    assertThat(former)
        .returns(TableState.RETIRED, LaneProgress::state)
        .returns(null, LaneProgress::gap);
    assertThat(shard.merger.report(shard.pos, true).lanes()).hasSize(1);
  }

  @Test
  void itsReportsSayThatItWasLiveThroughGapsAndNewEpochs() {
    shard.gapTo(shard.pos + 50);
    shard.reopen();
    LaneProgress last = shard.lane();
    Debt debt = new Debt(LEAF, last, new Abandoned(1, 1L, false, 2));
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 1000));
    byte[] json = ProgressJson.encode(ShardProgress.ending(0, 1, 200, 0, shard.lane()));

    assertThat(last.state()).isEqualTo(TableState.PENDING);
    assertThat(new String(json, UTF_8)).contains("\"was_live\":{\"relation\":7,\"root\":5}");
    assertThat(ProgressJson.decode(json).lanes().getFirst().wasLive()).isEqualTo(last.wasLive());
  }

  @Test
  void aNamesakeLeavesThem() {
    drop();
    start(leaf("leaf", 0, 8));
    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }

  @Test
  void theyAreStillOwedIfItLeavesBeforeItsCopyIsStored() {
    detach();
    forget(List.of());
    Capture again = leaf("leaf", 2, 7);
    start(again);
    shard.mark(Mark.Retire.ofMove(again.placement(), false, false));
    shard.mark(new Mark.Resnapshot(again.placement(), true));
    shard.mark(Mark.Retire.ofMove(again.placement(), false, false));
    forget(List.of());

    assertReplacesThem(leaf("leaf", 4, 7));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itAsksIfALostHistoryHidesWhoseTheyAre(boolean keeps) {
    Stretch records = new Stretch(LEAF.name(), 1, 2, 0);
    LeftRows doubted = new LeftRows(LEAF.placement(), 0, 7, records, Verdict.VANISHED);
    shard = new ScriptedMerger(spills, MergerState.EMPTY.with(List.of(doubted)));
    start(LEAF);
    assertThat(shard.lane().error()).endsWith("--keep-rows");

    shard.mark(new Mark.Resnapshot(LEAF.placement(), keeps));
    if (keeps) {
      start(LEAF);
      assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
    } else {
      assertReplacesThem(LEAF);
    }
  }

  @Test
  void onlyTheSiblingsThatMayHaveItsKeysAreFrozen() {
    shard.mark(shard.startOf(leaf("older", 0, 8)));
    detach();
    forget(List.of());
    shard.mark(shard.startOf(leaf("younger", 0, 9)));
    assertReplacesThem(leaf("leaf", 2, 7));

    assertThat(shard.merger.report(shard.pos, true).lanes())
        .extracting(LaneProgress::state)
        .containsExactly(TableState.REPAIRING, TableState.COPYING, TableState.PENDING);
  }

  @Test
  void soAreThoseThatHaveStartedWhileALeafAskedIfItsRowsThenGo() {
    shard.mark(shard.startOf(leaf("older", 0, 8)));
    shard.mark(new Mark.Resnapshot(LEAF.placement()));
    detach();
    shard.mark(shard.startOf(leaf("younger", 0, 9)));
    shard.mark(new Mark.Resnapshot(LEAF.placement(), false));
    shard.reopen();
    detach();

    assertThat(shard.merger.report(shard.pos, true).lanes())
        .extracting(LaneProgress::state)
        .containsExactly(TableState.REPAIRING, TableState.COPYING, TableState.PENDING);
  }

  @Test
  void aDropIsForgottenAtAnotherThatIsOverADayLater() {
    drop();
    Returns returns = new Returns(shard.reopen().left());
    returns.setDropped(9, TimeUnit.HOURS.toMicros(23));
    assertThat(returns.save()).hasSize(1);
    returns.setDropped(9, TimeUnit.HOURS.toMicros(25));
    assertThat(returns.save()).isEmpty();
  }

  private void assertReplacesThem(Capture table) {
    start(table);
    assertThat(shard.lane())
        .returns(true, LaneProgress::replacing)
        .returns(false, LaneProgress::retracting);
    shard.scan();
    shard.reopen();
    assertThat(shard.merger.copies().getFirst().abandoned().orElseThrow().earlier())
        .singleElement()
        .returns(LEAF.name(), Stretch::table)
        .returns(1L, Stretch::firstSeq)
        .returns(2L, Stretch::lastSeq);
  }

  private void start(Capture table) {
    long base = table.placement().baseSeq() + 2;
    shard.mark(
        new Mark.Revive(Tombstone.of(table.placement(), List.of()).raised(0, base, 0, true)));
    Mark.Start start = shard.startOf(table);
    shard.mark(lastReport == null ? start : start.returningTo(lastReport));
  }

  private void logDetach(Capture table) {
    Shape plain = table.shape().withAttachment(Attachment.NONE);
    shard.commit(new Entry.Altered(1, plain.relation(), new Description.Usable(plain), false));
  }

  private static Capture keyless(Capture table, List<Column> columns) {
    Shape shape =
        new Shape(
            table.name(), table.shape().relation(), columns.size(), columns, List.of(), List.of());
    return table.with(shape.withAttachment(table.shape().attachment()), List.of());
  }

  private void detach() {
    shard.mark(Mark.Retire.ofMove(LEAF.placement(), true, false));
  }

  private void drop() {
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    shard.mark(
        new Mark.Retire(
            LEAF.placement(), shard.pos, true, false, new Token(shard.pos + 1, List.of())));
    forget(List.of(7L));
  }

  private void forget(List<Long> dropped) {
    shard.mark(
        new Mark.Forget(shard.lane().raise(Tombstone.of(shard.lane().placement(), dropped))));
    shard.reopen();
  }

  static Capture leaf(String name, int version, long relation) {
    Placement table =
        new Placement(
                new TableName("public", name),
                "p.public.root",
                true,
                List.of(0),
                List.of(new TableName("public", "root")))
            .inFamily(List.of(0), null)
            .withVersion(version, version * 1000L);
    Capture plain = Samples.capture(table, Format.DEBEZIUM).keepingOnDrop();
    Shape any = plain.shape();
    return plain.with(
        new Shape(table.table(), relation, any.layout(), any.columns(), any.key(), List.of())
            .withAttachment(new Attachment(5, "1", false, true)),
        List.of());
  }
}
