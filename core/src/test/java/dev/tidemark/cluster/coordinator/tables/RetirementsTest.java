package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session.Listing;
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

/** What becomes of the rows of days.one, which was attached to public.scans after it was placed. */
class RetirementsTest {
  private static final Capture DAY =
      Samples.capture(
          new Placement(new TableName("days", "one"), "p.t", false, List.of(0)), Format.JSON);
  private static final List<TableName> PARENTS = List.of(new TableName("public", "scans"));
  private static final Attachment ATTACHED = new Attachment(5, "1", false, true, PARENTS);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                                                                   | false | false
          ""                                                                   | true  | true
          'public.scans'.on_drop = 'keep'                                      | false | true
          'days.*'.on_drop = 'keep'                                            | false | true
          'public.other'.on_drop = 'keep'                                      | false | false
          'public.scans'.on_drop = 'keep'; 'days.one'.on_drop = 'delete'       | true  | false
          'public.scans'.on_drop = 'delete'; 'days.one'.on_drop = 'keep'       | false | true
          'days.*'.on_drop = 'delete'                                          | true  | false
          '*.*'.on_drop = 'delete'; 'public.other'.on_drop = 'keep'            | true  | false
          """)
  void aDropTakesTheClosestKeyOrElseItsOwnValue(String keys, boolean kept, boolean keeps) {
    assertThat(retire(keys, kept, Set.of()).empties()).isEqualTo(!keeps);
  }

  @Test
  void anotherTablesDeleteDoesNotConcernIt() {
    String keys = "'public.scans'.on_drop = 'keep'; 'public.other'.on_drop = 'delete'";

    assertThat(retire(keys, false, Set.of()).empties()).isFalse();
  }

  @Test
  void itTakesItsParentsDelete() {
    assertThat(retire("'public.scans'.on_drop = 'delete'", true, Set.of()).empties()).isTrue();
  }

  @Test
  void aRenamedTableKeepsNothing() {
    assertThat(retire("", true, Set.of(DAY.shape().relation())).empties()).isTrue();
  }

  @Test
  void oneThatIsLeftOutIsEmptiedOnlyIfItWasDroppedToo() {
    Config config = config("source.exclude = ['days.*']");

    assertThat(retire(config, false, Set.of(DAY.shape().relation())))
        .returns(false, Mark.Retire::empties)
        .returns(null, Mark.Retire::listedAfter);
    assertThat(retire(config, false, Set.of()).empties()).isTrue();
    assertThat(retire(config, true, Set.of()).empties()).isFalse();
  }

  @Test
  void aParentThatOnlyTheLogShowedCounts(@TempDir Path spills) {
    assertThat(dropBetweenTwoLists(spills, ATTACHED).empties()).isFalse();
  }

  @Test
  void evenIfTheTableIsDetachedBeforeItsDrop(@TempDir Path spills) {
    assertThat(dropBetweenTwoLists(spills, ATTACHED, Attachment.NONE).empties()).isFalse();
  }

  @Test
  void aLaterParentWithNoKeyChangesNothing(@TempDir Path spills) {
    Attachment other = new Attachment(6, "2", false, true, List.of(new TableName("old", "scans")));

    assertThat(
            dropBetweenTwoLists(spills, ATTACHED, Attachment.NONE, other, Attachment.NONE)
                .empties())
        .isFalse();
    assertThat(dropBetweenTwoLists(spills, ATTACHED, Attachment.NONE, other).empties()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, false, DELETE",
    "true, false, false, ABANDON",
    "true, true, true, ABANDON",
    "false, false, true, DELETE"
  })
  void keptRowsGoOnlyForAMoveThatCanEmitThemAgain(
      boolean kept, boolean exists, boolean arrived, TableRecord.Leaving fate) {
    TableRecord moving =
        TableRecord.of(DAY.placement(), false)
            .movedTo(DAY.placement().withTopic("p.root"), TableRecord.Leaving.DELETE, 1000);
    long id = DAY.shape().relation();
    Listing table = new Listing(DAY.name(), id, 1, 1, 0, false, PARENTS, ATTACHED);
    Retirements retirements =
        new Retirements(config(""), exists ? Map.of(id, table) : Map.of(), new Token(1, List.of()));

    assertThat(
            retirements.ofMove(
                arrived ? moving.arrived() : moving,
                DAY.placement(),
                List.of(Samples.live(kept ? DAY.keepingOnDrop() : DAY, 1))))
        .isEqualTo(fate);
  }

  @ParameterizedTest
  @CsvSource({"PENDING, 0, DELETE", "RETIRED, 3, ABANDON"})
  void aLaneThatHasLostTheMovesMarkDoesAsTheOther(
      TableState state, long rows, TableRecord.Leaving fate, @TempDir Path spills) {
    Capture kept = DAY.keepingOnDrop();
    TableRecord moving =
        TableRecord.of(DAY.placement(), false)
            .movedTo(DAY.placement().withTopic("p.root"), TableRecord.Leaving.DELETE, 1000);
    Debt debt = new Debt(kept, Samples.live(kept, 1), new Abandoned(1, null, false, 0));
    LaneProgress blank =
        new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000)).lane();
    LaneProgress other = FakeWorld.with(Samples.live(kept, 1), state, rows, 0);

    assertThat(
            new Retirements(config(""), Map.of(), new Token(1, List.of()))
                .ofMove(moving, DAY.placement(), List.of(blank, other)))
        .isEqualTo(fate);
  }

  @ParameterizedTest
  @CsvSource({"false, DELETE", "true, ABANDON"})
  void aDebtOfUncountedRowsAlsoGoesOnlyForAMoveOnRecord(
      boolean arrived, TableRecord.Leaving fate, @TempDir Path spills) {
    TableRecord moving =
        TableRecord.of(DAY.placement(), false)
            .movedTo(DAY.placement().withTopic("p.root"), TableRecord.Leaving.DELETE, 1000);
    Debt debt = new Debt(DAY.keepingOnDrop(), null, new Abandoned(1, null, false, 0));
    LaneProgress blank =
        new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000)).lane();
    Config config = config("tables.'days.*'.on_drop = 'keep'");

    assertThat(
            new Retirements(config, Map.of(), new Token(1, List.of()))
                .ofMove(arrived ? moving.arrived() : moving, DAY.placement(), List.of(blank)))
        .isEqualTo(fate);
  }

  @Test
  void aTruncateThatAGapHidesFromOneLaneTakesItsRowsToo(@TempDir Path spills) {
    Capture kept = Samples.capture(DAY.placement(), Format.DEBEZIUM).keepingOnDrop();
    List<LaneProgress> lanes = new ArrayList<>();
    for (boolean sees : List.of(true, false)) {
      ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
      shard.mark(shard.startOf(kept));
      shard.cover();
      shard.insert(kept);
      if (sees) {
        shard.commit(new Entry.Truncate(1, kept.shape().relation()));
      }
      shard.gapTo(200);
      lanes.add(shard.lane());
    }
    Retirements retirements = new Retirements(config(""), Map.of(), new Token(1, List.of()));
    TableRecord record = TableRecord.of(DAY.placement(), false);
    TableRecord moving = record.movedTo(DAY.placement(), TableRecord.Leaving.KEEP, 1000);

    assertThat(retirements.choose(record, lanes).orElseThrow().empties()).isTrue();
    assertThat(retirements.ofMove(moving, DAY.placement(), lanes))
        .isEqualTo(TableRecord.Leaving.DELETE);
  }

  @Test
  void aKeptJsonPartitionLosesItsFormerNamesRowsOnceItIsLiveThereAgain(@TempDir Path spills) {
    ScriptedMerger former = new ScriptedMerger(spills, MergerState.EMPTY);
    former.goLiveWithARow(tied("former", "p.root"));
    former.mark(Mark.Retire.ofMove(former.lane().placement(), true, false));
    List<LaneProgress> left = List.of(former.lane());
    Listing listed = new Listing(new TableName("public", "back"), 7, 1, 1, 0);
    Retirements retirements =
        new Retirements(config(""), Map.of(7L, listed), new Token(1000, List.of()));

    ScriptedMerger aside = new ScriptedMerger(spills, MergerState.EMPTY);
    aside.goLiveWithARow(tied("back", "p.aside"));
    assertThat(retirements.ofReturned(left, _ -> List.of(aside.lane()))).isEmpty();
    ScriptedMerger back = new ScriptedMerger(spills, MergerState.EMPTY);
    back.mark(back.startOf(tied("back", "p.root")));
    assertThat(retirements.ofReturned(left, _ -> List.of(back.lane()))).isEmpty();

    back.cover();
    former.mark(retirements.ofReturned(left, _ -> List.of(back.lane())).orElseThrow());
    assertThat(former.lane().digest().rows()).isZero();
    assertThat(former.lane().state()).isEqualTo(TableState.RETIRED);
  }

  private static Capture tied(String name, String topic) {
    List<TableName> parents = List.of(new TableName("public", "root"));
    Placement table =
        new Placement(new TableName("public", name), topic, true, List.of(0), parents);
    return Samples.capture(table.with(Placement.Tie.ROOT), Format.JSON).keepingOnDrop();
  }

  private static Mark.Retire dropBetweenTwoLists(Path spills, Attachment... logged) {
    Shape plain = DAY.shape().withAttachment(Attachment.NONE);
    ScriptedMerger shard = new ScriptedMerger(spills, MergerState.EMPTY);
    shard.mark(shard.startOf(DAY.with(plain, List.of())));
    shard.cover();
    for (Attachment attachment : logged) {
      Description now = new Description.Usable(plain.withAttachment(attachment));
      shard.commit(new Entry.Altered(1, plain.relation(), now, false));
    }
    shard.commit(new Entry.Altered(1, plain.relation(), new Description.Dropped(), false));
    Config config = config("tables.'public.scans'.on_drop = 'keep'");
    return new Retirements(config, Map.of(), new Token(1, List.of()))
        .choose(TableRecord.of(DAY.placement(), false), List.of(shard.lane()))
        .orElseThrow();
  }

  private static Mark.Retire retire(String keys, boolean kept, Set<Long> existing) {
    return retire(config("[tables]\n" + keys.replace("; ", "\n")), kept, existing);
  }

  private static Mark.Retire retire(Config config, boolean kept, Set<Long> existing) {
    var lane = Samples.live(kept ? DAY.keepingOnDrop() : DAY, 1);
    Map<Long, Listing> listed = new HashMap<>();
    existing.forEach(id ->
        listed.put(id, new Listing(DAY.name(), id, 1, 1, 0, false, List.of(), Attachment.NONE)));
    return new Retirements(config, listed, new Token(1, List.of()))
        .choose(TableRecord.of(DAY.placement(), false).withParents(PARENTS), List.of(lane))
        .orElseThrow();
  }

  private static Config config(String rest) {
    return Config.parse("name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\n" + rest);
  }
}
