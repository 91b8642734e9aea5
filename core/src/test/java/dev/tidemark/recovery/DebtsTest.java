package dev.tidemark.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.config.Config;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.merge.merger.Verdict;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session.Relayed;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DebtsTest {
  private static final Capture KEPT =
      Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM).keepingOnDrop();
  private static final ShardProgress REPORT =
      ShardProgress.ending(0, 1, 100, 0, Samples.live(KEPT, 5));

  @ParameterizedTest
  @CsvSource({"public.t, delete, 1", "public.t, keep, 0", "public.*, delete, 0"})
  void aKeptTableThatIsGoneIsEmptiedOnlyByItsOwnSection(String section, String onDrop, int count) {
    Debts debts =
        new Debts(
            config(section, onDrop),
            Map.of(),
            Set.of(),
            Map.of(),
            false,
            new Doubts(true, Map.of(), Relayed.NOTHING, Set.of(), Set.of()));

    assertThat(debts.of(REPORT))
        .hasSize(count)
        .noneMatch(debt -> debt.capture().settings().keepOnDrop());
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false"})
  void itAsksIfItHasAnotherNameOrTheSourceMayBeRestored(boolean hasItsSource, boolean listed) {
    TableRecord former =
        TableRecord.of(Samples.placement("p", "former", 0), false)
            .withRelation(KEPT.shape().relation());
    Debts debts =
        new Debts(
            config("public.*", "keep"),
            Map.of(former.name(), former),
            Set.of(former.name()),
            Map.of(),
            false,
            new Doubts(
                hasItsSource,
                listed ? Map.of(KEPT.shape().relation(), former.name()) : Map.of(),
                Relayed.NOTHING,
                Set.of(),
                Set.of()));

    assertThat(debts.of(REPORT))
        .filteredOn(debt -> debt.capture().name().equals(KEPT.name()))
        .extracting(Debt::verdict)
        .containsExactly(Verdict.VANISHED);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 1", "1, -1, 1", "1, 0, 0", "2, -1, 0"})
  void soDoesOneWhoseDropTheRestoreHasUndoneToo(int epoch, long beyondTheDrop, int count) {
    LaneProgress dropped = Samples.live(KEPT, 5).cutOff(100, TableState.RETIRED, "", false);
    Debts debts =
        new Debts(
            config("public.*", "keep"),
            Map.of(),
            Set.of(),
            Map.of(),
            false,
            new Doubts(
                false,
                Map.of(),
                new Relayed(epoch, dropped.generation() + beyondTheDrop),
                Set.of(),
                Set.of()));

    assertThat(debts.of(ShardProgress.ending(0, 1, 100, 0, dropped)))
        .hasSize(count)
        .allMatch(debt -> debt.verdict() == Verdict.VANISHED);
  }

  @ParameterizedTest
  @CsvSource({"1000, false, VANISHED", "1000, true, REPLACED", "1, false, UNWATCHED"})
  void aQuestionOutlastsASecondLossUntilItIsAnswered(long base, boolean earlier, Verdict verdict) {
    TableRecord back =
        TableRecord.of(KEPT.placement(), false)
            .asking(new TableRecord.Question(KEPT.placement(), base, earlier));
    Debts debts =
        new Debts(
            config("public.*", "keep"),
            Map.of(back.name(), back),
            Set.of(back.name()),
            Map.of(),
            false,
            new Doubts(true, Map.of(), Relayed.NOTHING, Set.of(), Set.of()));

    assertThat(debts.of(REPORT)).extracting(Debt::verdict).containsExactly(verdict);
  }

  @Test
  void thatQuestionIsNotAboutTheRowsOfAnEarlierNamesake(@TempDir Path spills) {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(new Mark.Revive(Tombstone.of(KEPT.placement(), List.of()).raised(0, 27, 0, true)));
    shard.mark(shard.startOf(KEPT));
    shard.cover();
    shard.insert(KEPT);
    LaneProgress dropped = shard.lane().cutOff(200, TableState.RETIRED, "", false);
    Doubts restored = new Doubts(false, Map.of(), Relayed.NOTHING, Set.of(), Set.of());
    Debts debts =
        new Debts(config("public.*", "keep"), Map.of(), Set.of(), Map.of(), false, restored);

    assertThat(debts.of(ShardProgress.ending(0, 1, 200, 0, dropped)))
        .extracting(debt -> debt.records().fromSeq())
        .containsExactly(28L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIsADebtWhoseReportHasNoCountOfItsOwn(boolean isParked, @TempDir Path spills) {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(KEPT);
    LaneProgress earlier = shard.lane();
    Capture table = shard.replace(KEPT);
    shard.mark(new Mark.FreshCopy(table.placement(), 0, false, List.of(), null));
    shard.mark(shard.startOf(table));
    LaneProgress last =
        isParked ? shard.lane().parkedSince(earlier, 1, 1, "refused") : shard.lane();
    ShardProgress report =
        ProgressJson.decode(ProgressJson.encode(ShardProgress.ending(0, 1, 200, 0, last)));
    Doubts none = new Doubts(true, Map.of(), Relayed.NOTHING, Set.of(), Set.of());
    Debts debts =
        new Debts(config("public.*", "keep"), Map.of(), Set.of(KEPT.name()), Map.of(), false, none);

    assertThat(debts.of(report)).extracting(debt -> debt.records().fromSeq()).containsExactly(2L);
  }

  /** The table had the relation 7, and another has 6 unless a dump has changed every id. */
  @ParameterizedTest
  @CsvSource({
    "true, 8, 0, false, VANISHED",
    "true, 8, 0, true, VANISHED",
    "false, 8, 6, false, VANISHED",
    "false, 8, 9, false, UNWATCHED",
    "true, 7, 6, false, UNWATCHED",
    "true, 8, 7, false, UNWATCHED"
  })
  void oneThatWasMadeAgainInTheHaltAsks(
      boolean hasItsSource,
      long relation,
      long ofOther,
      boolean lostTwice,
      Verdict verdict,
      @TempDir Path spills) {
    TableName other = new TableName("public", "other");
    Capture any = Samples.capture(Samples.placement("p", "other", 0), Format.JSON);
    Capture stayer =
        any.with(
            new Shape(other, 6, 1, any.shape().columns(), any.shape().key(), List.of()), List.of());
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(KEPT);
    LaneProgress last = shard.lane();
    ScriptedMerger neighbour = new ScriptedMerger(spills, MergerState.EMPTY);
    neighbour.goLiveWithARow(stayer);
    List<LaneProgress> lanes = new ArrayList<>(List.of(neighbour.lane(), last));
    if (lostTwice) {
      Debt debt = new Debt(KEPT, last, new Abandoned(1, 1L, false, 1));
      lanes.add(
          new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 1000)).lane());
    }
    List<ShardProgress> reports =
        lanes.stream().map(lane -> ShardProgress.ending(0, 1, 100, 0, lane)).toList();
    Map<Long, TableName> names = Map.of(relation, KEPT.name(), ofOther, other);
    Doubts doubts =
        new Doubts(
            hasItsSource,
            names,
            Relayed.NOTHING,
            Set.of(),
            Doubts.orphanedAmong(reports, hasItsSource, names));
    Debts debts =
        new Debts(
            config("public.*", "keep"), Map.of(), Set.of(KEPT.name()), Map.of(), false, doubts);

    assertThat(debts.of(reports.getLast())).extracting(Debt::verdict).containsExactly(verdict);
  }

  @Test
  @KnownIssue("a kept table that is made again in a halt loses its rows if no table keeps its id")
  void alsoIfTheSourceHasRestartedAndNoTableHasKeptItsId(@TempDir Path spills) {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(KEPT);

    assertCanKeepItsRows(spills, shard.lane(), shard.replace(KEPT), List.of());
  }

  @Test
  @KnownIssue(
      "a kept table that is made again in a halt loses its rows if it had a namesake before")
  void orIfItsTopicHasTheRowsOfAStillEarlierTable(@TempDir Path spills) {
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(KEPT);
    Capture second = shard.replace(KEPT);
    LaneProgress stayer =
        Samples.live(Samples.capture(Samples.placement("p", "other", 0), Format.JSON), 1);

    assertCanKeepItsRows(spills, shard.lane(), shard.replace(second), List.of(stayer));
  }

  /** After a restart of the source, which has the namesake and the other lanes' tables. */
  private static void assertCanKeepItsRows(
      Path spills, LaneProgress last, Capture namesake, List<LaneProgress> others) {
    Map<Long, TableName> names = new HashMap<>(Map.of(namesake.shape().relation(), KEPT.name()));
    ShardProgress own = ShardProgress.ending(0, 1, 100, 0, last);
    others.forEach(lane -> names.put(lane.relation(), lane.placement().table()));
    Set<Placement.Id> orphaned =
        Doubts.orphanedAmong(List.of(own, own.withLanes(others)), false, names);
    Doubts doubts = new Doubts(false, names, Relayed.NOTHING, Set.of(), orphaned);
    List<Debt> debts =
        new Debts(
                config("public.*", "keep"), Map.of(), Set.of(KEPT.name()), Map.of(), false, doubts)
            .of(own);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.blank(0, false, debts, 1000));
    shard.mark(shard.startOf(namesake));
    shard.mark(new Mark.Resnapshot(KEPT.placement(), true));
    shard.mark(shard.startOf(namesake));

    assertThat(shard.lane().state()).as("it replaces no rows").isEqualTo(TableState.COPYING);
  }

  @Test
  void oneThatHasGoneInTheMiddleOfAMoveAsks() {
    TableRecord moving =
        TableRecord.of(KEPT.placement(), false)
            .movedTo(KEPT.placement().withTopic("p.root"), TableRecord.Leaving.DELETE, 1000);
    Debts debts =
        new Debts(
            config("public.*", "keep"),
            Map.of(moving.name(), moving),
            Set.of(),
            Map.of(),
            false,
            new Doubts(true, Map.of(), Relayed.NOTHING, Set.of(), Set.of()));

    assertThat(debts.of(REPORT)).extracting(Debt::verdict).containsExactly(Verdict.VANISHED);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void aLaneAsksIfOneOfAnotherShardDoes(boolean otherAsks, int count) {
    Placement wide = Samples.placement("p", "t", 0, 1);
    LaneProgress live = Samples.live(Samples.capture(wide, Format.JSON).keepingOnDrop(), 5);
    ShardProgress own = ShardProgress.ending(0, 1, 100, 0, live);
    ShardProgress other = ShardProgress.ending(1, 1, 100, 0, LaneProgress.ofDoubt(wide, 1));
    Set<Placement.Id> disputed =
        Doubts.disputedAmong(otherAsks ? List.of(own, other) : List.of(own), true);
    Doubts doubts = new Doubts(true, Map.of(), Relayed.NOTHING, disputed, Set.of());
    Debts debts =
        new Debts(config("public.*", "keep"), Map.of(), Set.of(), Map.of(), false, doubts);

    assertThat(debts.of(own)).hasSize(count).allMatch(debt -> debt.verdict() == Verdict.VANISHED);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void evenOneThatAnEarlierLossHasRetired(boolean hasItsSource, int count) {
    Placement wide = Samples.placement("p", "t", 0, 1);
    LaneProgress live = Samples.live(Samples.capture(wide, Format.JSON).keepingOnDrop(), 5);
    ShardProgress own =
        ShardProgress.ending(
            0, 1, 100, 0, live.cutOff(100, TableState.RETIRED, Endings.ERROR, false));
    List<ShardProgress> both = List.of(own, ShardProgress.ending(1, 1, 100, 0, live));
    Doubts doubts =
        new Doubts(
            hasItsSource,
            Map.of(),
            new Relayed(1, 100),
            Doubts.disputedAmong(both, hasItsSource),
            Set.of());
    Debts debts =
        new Debts(config("public.*", "keep"), Map.of(), Set.of(), Map.of(), false, doubts);

    assertThat(debts.of(own)).hasSize(count).allMatch(debt -> debt.verdict() == Verdict.VANISHED);
  }

  /** An answer might not reach all its lanes, as one that an earlier loss has ended has no debt. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void aRetiredTableIsDisputedOnlyIfALaneWasEmptiedAtItsEnd(
      boolean empties, int count, @TempDir Path spills) {
    Capture wide = Samples.capture(Samples.placement("p", "t", 0, 1), Format.JSON).keepingOnDrop();
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.goLiveWithARow(wide);
    shard.commit(new Entry.Truncate(1, 7));
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    Token list = new Token(1000, List.of());
    shard.mark(new Mark.Retire(wide.placement(), shard.lane().generation(), true, empties, list));
    LaneProgress other =
        LaneProgress.ofDoubt(wide.placement(), 1).cutOff(100, TableState.RETIRED, "", false);
    List<ShardProgress> reports =
        List.of(
            ShardProgress.ending(0, 1, 200, 0, shard.lane()),
            ShardProgress.ending(1, 1, 200, 0, other));

    assertThat(Doubts.disputedAmong(reports, true)).hasSize(count);
  }

  private static Config config(String section, String onDrop) {
    return Config.parse(
        """
        name = 'p'
        kafka.bootstrap = 'k:1'
        source.url = 'store://s:1'
        tables.'%s'.on_drop = '%s'
        """
            .formatted(section, onDrop));
  }
}
