package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Change.Origin;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A debezium table's rows stay, as it ignores drops or was excluded, and its name is used again.
 */
class ClosedNamesTest {
  private static final Placement TABLE = Samples.placement("p", "t", 0);
  private static final Capture PLAIN =
      Samples.capture(
          TABLE, Settings.of(Format.DEBEZIUM), List.of(Samples.column("id", "text")), List.of(0));
  private static final Capture IGNORING = Samples.ignoringDrops(PLAIN);
  private static final Capture STOPPING =
      new Capture(
          PLAIN.shape(),
          TABLE,
          new Settings(
              Format.DEBEZIUM,
              true,
              false,
              false,
              false,
              false,
              true,
              "p",
              false,
              false,
              false,
              false),
          List.of());
  private static final long RELATION = PLAIN.shape().relation();

  @TempDir private Path spills;
  private ScriptedMerger shard;

  @BeforeEach
  void open() {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anIgnoredDropEmitsNothingAndHasAnErrorUnlessTheTableWasLive(boolean isLive) {
    shard.goLiveWithARow(IGNORING);
    if (!isLive) {
      shard.gapTo(shard.pos + 10);
    }
    drop();
    retire(false);

    assertThat(shard.records).containsExactly("change 1");
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().error() == null).isEqualTo(isLive);
  }

  @Test
  void aMoveDeletesRowsThatWouldOutlastADropOnlyOnceAnOperatorAsks() {
    shard.goLiveWithARow(STOPPING);
    move();
    move();
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(shard.lane().error()).endsWith("run tidemark resnapshot");

    shard.mark(new Mark.Resnapshot(TABLE));
    move();
    assertThat(shard.lane().retracting()).isTrue();

    shard.gapTo(shard.pos + 10);
    move();
    assertThat(shard.lane().retracting()).as("deletes that have begun go on").isTrue();
  }

  @Test
  void aTableThatIsDroppedWhileItsMoveWaitsLeavesItsRows() {
    shard.goLiveWithARow(STOPPING);
    move();
    drop();
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);

    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.GONE));

    assertThat(shard.records).containsExactly("change 1");
    assertThat(shard.lane().closed()).isTrue();
    assertThat(shard.lane().error()).contains("may be incomplete");
  }

  @Test
  void aMoveWaitsThoughItsTableWasTruncatedAndSeenToGo() {
    shard.goLiveWithARow(STOPPING);
    shard.commit(new Entry.Truncate(1, RELATION));
    drop();
    move();

    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
  }

  @Test
  void aMoveWithinTheTopicDeletesNoRowUntilAnOperatorAsks() {
    shard.goLiveWithARow(STOPPING);
    Mark rejoin = Mark.Retire.ofMove(TABLE, true, Cause.REJOIN);
    shard.mark(rejoin);
    assertThat(shard.lane().error()).contains("its rows are deleted here");

    drop();
    shard.mark(rejoin);
    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
    assertThat(shard.records).containsExactly("change 1");

    shard.mark(new Mark.Resnapshot(TABLE));
    shard.mark(rejoin);
    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  void aRenameWaitsOnThoughANamesakeJoinsTheSameTopic() {
    shard.goLiveWithARow(STOPPING);
    retire(true);
    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.REJOIN));

    assertThat(shard.lane().state()).isEqualTo(TableState.FAILED);
  }

  @Test
  void aLaneThatHasPaidItsDebtStartsBesideOneThatHasRowsAlready() {
    Placement two = new Placement(TABLE.table(), TABLE.topic(), false, List.of(0, 1));
    Shape lost =
        new Shape(
            TABLE.table(), 0, 0, List.of(Samples.column("old", "text")), List.of(0), List.of());
    Debt debt =
        new Debt(
            new Capture(lost, two, STOPPING.settings(), List.of()),
            null,
            new Abandoned(1, null, false, 0));
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000));
    shard.mark(new Mark.Retire(two, shard.pos, false, Cause.RECOPY));
    shard.cover();

    Capture table = new Capture(PLAIN.shape(), two, STOPPING.settings(), List.of());
    shard.mark(new Mark.Start(table, 0, shard.pos, true, 0, 0, 0, true, false, 0));

    assertThat(shard.lane().error()).isNull();
    assertThat(shard.lane().relation()).isEqualTo(RELATION);
  }

  @Test
  void aTableWithNoRowsMovesUnasked() {
    shard.mark(shard.startOf(STOPPING));
    shard.cover();
    move();
    shard.cover();
    move();

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
  }

  @Test
  void rowsThatADropHasLeftStayThoughTheirTopicLosesRecordsTwice() {
    shard.goLiveWithARow(IGNORING);
    drop();
    retire(false);
    for (long base : List.of(5000L, 9000L)) {
      shard.merger.damage(List.of(TABLE), "lost", shard.pos);
      shard.mark(Fixtures.freshCopy(TABLE, base));
      retire(false);
    }

    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    assertThat(shard.lane().closed()).isTrue();
  }

  @Test
  void aRenameIsNotIgnored() {
    shard.goLiveWithARow(IGNORING);
    retire(true);

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  void aDropJustAfterATruncateIsIgnored() {
    shard.goLiveWithARow(IGNORING);
    shard.commit(new Entry.Truncate(1, RELATION));
    drop();
    startANamesake(IGNORING);

    assertClosedUntilAFreshCopy(IGNORING);
  }

  @Test
  void aNamesakeThatComesBeforeTheRetirementFindsTheNameClosed() {
    shard.goLiveWithARow(IGNORING);
    drop();
    startANamesake(IGNORING);

    assertClosedUntilAFreshCopy(IGNORING);
  }

  @ParameterizedTest
  @CsvSource({"true,false,0", "true,true,0", "true,true,5000", "false,false,0", "false,true,0"})
  void aNamesakeOfARetiredTableFindsTheNameClosed(boolean ignores, boolean forgotten, long base) {
    Capture table = ignores ? IGNORING : PLAIN;
    shard.goLiveWithARow(table);
    if (!ignores) {
      exclude();
    }
    drop();
    if (ignores) {
      retire(false);
    }
    if (forgotten) {
      forgetAndRevive(base);
    }
    startANamesake(table);

    assertClosedUntilAFreshCopy(table);
  }

  @Test
  void aNamesakeThatIsDroppedInTurnLeavesTheNameClosed() {
    shard.goLiveWithARow(PLAIN);
    exclude();
    drop();
    startANamesake(PLAIN);
    shard.commit(new Entry.Altered(1, RELATION + 1, new Description.Dropped(), false));
    retire(false);
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    forgetAndRevive(0);
    startANamesake(PLAIN);

    assertClosedUntilAFreshCopy(PLAIN);
  }

  @Test
  void rowsThatAnEarlierReleaseHasKeptCloseTheNameOnceItsLaterTableGoes(@TempDir Path spills) {
    shard.mark(shard.startOf(PLAIN));
    shard.cover();
    ObjectNode state = JsonMapper.shared().valueToTree(shard.reopen());
    ObjectNode output = ((ObjectNode) state.at("/lanes/0/output")).put("ownSeq", 6);
    output.put("freshSeq", 6).withObject("emitter").put("seq", 5).put("firstSeq", 6);
    Slice stored = Slice.of(Envelope.sealJson(1, state));
    shard = new ScriptedMerger(spills, Envelope.openJson("a state", 1, stored, MergerState.class));
    drop();
    retire(false);
    shard.cover();
    retire(false);
    forgetAndRevive(0);
    startANamesake(PLAIN);

    assertThat(shard.lane().error()).contains("has left rows");
  }

  @Test
  void aTableThatLeavesNoRowClosesNothing() {
    shard.mark(shard.startOf(IGNORING));
    shard.cover();
    drop();
    retire(false);
    forgetAndRevive(5000);
    startANamesake(IGNORING);

    assertThat(shard.lane().state()).isEqualTo(TableState.COPYING);
  }

  @Test
  void aTableThatIsIncludedAgainIsRepaired() {
    shard.goLiveWithARow(PLAIN);
    exclude();
    shard.mark(shard.startOf(PLAIN));

    assertThat(shard.lane().frozen().digest().rows()).isOne();
    assertThat(shard.lane().closed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rowsWhoseRecordsHaveExpiredGetATruncateEventOnlyIfThatIsAskedFor(boolean asked) {
    Settings settings =
        new Settings(
            Format.DEBEZIUM,
            false,
            false,
            false,
            false,
            false,
            false,
            "p",
            false,
            false,
            asked,
            false);
    Capture table = new Capture(PLAIN.shape(), TABLE, settings, List.of());
    shard.goLiveWithARow(table);
    shard.mark(new Mark.Resnapshot(TABLE));
    shard.mark(shard.startOf(table));

    shard.mark(new Mark.OutputLost(TABLE, shard.lane().generation()));
    shard.mark(shard.startOf(table));

    assertThat(shard.records.contains("truncate 2")).isEqualTo(asked);
    assertThat(shard.lane().failsWith("--fresh --emptied")).isEqualTo(!asked);
  }

  @Test
  void theTruncateEventOfALiveTableSaysDroppedThoughItsRecordsHaveExpired() {
    Settings settings =
        new Settings(
            Format.DEBEZIUM,
            false,
            false,
            false,
            false,
            false,
            false,
            "p",
            false,
            false,
            true,
            false);
    shard.goLiveWithARow(new Capture(PLAIN.shape(), TABLE, settings, List.of()));
    drop();
    retire(false);

    shard.mark(new Mark.OutputLost(TABLE, shard.lane().generation()));
    retire(false);

    assertThat(shard.origins).containsExactly(Origin.DROPPED);
  }

  @Test
  void aMoveWithinTheTopicLeavesNoRowsBesideItsCopy() {
    shard.goLiveWithARow(IGNORING);
    drop();
    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.REJOIN));

    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  void theRepeatedMarkOfAMoveLeavesAnIgnoredDebtClosed() {
    inherit(false);
    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.GONE));
    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.GONE));

    assertThat(shard.lane().closed()).isTrue();
  }

  @Test
  void anIgnoredDebtEndsWithALastReportEvenIfItHasNoGap() {
    inherit(false);
    shard.mark(new Mark.Revive(Tombstone.of(TABLE, List.of()), true));
    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.GONE));
    assertThat(shard.lane().gap()).isNull();

    shard.mark(new Mark.Forget(shard.lane().raise(Tombstone.of(TABLE, List.of()))));

    assertThat(shard.schemas).hasSize(1);
  }

  @Test
  void theDebtOfARenameIsDeletedForARecopy() {
    inherit(true);
    retire(false);
    shard.retract(Samples.image("1"));

    assertThat(shard.origins).containsExactly(Origin.RECOPY);
  }

  /** Starts the shard blank, after its table has gone live with a row. */
  private void inherit(boolean recopy) {
    shard.goLiveWithARow(IGNORING);
    Debt debt =
        new Debt(IGNORING, 0, shard.lane(), new Abandoned(1, 1L, false, 0), RELATION, recopy);
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000));
  }

  private void assertClosedUntilAFreshCopy(Capture table) {
    shard.mark(new Mark.Resnapshot(TABLE));
    shard.reopen();
    startANamesake(table);
    assertThat(shard.lane().error()).contains("has left rows").endsWith("resnapshot --fresh");
    shard.insert(Samples.namesakeOf(table));
    assertThat(shard.records)
        .filteredOn(one -> !one.startsWith("early"))
        .containsExactly("change 1");
    assertThat(shard.records.getLast()).startsWith("early");

    shard.mark(Fixtures.freshCopy(TABLE));
    shard.reopen();
    startANamesake(table);
    assertThat(shard.merger.copies().getFirst().abandoned().orElseThrow().fromSeq()).isOne();
    shard.cover();
    startANamesake(table);
    shard.cover();
    assertThat(shard.lane().state()).isEqualTo(TableState.LIVE);
    assertThat(shard.lane().closed()).isFalse();
  }

  private void drop() {
    shard.commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
  }

  private void retire(boolean recopy) {
    Token listed = new Token(shard.pos + 1, List.of());
    shard.mark(new Mark.Retire(TABLE, shard.pos, true, recopy ? Cause.RECOPY : Cause.GONE, listed));
  }

  private void move() {
    shard.mark(Mark.Retire.ofMove(TABLE, true, Cause.RECOPY));
  }

  private void exclude() {
    shard.mark(new Mark.Retire(TABLE, shard.pos, true, Cause.EXCLUDED));
  }

  /** {@code base} is that of a new epoch which comes between the two, or zero. */
  private void forgetAndRevive(long base) {
    Tombstone dead = shard.lane().raise(Tombstone.of(TABLE, List.of(RELATION)));
    shard.mark(new Mark.Forget(dead));
    assertThat(shard.reopen().lanes()).isEmpty();
    shard.mark(new Mark.Revive(dead.above(base, true)));
  }

  private void startANamesake(Capture table) {
    Capture namesake = Samples.namesakeOf(table);
    shard.mark(new Mark.Start(namesake, 0, shard.pos, false, 0, 0, 0, true, true, 0));
  }
}
