package dev.tidemark.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.recovery.Prospect.Sinks;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which lanes of the debezium table public.t owe their rows after a lost history. */
class DebtsTest {
  private static final Capture TABLE =
      Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM);
  private static final long ID = TABLE.shape().relation();
  private static final LaneProgress LIVE = Samples.live(TABLE, 5);
  private static final LaneProgress IGNORING = Samples.live(Samples.ignoringDrops(TABLE), 5);
  private static final String IGNORE =
      "tables.'public.t' = {format = 'debezium', on_drop = 'ignore'}";
  private static final String EXCLUDE = "source.exclude = ['public.t']";

  private final Map<Long, TableName> listed = new HashMap<>();
  private TableRecord record = TableRecord.of(TABLE.placement(), false).withRelation(ID);
  private Sinks sinks = Sinks.IN_STEP;
  private boolean hasItsSource = true;
  private List<LaneProgress> otherLanes = List.of();
  @TempDir private Path spills;

  @Test
  void aTableThatIsGoneOwesItsRows() {
    assertThat(debts("", LIVE)).hasSize(1);
  }

  @Test
  void aDropInTheHaltIsIgnoredIfTheLaneOrTheConfigSaysSo() {
    assertThat(debts(IGNORE, LIVE)).isEmpty();
    assertThat(debts("", IGNORING)).isEmpty();
  }

  @Test
  void aSectionThatNamesTheTableOverridesTheSettingOfItsLane() {
    assertThat(debts("tables.'public.t'.on_drop = 'delete'", IGNORING))
        .singleElement()
        .matches(debt -> !debt.capture().settings().ignoresDrops());
  }

  @Test
  void aClosedLaneOwesNothingThoughItsNameIsMoving() {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    Capture ignoring = Samples.ignoringDrops(TABLE);
    shard.goLiveWithARow(ignoring);
    shard.mark(new Mark.Retire(TABLE.placement(), shard.lane().generation(), true, Cause.GONE));
    shard.mark(new Mark.Created(Samples.namesakeOf(ignoring), false, false, false, null));
    assertThat(shard.lane().state()).isEqualTo(TableState.PENDING);
    record = record.movedTo(TABLE.placement().withTopic("other"), TableRecord.Leaving.DELETE, 1000);

    assertThat(debts(IGNORE, shard.lane()))
        .noneMatch(debt -> debt.capture().placement().version() == 0);
  }

  @Test
  void aRenameInTheHaltIsNotIgnored() {
    listed.put(ID, new TableName("public", "other"));

    assertThat(debts(IGNORE, IGNORING)).singleElement().returns(ID, Debt::relation);
  }

  @Test
  void afterARestoreAnIdUnderAnotherNameProvesNoRename() {
    hasItsSource = false;
    listed.put(ID, new TableName("public", "other"));

    assertThat(debts(IGNORE, IGNORING)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void ignoredRowsAreOwedByTheirOwnTableAndNotByANamesake(long idOffset, int count) {
    listed.put(ID + idOffset, TABLE.name());

    assertThat(debts(IGNORE, IGNORING)).hasSize(count);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0"})
  void theRowsOfAnExcludedTableAreOwedOnlyWhileItHasItsName(long idOffset, int count) {
    listed.put(ID + idOffset, TABLE.name());

    assertThat(debts(EXCLUDE, ended(LIVE, TableState.RETIRED))).hasSize(count);
    assertThat(debts("", ended(LIVE, TableState.RETIRED))).hasSize(count);
  }

  @Test
  void rowsThatADropHasLeftStayThoughARestoreBringsTheTableBack() {
    hasItsSource = false;
    listed.put(ID, TABLE.name());

    assertThat(debts("", ended(IGNORING, TableState.RETIRED))).isEmpty();
  }

  @Test
  void aNamesakeWithNoLaneYetOwesNoneOfTheRowsThatADropHasLeft() {
    listed.put(ID + 1, TABLE.name());

    assertThat(debtsOfAForgottenLane(IGNORING, TableState.RETIRED)).isEmpty();
  }

  @Test
  void theOldLaneOfAMoveOwesOnlyIfItWasCutOffAfterItsLastRetirement() {
    listed.put(ID, TABLE.name());
    record = record.movedTo(TABLE.placement().withTopic("p.own"), TableRecord.Leaving.DROP, 1000);

    assertThat(debtsOfAForgottenLane(LIVE, TableState.PENDING, TableState.RETIRED)).isEmpty();
    assertThat(debtsOfAForgottenLane(LIVE, TableState.RETIRED, TableState.PENDING)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"IN_STEP, false, 1", "AHEAD, true, 1", "EMPTIED, false, 0"})
  void aDebtNeedsNoRecordOnceTheSinksAreEmptied(Sinks state, boolean doubted, long neededSeq) {
    sinks = state;

    assertThat(debts("", LIVE))
        .singleElement()
        .returns(doubted, Debt::isDoubted)
        .returns(neededSeq, debt -> debt.records().neededSeq());
  }

  @Test
  void aRenameIsKnownThoughASecondHistoryIsLostBeforeTheTableHasStarted() {
    listed.put(ID, TABLE.name());
    LaneProgress owing = blank(debts(IGNORE, IGNORING)).lane();
    listed.put(ID, new TableName("public", "other"));

    assertThat(debts(IGNORE, owing)).singleElement().returns(ID, Debt::relation);
  }

  @Test
  void afterARestoreADebtIsOfTheTableThatHasItsName() {
    hasItsSource = false;
    listed.put(ID + 1, TABLE.name());

    assertThat(blank(debts("", LIVE)).lane().owner()).isEqualTo(ID + 1);
  }

  @Test
  void aSecondLostHistoryDoubtsTheKeylessSinksThatWereEmptiedForTheFirst() {
    listed.put(ID, TABLE.name());
    sinks = Sinks.EMPTIED;
    LaneProgress owing = blank(debts("", LIVE)).lane();
    sinks = Sinks.IN_STEP;

    assertThat(debts("", owing)).singleElement().matches(Debt::isDoubted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostHistoryDoubtsTheKeylessSinksThatAnOperatorHasJustEmptied(boolean hasOnlyADebt) {
    listed.put(ID, TABLE.name());
    Shape keyed = TABLE.shape();
    Shape keyless = new Shape(keyed.name(), ID, 1, keyed.columns(), List.of(), List.of());
    ScriptedMerger shard = blank(List.of());
    shard.goLiveWithARow(TABLE.with(keyless, List.of()));
    shard = hasOnlyADebt ? blank(debts("", shard.lane())) : shard;
    shard.mark(Bases.freshCopy(TABLE.placement(), 0, List.of(), 9000, true));

    assertThat(debts("", shard.lane())).singleElement().matches(Debt::isDoubted);
  }

  @Test
  void aKeylessLaneThatHasAskedForItsSinksToBeEmptiedIsDoubted() {
    LaneProgress asking = LIVE.cutOff(100, TableState.FAILED, "run it with --emptied", false);

    assertThat(debts("", asking)).singleElement().matches(Debt::isDoubted);
  }

  @Test
  void aKeylessLaneIsDoubtedFromWhenAnotherOfItsTableAsksForEmptySinksUntilItHasPassedTheMark() {
    Capture wide = Samples.capture(Samples.placement("p", "t", 1, 0), Format.DEBEZIUM);
    LaneProgress own = Samples.live(wide, 5);
    ScriptedMerger other = new ScriptedMerger(spills, MergerState.EMPTY);
    other.mark(other.startOf(wide));
    otherLanes = List.of(other.lane());
    assertThat(debts("", own)).singleElement().matches(debt -> !debt.isDoubted());

    otherLanes = List.of(other.lane().cutOff(100, TableState.FAILED, "use --emptied", false));
    assertThat(debts("", own)).singleElement().matches(Debt::isDoubted);

    other.mark(Bases.freshCopy(wide.placement(), 0, List.of(), 9000, true));
    otherLanes = List.of(other.lane());
    assertThat(debts("", own)).singleElement().matches(Debt::isDoubted);

    other.mark(other.startOf(wide));
    otherLanes = List.of(other.lane());
    assertThat(debts("", own)).singleElement().matches(Debt::isDoubted);

    ShardProgress later = ShardProgress.ending(0, 1, other.lane().generation(), 0, own);
    assertThat(debts("").of(later, List.of(), List.of()))
        .singleElement()
        .matches(debt -> !debt.isDoubted());
  }

  @Test
  void aClosedNameOwesNothingThoughItsLaneHasNeverBeenReported() {
    listed.put(ID + 1, TABLE.name());
    record = record.buried(IGNORING.raise(Tombstone.of(TABLE.placement(), List.of())));

    assertThat(debts(IGNORE).of(reportOfNoLane(), List.of(), List.of())).isEmpty();
  }

  @Test
  void aDebtThatHasNeverBeenReportedIsStillOwedAtTheNextLostHistory() {
    listed.put(ID, TABLE.name());
    buryAsANewEpochDoes(LIVE, debts("", LIVE));

    assertThat(debts("").of(reportOfNoLane(), List.of(), List.of())).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDebtOfAnUnfinishedNewEpochClosesTheNameOnlyIfRowsStay(boolean hasRows) {
    ScriptedMerger shard = blank(List.of());
    shard.mark(new Mark.Created(Samples.ignoringDrops(TABLE), false, false, false, null));
    LaneProgress last = hasRows ? IGNORING : shard.lane();
    listed.put(ID, TABLE.name());
    buryAsANewEpochDoes(last, debts(IGNORE, last));
    listed.clear();
    buryAsANewEpochDoes(last, debts(IGNORE, last));
    ScriptedMerger namesake = blank(List.of());

    namesake.mark(new Mark.Revive(record.tombstone().above(5000, false)));

    assertThat(namesake.lane().closed()).isEqualTo(hasRows);
  }

  @Test
  void aDebtThatIsForgivenBeforeItWasEverReportedClosesTheName() {
    listed.put(ID, TABLE.name());
    buryAsANewEpochDoes(IGNORING, debts(IGNORE, IGNORING));
    listed.clear();
    assertThat(debts(IGNORE).of(reportOfNoLane(), List.of(), List.of())).isEmpty();
    ScriptedMerger namesake = blank(List.of());

    namesake.mark(new Mark.Revive(record.tombstone()));

    assertThat(namesake.lane().closed()).isTrue();
  }

  private void buryAsANewEpochDoes(LaneProgress last, List<Debt> debts) {
    new Endings(List.of(0), Set.of(TABLE.name()), Map.of(), debts)
        .tombstones(List.of(record), List.of(last))
        .forEach(dead -> record = record.buried(dead));
  }

  private static ShardProgress reportOfNoLane() {
    return ShardProgress.ending(0, 1, 100, 0, LIVE).withLanes(List.of());
  }

  private ScriptedMerger blank(List<Debt> debts) {
    return new ScriptedMerger(spills, MergerState.blank(0, false, debts, 5000));
  }

  private static LaneProgress ended(LaneProgress lane, TableState state) {
    return lane.cutOff(100, state, "", false);
  }

  private List<Debt> debts(String toml, LaneProgress last) {
    return debts(toml).of(ShardProgress.ending(0, 1, 100, 0, last), List.of(), List.of());
  }

  private List<Debt> debtsOfAForgottenLane(LaneProgress lane, TableState... endings) {
    List<ShardProgress> last =
        Stream.of(endings)
            .map(state -> ShardProgress.ending(0, 1, 100, 0, ended(lane, state)))
            .toList();
    return debts("").of(last.getLast().withLanes(List.of()), last, List.of()).stream()
        .filter(debt -> debt.capture().placement().version() == 0)
        .toList();
  }

  private Debts debts(String toml) {
    Config config =
        Config.parse(
            """
            name = 'p'
            kafka.bootstrap = 'k:1'
            source.url = 'store://s:1'
            output.format = 'debezium'
            """
                + toml);
    Set<TableName> present =
        listed.values().stream().filter(config::includes).collect(Collectors.toSet());
    return new Debts(
        config,
        Map.of(record.name(), record),
        present,
        Map.of(),
        sinks,
        new LeftRowRules(config, listed, hasItsSource),
        Map.of(TABLE.placement().id(), otherLanes));
  }
}
