package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Lane;
import dev.tidemark.output.MutedOutput;
import dev.tidemark.output.Op;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The three hard cases, at the merger. The simulator covers how they combine with faults. */
class MergerTest {
  private static final long RELATION = 7;
  private static final int LAYOUT = 1;
  private static final int BUDGET_BYTES = 256 << 10;
  private static final Placement PLACEMENT =
      new Placement(new TableName("public", "scans"), "topic", false, List.of(0));

  private final RowHasher hasher = new RowHasher(List.of());
  private final List<List<Segment>> staging = new ArrayList<>();
  private final Mirror mirror = new Mirror();
  private Merger merger;
  private long txid = 100;
  private long generation;

  @TempDir Path spills;

  private static final class Mirror extends MutedOutput {
    final Map<Slice, Long> counts = new HashMap<>();
    final List<Segment> segments = new ArrayList<>();
    final List<Change> changes = new ArrayList<>();
    RecordFlags ending;
    int early;

    @Override
    public void change(Lane lane, Change change, RecordFlags end) {
      changes.add(change);
      ending = end;
    }

    @Override
    public void rows(Lane lane, CopiedRows copied, RecordFlags end) {
      copied.rows().forEach((image, count) -> counts.merge(image, count, Long::sum));
      segments.add(copied.rows());
      ending = end;
    }

    @Override
    public void early(Lane lane, Change change) {
      early++;
    }

    @Override
    public void schema(Lane lane, long seq, long pos) {}
  }

  @BeforeEach
  void startACopy() {
    StagingReader reader = staged -> Optional.of(staging.get((int) staged.offset()));
    merger =
        new Merger(
            0, MergerState.EMPTY, reader, new MemoryWindowStore(), mirror, BUDGET_BYTES, spills);
    startCutBy(0);
  }

  private void startCutBy(int chunkColumn) {
    Column column =
        new Column("c", "int", Column.Kind.INTEGER, Column.Order.NUMBER, true, List.of());
    Shape shape =
        new Shape(
            PLACEMENT.table(), RELATION, LAYOUT, List.of(column, column), List.of(), List.of());
    Settings settings = Fixtures.settings(Format.JSON, false, false, false, false);
    mark(
        Fixtures.start(
            new Capture(shape, PLACEMENT, settings, List.of(chunkColumn)), 0, txid, false, 0, 0));
    generation = txid;
    mark(new Mark.Heartbeat(seeingAll(), generation));
    mark(new Mark.Low(PLACEMENT, generation, 1, Range.ALL));
  }

  @Test
  void theTokenSettlesEachDeleteOfADuplicate() {
    change(row(7, 0), null);
    Token token = seeingAll();
    change(row(7, 0), null);
    high(token, Chunk.of(Range.ALL), Map.of(row(7, 0), 199_999L));

    assertThat(mirror.counts).isEqualTo(Map.of(row(7, 0), 199_998L));
    assertThat(mirror.ending).isEqualTo(RecordFlags.EXACT);
    assertThat(mirror.early).isEqualTo(2);
  }

  @Test
  void anUpdateAcrossTheEdgeIsEmittedAsItsCoveredHalf() {
    high(seeingAll(), Chunk.of(new Range(List.of(), List.of("5"))), Map.of(row(1, 0), 1L));
    change(row(1, 0), row(9, 0));

    assertThat(mirror.changes)
        .containsExactly(new Change(2, txid, row(1, 0), null, txid, 1, Change.Origin.BOUNDARY));
    assertThat(mirror.ending).isEqualTo(RecordFlags.LAST);
  }

  @Test
  void aWindowOfManyTimesTheBudgetIsSpilledAndBucketed() {
    Token token = seeingAll();
    Map<Slice, Long> read = new HashMap<>();
    Map<Slice, Long> expected = new HashMap<>();
    for (int index = 0; index < 200_000; index++) {
      read.put(row(7, index), 2L);
      change(row(7, index), row(7, -index - 1));
      expected.put(row(7, index), 1L);
      expected.put(row(7, -index - 1), 1L);
    }
    long bucket = RowHasher.LIMIT / 4;
    IntStream.of(2, 0, 3, 1)
        .forEach(n -> high(token, new Chunk(Range.ALL, n * bucket, (n + 1) * bucket), read));

    assertThat(merger.spilledBytes()).isGreaterThan(10L * BUDGET_BYTES);
    assertThat(mirror.counts.equals(expected)).isTrue();
    assertThat(mirror.ending).isEqualTo(RecordFlags.EXACT);
  }

  @Test
  void anUpdateThatFitsNoRecordIsADeleteAndAnInsert() {
    high(seeingAll(), Chunk.of(Range.ALL), Map.of(row(1, 0), 1L));
    Slice plain = Image.of(List.of("1", "x".repeat(Image.MAX_BYTES - 16)));
    Slice escaped = Image.of(List.of("1", "\1".repeat(12 << 20)));
    change(null, plain);
    change(plain, plain);
    change(plain, escaped);

    assertThat(mirror.changes)
        .map(Op::of)
        .containsExactly(Op.INSERT, Op.UPDATE, Op.DELETE, Op.INSERT);
    assertThat(plain.equals(mirror.changes.get(2).before())).isTrue();
    assertThat(escaped.equals(mirror.changes.get(3).after())).isTrue();
    assertThat(mirror.ending).isEqualTo(RecordFlags.EXACT);
  }

  /** The source orders the row by its value, and not by the reference. */
  @Test
  void aBlobInTheChunkColumnStopsTheCopyUntilItIsCutByAnother() {
    Slice large = Image.of(List.of(new Blob("00", 20_000).reference().text(), "5"));
    high(seeingAll(), Chunk.of(new Range(List.of(), List.of("5"))), Map.of());
    change(null, large);
    change(null, row(1, 0));
    assertThat(merger.report(txid, true).lanes().getFirst().error()).contains("chunk_column");
    assertThat(mirror.early).isEqualTo(2);

    mark(new Mark.Resnapshot(PLACEMENT));
    startCutBy(1);
    Token token = seeingAll();
    change(null, large);
    high(token, Chunk.of(Range.ALL), Map.of(large, 1L, row(1, 0), 1L));

    assertThat(mirror.counts).isEqualTo(Map.of(large, 2L, row(1, 0), 1L));
    assertThat(mirror.ending).isEqualTo(RecordFlags.EXACT);
  }

  @Test
  void aReportCoversEveryGapSinceTheOneBefore() {
    merger.gap(200, 300);
    merger.gap(400, 500);
    assertThat(merger.report(500, false).lanes().getFirst().gap())
        .isEqualTo(new LaneProgress.Gap(200, 500));

    merger.gap(600, 700);
    assertThat(merger.report(700, false).lanes().getFirst().gap())
        .isEqualTo(new LaneProgress.Gap(600, 700, List.of(new LaneProgress.Gap(200, 500))));
  }

  @Test
  void aChangeOfAnotherLayoutIsAnnouncedAsAGap() {
    Capture capture = merger.copies().getFirst().capture();
    commit(new Entry.Row(1, RELATION, LAYOUT + 1, null, row(1, 0)));
    long missed = txid;
    mark(Fixtures.start(capture, 0, missed, false, 0, 0));

    assertThat(merger.report(txid, true).lanes().getFirst().gap())
        .isEqualTo(new LaneProgress.Gap(missed - 1, txid));
  }

  @Test
  void rowsThatTheSourceCouldNotSendCostARepairAndNoLaterEvent() {
    long above = txid;
    mark(new Mark.Unsent(above, List.of(RELATION + 1)));
    change(null, row(1, 0));

    LaneProgress lane = merger.report(txid, true).lanes().getFirst();
    assertThat(lane.state()).isEqualTo(TableState.PENDING);
    assertThat(lane.gap()).isEqualTo(new LaneProgress.Gap(above, above + 1));
    assertThat(mirror.early).isOne();
  }

  @Test
  void anotherTablesRowsThatTheSourceCouldNotSendCostNothing() {
    mark(new Mark.Unsent(txid, List.of(RELATION - 1, RELATION)));

    LaneProgress lane = merger.report(txid, true).lanes().getFirst();
    assertThat(lane.state()).isEqualTo(TableState.COPYING);
    assertThat(lane.gap()).isNull();
  }

  @Test
  void changesAfterAnUndecodedTransactionAreEventsWhileItsGapStaysOpen() {
    long above = txid;
    mark(new Mark.Undecoded(above, List.of()));
    change(null, row(1, 0));

    LaneProgress lane = merger.report(txid, true).lanes().getFirst();
    assertThat(lane.state()).isEqualTo(TableState.PENDING);
    assertThat(lane.gap().from()).isEqualTo(above);
    assertThat(merger.save().lanes().getFirst().events()).isEqualTo(new Events.Joining(above));
    assertThat(merger.report(txid, true).gap().from()).isEqualTo(above);
    assertThat(mirror.early).isOne();
  }

  @Test
  void aTableThatAnUndecodedTransactionMayHaveRenamedHasNoEventsUnderItsFormerName() {
    mark(new Mark.Undecoded(txid, List.of(new Mark.Undecoded.Name(RELATION, PLACEMENT.table()))));
    change(null, row(1, 0));

    assertThat(merger.report(txid, true).lanes().getFirst().gap()).isNotNull();
    assertThat(mirror.early).isZero();
  }

  @Test
  void aChangeWhoseChunkValueHasNoOrderIsStillAnEvent() {
    high(seeingAll(), Chunk.of(new Range(List.of(), List.of("5"))), Map.of(row(1, 0), 1L));
    change(null, Image.of(List.of("unknown", "0")));

    assertThat(mirror.early).isOne();
    assertThat(merger.report(txid, true).lanes().getFirst().state()).isEqualTo(TableState.PENDING);
  }

  @Test
  void aStartIsVoidIfItsTableWasAlteredSinceItWasDescribed() {
    Capture capture = merger.copies().getFirst().capture();
    merger.gap(txid, ++txid);
    Mark.Start start = Fixtures.start(capture, 0, txid, false, 0, 0);
    mark(new Mark.Watch(PLACEMENT, RELATION));
    long described = txid;
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), true));
    mark(new Mark.Watch(PLACEMENT, RELATION));
    mark(start.confirmed(described, false));
    assertThat(merger.copies()).isEmpty();

    mark(start.confirmed(txid, false));
    assertThat(merger.copies()).hasSize(1);
  }

  /** A takeover writes to the topics of started tables, and this one's may be someone else's. */
  @Test
  void aNewTableDoesNotCountAsStartedBeforeItsTopicHasBeenChecked() {
    Capture known = merger.copies().getFirst().capture();
    TableName name = new TableName("public", "fresh");
    Placement placement = new Placement(name, "fresh", false, List.of(0));
    Shape shape =
        new Shape(name, RELATION + 1, LAYOUT, known.shape().columns(), List.of(), List.of());
    Capture capture = new Capture(shape, placement, known.settings(), List.of());

    mark(Fixtures.created(capture, false, null));
    assertThat(merger.save().started()).containsExactly(PLACEMENT);

    mark(Fixtures.start(capture, 0, txid, false, 0, 0));
    assertThat(merger.mustSave()).isTrue();
    assertThat(merger.save().started()).containsExactlyInAnyOrder(PLACEMENT, placement);
  }

  @Test
  void aStartThatBeliesAnAnnouncedSwapGivesAGapOverTheChangesSince() {
    Capture real = merger.copies().getFirst().capture();
    Shape madeUp =
        new Shape(
            PLACEMENT.table(), RELATION + 1, LAYOUT, real.shape().columns(), List.of(), List.of());
    commit(new Entry.Altered(1, RELATION, new Description.Dropped(), true));
    mark(Fixtures.created(real.with(madeUp, List.of()), false, null));
    long misled = txid;
    txid += 100;

    mark(Fixtures.start(real, 0, txid, true, 0, 0));

    LaneProgress.Gap gap = merger.report(txid, false).lanes().getFirst().gap();
    assertThat(gap.from()).isLessThanOrEqualTo(misled);
    assertThat(gap.to()).isEqualTo(txid);
  }

  @Test
  void aTruncateIsAnEventWhileTheTableWaitsForItsStart() {
    mark(new Mark.Resnapshot(PLACEMENT));
    commit(new Entry.Truncate(1, RELATION));

    assertThat(mirror.changes).containsExactly(new Change(1, txid, null, null, txid, 1, null));
  }

  @Test
  void aMoveThatIsNotListedThrows() {
    assertThatIllegalStateException()
        .isThrownBy(() -> new Work.Pending(false).after(Work.Step.COMPLETE));
  }

  @Test
  void changesInANewShapeReachEarlyWhileRowsOfTheOldOneAreDeleted() {
    Shape old = merger.copies().getFirst().capture().shape();
    Shape renamed =
        new Shape(
            old.name(), RELATION, LAYOUT + 1, old.columns().subList(0, 1), List.of(), List.of());
    Settings debezium = Fixtures.settings(Format.DEBEZIUM, false, false, false, false);
    mark(Fixtures.start(new Capture(old, PLACEMENT, debezium, List.of(0)), 0, txid, false, 0, 0));
    generation = txid;
    mark(new Mark.Heartbeat(seeingAll(), generation));
    mark(new Mark.Low(PLACEMENT, generation, 1, Range.ALL));
    high(seeingAll(), Chunk.of(Range.ALL), Map.of(row(1, 0), 1L));
    Entry insert = new Entry.Row(1, RELATION, LAYOUT + 1, null, Image.of(List.of("2")));

    commit(new Entry.Altered(1, RELATION, new Description.Usable(renamed), true));
    commit(insert);
    mark(
        Fixtures.start(new Capture(renamed, PLACEMENT, debezium, List.of(0)), 0, txid, true, 0, 0));
    commit(insert);

    assertThat(merger.copies().getFirst().retracting()).isTrue();
    assertThat(mirror.early).isEqualTo(2);
    assertThat(mirror.changes).isEmpty();
  }

  /** The lane's shape is one that 0.4.0 stored, and so does not say what it leaves out. */
  @Test
  void aColumnThatTheTableHadBeforeIsNotTakenForANewOne() {
    Shape old = merger.copies().getFirst().capture().shape();
    high(seeingAll(), Chunk.of(Range.ALL), Map.of(row(1, 0), 1L));

    alter(widened(old, 1, List.of()).withPriorColumns(old.columns().size()));
    assertThat(lane().state()).isEqualTo(TableState.LIVE);

    alter(widened(old, 3, List.of()).withPriorColumns(old.columns().size() + 2));
    assertThat(lane().state()).isEqualTo(TableState.PENDING);
    Capture next = merger.save().lanes().getFirst().table();
    mark(Fixtures.start(next, 0, txid, true, 0, 0));
    assertThat(lane().digest().rows()).isZero();
  }

  private static Shape widened(Shape shape, int extra, List<String> omitted) {
    List<Column> columns = new ArrayList<>(shape.columns());
    for (int index = 0; index < extra; index++) {
      columns.add(
          new Column(
              "extra" + index, "text", Column.Kind.TEXT, Column.Order.NONE, true, List.of()));
    }
    return new Shape(
        shape.name(), RELATION, LAYOUT + extra, columns, shape.key(), shape.indexes(), omitted);
  }

  private void alter(Shape shape) {
    commit(new Entry.Altered(1, RELATION, new Description.Usable(shape), false));
  }

  private LaneProgress lane() {
    return merger.report(txid, true).lanes().getFirst();
  }

  @Test
  void untouchedSegmentsPassThroughUnread() {
    high(seeingAll(), Chunk.of(Range.ALL), Map.of(row(1, 0), 1L));

    assertThat(mirror.segments.getFirst()).isSameAs(staging.getFirst().getFirst());
  }

  @Test
  void aNegativeCountStopsTheTableAndIsNotEmitted() {
    Token token = seeingAll();
    change(row(1, 0), null);
    high(token, Chunk.of(Range.ALL), Map.of(row(2, 0), 1L));

    assertThat(mirror.counts).isEmpty();
    assertThat(merger.report(txid, true).lanes().getFirst().state()).isEqualTo(TableState.FAILED);
  }

  @Test
  void aPartEmitsCopiesOfOnlyTheRowThatItNames() {
    Map<Slice, Long> rows = Map.of(row(1, 0), 900L, row(2, 0), 200L);
    Mark.High high = stage(seeingAll(), Chunk.of(Range.ALL), rows);
    long hash = hasher.hash(row(1, 0));
    change(row(1, 0), null);
    change(row(2, 0), null);

    mark(high.part(hash, hash + 1, 100));
    assertThat(mirror.counts).isEqualTo(Map.of(row(1, 0), 100L));

    mark(high);
    assertThat(mirror.counts).isEqualTo(Map.of(row(1, 0), 899L, row(2, 0), 199L));
  }

  private void high(Token token, Chunk chunk, Map<Slice, Long> rows) {
    mark(stage(token, chunk, rows));
  }

  private Mark.High stage(Token token, Chunk chunk, Map<Slice, Long> rows) {
    List<Segment> segments = new ArrayList<>();
    Segment.Builder builder = new Segment.Builder(segments::add);
    try (RowMultiset multiset = new RowMultiset(hasher, 64 << 20, spills)) {
      rows.forEach(multiset::add);
      for (RowCursor cursor = multiset.sorted(); cursor.next(); ) {
        if (chunk.hasHash(cursor.hash())) {
          builder.add(cursor.hash(), cursor.image(), cursor.count());
        }
      }
    }
    builder.flush();
    staging.add(segments);
    List<Staged> staged = List.of(new Staged(staging.size() - 1, 1));
    boolean isRepair = merger.copies().stream().anyMatch(CopyView::repair);
    return new Mark.High(PLACEMENT, generation, 1, token, chunk, staged, isRepair, false);
  }

  private Token seeingAll() {
    return new Token(txid + 1, List.of());
  }

  private void change(Slice before, Slice after) {
    commit(new Entry.Row(1, RELATION, LAYOUT, before, after));
  }

  private void mark(Mark mark) {
    commit(new Entry.Marked(1, mark));
  }

  private void commit(Entry entry) {
    txid++;
    List.of(new Entry.Begin(txid, txid, 1), entry, new Entry.Commit()).forEach(merger::accept);
  }

  private static Slice row(int value, int payload) {
    return Image.of(List.of("" + value, "" + payload));
  }
}
