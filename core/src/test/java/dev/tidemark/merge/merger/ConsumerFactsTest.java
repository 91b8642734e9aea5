package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.RollCall;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Lane;
import dev.tidemark.output.MutedOutput;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.Samples;
import dev.tidemark.output.SchemaJson;
import dev.tidemark.source.Description;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a merger tells consumers besides rows, so that they can order records and trust a cut. */
class ConsumerFactsTest extends MutedOutput {
  private static final Capture CAPTURE =
      Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
  private static final long RELATION = CAPTURE.shape().relation();

  private final List<String> told = new ArrayList<>();
  private Merger merger;
  private Lane described;
  private long pos = 100;

  @BeforeEach
  void startATable(@TempDir Path spills) {
    merger = resume(MergerState.EMPTY, spills);
    mark(Fixtures.start(CAPTURE, 0, 0, false, 0, 0));
  }

  @Test
  void aRollCallHoldsOnlyBelowTheFirstCommitThatItDidNotSee() {
    insert();
    insert();
    insert();
    mark(new Mark.Heartbeat(new Token(105, List.of(103L)), 0, List.of(), List.of("public.new")));
    assertThat(new String(ProgressJson.encode(merger.report(pos, false)), StandardCharsets.UTF_8))
        .contains("\"roll_call\":{\"pos\":102,\"ts\":7,\"absent\":[\"public.new\"]}");

    mark(new Mark.Heartbeat(new Token(106, List.of()), 0));
    assertThat(merger.report(pos, false).rollCall().pos()).isEqualTo(102);
    mark(new Mark.Heartbeat(new Token(107, List.of()), 0, List.of(), List.of()));
    assertThat(merger.report(pos, false).rollCall()).isEqualTo(new RollCall(106, 7, List.of()));

    merger.gap(pos, 150);
    assertThat(merger.report(150, false).rollCall()).isEqualTo(RollCall.NONE);
  }

  @Test
  void recordsNameTheirEpochAndEarlyOnesTheirPlace(@TempDir Path spills) {
    insert();
    merger = resume(MergerState.blank(2, false, List.of(), 0), spills);
    mark(Fixtures.withSeqBase(Fixtures.start(CAPTURE, 2, pos, false, 0, 0), 1000));
    insert();
    assertThat(told)
        .containsExactly(
            "schema from early 1",
            "early 1 after 0 in epoch 0",
            "schema from early 1001",
            "schema from early 1001",
            "record 1001 in epoch 2",
            "early 1001 after 1001 in epoch 2");
  }

  @Test
  void aTableThatIsDroppedWhileItHasFailedAnnouncesItsGap() {
    commit(
        new Entry.Altered(
            1, RELATION, new Description.Refused(CAPTURE.name(), "no identity"), false));
    insert();
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));
    assertThat(merger.report(pos, true).lanes().getFirst().gap())
        .isEqualTo(new LaneProgress.Gap(101, 104));
  }

  @Test
  void aShardsOwnGapOutlastsATakeoverAndNeedsNoLane(@TempDir Path spills) {
    merger = resume(MergerState.EMPTY, spills);
    merger.gap(100, 110);
    merger.gap(115, 120);
    merger = resume(merger.save(), spills);

    assertThat(ProgressJson.decode(ProgressJson.encode(merger.report(120, false))).gap())
        .isEqualTo(new LaneProgress.Gap(100, 120));
  }

  @Test
  void aShardsGapLastsUntilEveryTableHasALane() {
    merger.gap(90, pos);
    mark(new Mark.Heartbeat(new Token(pos + 2, List.of()), 0, List.of(), List.of("public.new")));
    insert();
    assertThat(merger.report(pos, false).gap()).isEqualTo(new LaneProgress.Gap(90, pos));

    mark(new Mark.Heartbeat(new Token(pos + 2, List.of()), 0, List.of(), List.of()));
    long end = pos;
    insert();

    assertThat(merger.report(pos, false).gap()).isEqualTo(new LaneProgress.Gap(90, end));
  }

  @Test
  void aTableThatWasNotAnnouncedIsAGapOfEveryNameThatWasFree() {
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));

    commit(new Entry.Altered(1, 0, Description.Refused.nameless(0, "failed"), true));
    long made = pos;
    mark(new Mark.Heartbeat(new Token(made, List.of()), 0, List.of(), List.of()));
    mark(new Mark.Heartbeat(new Token(pos + 2, List.of()), 0, List.of(), List.of()));

    var report = merger.report(pos, true);
    assertThat(report.gap()).isEqualTo(new LaneProgress.Gap(made - 1, pos));
    assertThat(report.lanes().getFirst().gap())
        .matches(gap -> gap.from() < made && gap.to() == pos);
  }

  @Test
  void anUnannouncedTableIsNoGapOfANameWhoseTableIsFollowed() {
    commit(new Entry.Altered(1, 0, Description.Refused.nameless(0, "failed"), true));

    LaneProgress lane = merger.report(pos, true).lanes().getFirst();
    assertThat(lane.gap()).isNull();
    assertThat(lane.eventsTo()).isNull();
  }

  @Test
  void aPlainDropIsNoGap() {
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));
    assertThat(merger.report(pos, true).lanes().getFirst().gap()).isNull();
  }

  @Test
  void aDropThatALateWatchFollowsIsNoGap(@TempDir Path spills) {
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    merger = resume(merger.save(), spills);

    assertThat(gapAfterAWatchAndRetirement()).isNull();
  }

  @Test
  void aPlainRenameIsNoGap() {
    commit(renamedTo("aside"));
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));

    assertThat(merger.report(pos, true).lanes().getFirst().gap()).isNull();
  }

  @Test
  void aRenameThatALateWatchFollowsIsNoGap() {
    Mark.Watch decided =
        new Mark.Watch(CAPTURE.placement(), RELATION, new Token(pos + 1, List.of()));
    commit(renamedTo("aside"));
    mark(decided);
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));

    assertThat(merger.report(pos, true).lanes().getFirst().gap()).isNull();
  }

  @Test
  void aRenameThatIsFollowedByMoreDdlIsNoGap() {
    commit(renamedTo("aside"));
    commit(renamedTo("further"));
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));

    assertThat(merger.report(pos, true).lanes().getFirst().gap()).isNull();
  }

  @Test
  void aTableThatIsRenamedThereAndBackAndThenDroppedAnnouncesItsGap() {
    commit(renamedTo("aside"));
    commit(renamedTo(CAPTURE.name().table()));
    insert();
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));

    assertThat(merger.report(pos, true).lanes().getFirst().gap())
        .isEqualTo(new LaneProgress.Gap(101, 106));
  }

  @Test
  void aNamesakeThatIsDroppedBeforeItsStartAnnouncesItsGap() {
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    mark(new Mark.Watch(CAPTURE.placement(), RELATION + 1));
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));

    assertThat(merger.report(pos, true).lanes().getFirst().gap())
        .isEqualTo(new LaneProgress.Gap(101, 104));
  }

  @Test
  void aNamesakeThatIsWatchedBeforeItsDroppedPredecessorAnnouncesItsGap() {
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    mark(new Mark.Watch(CAPTURE.placement(), RELATION + 1));

    assertThat(gapAfterAWatchAndRetirement()).isEqualTo(new LaneProgress.Gap(101, 105));
  }

  /** It may have got its name back unheard. */
  @Test
  void aTableThatIsWatchedAfterItsRenameAnnouncesItsGap() {
    commit(renamedTo("aside"));

    assertThat(gapAfterAWatchAndRetirement()).isEqualTo(new LaneProgress.Gap(101, 104));
  }

  @Test
  void aTableThatIsRefusedAndThenDroppedAnnouncesItsGap() {
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    mark(new Mark.Refuse(CAPTURE.placement(), pos, "no identity", true, RELATION + 1));
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));

    assertThat(merger.report(pos, true).lanes().getFirst().gap())
        .isEqualTo(new LaneProgress.Gap(101, 104));
  }

  /** That name has had a lane since the rename. */
  @Test
  void aRenamedTablesChangesAreLeftToItsNewName() {
    commit(renamedTo("aside"));
    insert();
    commit(new Entry.Truncate(1, RELATION));
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));

    assertThat(merger.report(pos, true).lanes().getFirst().gap()).isNull();
  }

  @Test
  void aNewKeyGetsASchema() {
    Shape old = CAPTURE.shape();
    List<Integer> key = old.key().isEmpty() ? List.of(0) : List.of();
    commit(altered(new Shape(old.name(), RELATION, old.layout(), old.columns(), key, List.of())));

    assertThat(told).containsExactly("schema from early 1", "schema from early 1");
  }

  @Test
  void anAttachThatBringsANewCopyNamesTheParentsAtItsCommit() {
    goLive();
    Shape old = CAPTURE.shape();
    List<Integer> key = old.key().isEmpty() ? List.of(0) : List.of();
    Attachment attachment =
        new Attachment(70, "1", false, true, List.of(new TableName("public", "ledger")));
    commit(
        altered(
            new Shape(old.name(), RELATION, old.layout(), old.columns(), key, List.of())
                .withAttachment(attachment)));

    Recorder out = new Recorder(CAPTURE);
    SchemaJson.write(described, 1, pos, out);
    assertThat(out.values().getFirst())
        .contains("\"parents\":[{\"schema\":\"public\",\"name\":\"ledger\"}]");
  }

  @Test
  void earlyRecordsHaveTheirOwnSchemaWhileTheTopicKeepsAnOlderOne() {
    Settings debezium = Fixtures.settings(Format.DEBEZIUM, false, false, false, false);
    Shape old = CAPTURE.shape();
    mark(
        Fixtures.start(
            new Capture(old, CAPTURE.placement(), debezium, List.of()), 0, pos, false, 0, 0));
    goLive();
    Column renamed =
        new Column("renamed", "text", Column.Kind.TEXT, Column.Order.NONE, true, List.of());
    told.clear();
    commit(altered(new Shape(old.name(), RELATION, 9, List.of(renamed), List.of(), List.of())));

    assertThat(told).containsExactly("schema from early 1");
    assertThat(described.capture().shape().columns()).isEqualTo(old.columns());
    assertThat(described.earlyShape().columns()).containsExactly(renamed);
  }

  @Test
  void aTableThatIgnoresDropsAndIsSwappedIsRepairedThoughTheNewOneFailsAtFirst() {
    Capture table = liveAndIgnoringDrops();
    commit(renamedTo("aside"));
    mark(new Mark.Refuse(CAPTURE.placement(), pos, "no identity", true));
    startANamesake(table);

    assertThat(merger.report(pos, true).lanes().getFirst().state()).isEqualTo(TableState.REPAIRING);
  }

  /** The mark goes by the report of another lane, which is behind. */
  @Test
  void aSecondStartOfANamesakeRepairsIt() {
    Capture table = liveAndIgnoringDrops();
    mark(new Mark.Start(table, 0, pos, false, 0, 0, 0, true, true, 0));

    assertThat(merger.report(pos, true).lanes().getFirst().state()).isEqualTo(TableState.REPAIRING);
  }

  @Test
  void anOlderDefinitionTakesNoLabelOutOfTheSchema() {
    commit(altered(withEnum("in", "out")));

    commit(altered(withEnum("in")));

    assertThat(described.capture().shape().columns().getLast().labels())
        .containsExactly("in", "out");
  }

  @Test
  void aFingerprintAddsALabelAndAnOlderOneTakesNoneOut() {
    commit(altered(withEnum("in")));

    for (List<String> labels : List.of(List.of("out", "in"), List.of("in"))) {
      var enums = List.of(new Fingerprint.Enumeration(List.of("kind"), labels));
      var found = new Fingerprint(RELATION, 1, 0, List.of(), List.of(), List.of(), 0, enums, 0);
      mark(new Mark.Heartbeat(new Token(pos, List.of()), 0, List.of(found), null));
    }

    assertThat(described.capture().shape().columns().getLast().labels())
        .containsExactly("out", "in");
    assertThat(merger.report(pos, true).lanes().getFirst())
        .returns(TableState.COPYING, LaneProgress::state)
        .returns(null, LaneProgress::eventsTo);
  }

  @Test
  void aLabelThatOnlyAReaderKnowsCostsNoEvent() {
    long generation = pos;
    commit(altered(withEnum("in")));

    mark(new Mark.Stale(CAPTURE.placement(), generation, withEnum("in"), true));

    assertThat(merger.report(pos, true).lanes().getFirst())
        .returns(TableState.PENDING, LaneProgress::state)
        .returns(null, LaneProgress::eventsTo);
  }

  @Test
  void aListThatIsOlderThanATablesDdlRetiresNothing() {
    Token older = new Token(pos + 1, List.of());
    commit(altered(CAPTURE.shape()));

    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE, older));
    assertThat(merger.report(pos, true).lanes().getFirst().state()).isEqualTo(TableState.COPYING);

    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE, new Token(pos, List.of())));
    assertThat(merger.report(pos, true).lanes().getFirst().state()).isEqualTo(TableState.RETIRED);
  }

  private LaneProgress.@Nullable Gap gapAfterAWatchAndRetirement() {
    mark(new Mark.Watch(CAPTURE.placement(), RELATION));
    mark(new Mark.Retire(CAPTURE.placement(), pos, false, Cause.GONE));
    return merger.report(pos, true).lanes().getFirst().gap();
  }

  private Merger resume(MergerState state, Path spills) {
    Merger resumed =
        new Merger(0, state, _ -> Optional.empty(), new MemoryWindowStore(), this, 1 << 20, spills);
    return resumed;
  }

  private static Shape withEnum(String... labels) {
    Shape old = CAPTURE.shape();
    List<Column> columns = new ArrayList<>(old.columns());
    columns.add(
        new Column("kind", "kind", Column.Kind.TEXT, Column.Order.LABELS, true, List.of(labels)));
    return new Shape(old.name(), RELATION, old.layout() + 1, columns, old.key(), List.of());
  }

  private void startANamesake(Capture table) {
    Shape old = table.shape();
    Shape shape =
        new Shape(old.name(), RELATION + 1, old.layout(), old.columns(), old.key(), List.of());
    Capture namesake = new Capture(shape, table.placement(), table.settings(), List.of());
    mark(new Mark.Start(namesake, 0, pos, false, 0, 0, 0, true, true, 0));
  }

  private Capture liveAndIgnoringDrops() {
    Settings ignoring = Fixtures.settings(Format.DEBEZIUM, false, false, false, false, false, true);
    Capture table = new Capture(CAPTURE.shape(), CAPTURE.placement(), ignoring, List.of());
    mark(Fixtures.start(table, 0, pos, false, 0, 0));
    goLive();
    insert();
    return table;
  }

  private void goLive() {
    goLive(false);
  }

  /** Call directly after the start. The read finds no row, or no difference. */
  private void goLive(boolean repair) {
    long generation = pos;
    mark(new Mark.Heartbeat(new Token(pos + 2, List.of()), generation));
    mark(new Mark.Low(CAPTURE.placement(), generation, 1, Range.ALL));
    Token token = new Token(pos + 1, List.of());
    List<Staged> rows = List.of(Staged.NOTHING);
    mark(
        new Mark.High(
            CAPTURE.placement(), generation, 1, token, Chunk.of(Range.ALL), rows, repair, true));
  }

  private static Entry renamedTo(String table) {
    Shape old = CAPTURE.shape();
    TableName name = new TableName(old.name().schema(), table);
    return altered(new Shape(name, RELATION, old.layout(), old.columns(), old.key(), List.of()));
  }

  private static Entry altered(Shape shape) {
    return new Entry.Altered(1, RELATION, new Description.Usable(shape), false);
  }

  private void insert() {
    Slice row = Samples.image("1");
    commit(new Entry.Row(1, RELATION, CAPTURE.shape().layout(), null, row));
  }

  private void mark(Mark mark) {
    commit(new Entry.Marked(1, Mark.decode(Slice.of(mark.encode()))));
  }

  /** Ids equal positions. */
  private void commit(Entry entry) {
    pos++;
    merger.accept(new Entry.Begin(pos, pos, 7));
    merger.accept(entry);
    merger.accept(new Entry.Commit());
  }

  @Override
  public void change(Lane lane, Change change, RecordFlags ending) {
    told.add("record " + change.seq() + " in epoch " + lane.epoch());
  }

  @Override
  public void rows(Lane lane, CopiedRows copied, RecordFlags end) {}

  @Override
  public void early(Lane lane, Change change) {
    told.add(
        "early %d after %d in epoch %d".formatted(change.seq(), change.afterSeq(), lane.epoch()));
  }

  @Override
  public void schema(Lane lane, long seq, long at) {
    described = lane;
    told.add("schema from early " + lane.earlySeq());
  }
}
