package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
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
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three partitions in one topic. A row is its key, its partition and a value. */
class SharedKeysTest {
  private static final int PARTITIONS = 3;

  private final List<List<Segment>> staging = new ArrayList<>();
  private final List<List<Entry>> journal = new ArrayList<>();
  private final Sink sink = new Sink();
  private Merger merger;
  private long pos = 100;

  @TempDir Path spills;

  /** Goes by key, and checks each lane's own records too. */
  private static final class Sink implements Output {
    final Map<String, Slice> byKey = new HashMap<>();
    final Map<List<Object>, Slice> byLaneAndKey = new HashMap<>();
    final Map<TableName, List<RecordFlags>> endings = new HashMap<>();
    int restated;

    @Override
    public void change(Lane lane, Change change, RecordFlags ending) {
      restated += change.origin() == Change.Origin.REPAIR ? 1 : 0;
      apply(lane, change.before(), change.after());
      endings.computeIfAbsent(lane.capture().name(), _ -> new ArrayList<>()).add(ending);
    }

    @Override
    public void rows(Lane lane, long seq, long pos, Segment rows, boolean repair, RecordFlags end) {
      rows.forEach((row, count) -> apply(lane, count < 0 ? row : null, count < 0 ? null : row));
    }

    @Override
    public void early(Lane lane, Change change) {}

    @Override
    public void schema(Lane lane, long seq, long pos) {}

    private void apply(Lane lane, Slice before, Slice after) {
      if (before != null) {
        byKey.remove(cell(before, 0));
        assertThat(byLaneAndKey.remove(List.of(lane.capture().name(), cell(before, 0))))
            .isEqualTo(before);
      }
      if (after != null) {
        byKey.put(cell(after, 0), after);
        assertThat(byLaneAndKey.put(List.of(lane.capture().name(), cell(after, 0)), after))
            .isNull();
      }
    }
  }

  @BeforeEach
  void goLive() {
    takeOver(MergerState.EMPTY);
    for (int partition = 0; partition < PARTITIONS; partition++) {
      start(partition);
      offer(partition, false, Map.of());
    }
  }

  @Test
  void theSinkHasTheSourcesRowsAfterEachTransaction() {
    Random random = new Random(1);
    Map<String, Slice> source = new HashMap<>();
    for (int transaction = 0; transaction < 5000; transaction++) {
      List<Entry> changes = new ArrayList<>();
      for (int left = random.nextInt(8); left > 0; left--) {
        Slice before = source.remove("k" + random.nextInt(4));
        Slice after = row("k" + random.nextInt(4), random.nextInt(PARTITIONS), random.nextInt());
        if (random.nextInt(4) == 0 || source.putIfAbsent(cell(after, 0), after) != null) {
          after = null;
        }
        changes.addAll(change(before, after));
      }
      sink.endings.clear();
      commit(changes);

      assertThat(sink.byKey).isEqualTo(source);
      for (List<RecordFlags> endings : sink.endings.values()) {
        assertThat(endings.removeLast()).isEqualTo(RecordFlags.EXACT);
        assertThat(endings).allMatch(RecordFlags.MORE::equals);
      }
    }
  }

  @Test
  void aRowIsRestatedOnlyIfItsReturnWasSentBeforeItsDelete() {
    commit(change(null, row("k", 2, 0)));
    commit(join(change(null, row("first", 0, 0)), change(row("k", 2, 0), row("k", 0, 0))));
    assertThat(sink.restated).isZero();

    commit(join(change(row("k", 0, 0), row("k", 1, 0)), change(null, row("last", 1, 0))));
    assertThat(sink.restated).isOne();
  }

  @Test
  void aRepairThatDeletesEndsOnlyWithAKeyCheck() {
    commit(change(null, row("k", 0, 0)));
    start(0);
    offer(0, true, Map.of(row("k", 0, 0), -1L));
    start(0);
    offer(0, true, Map.of());
    takeOver(merger.save());
    assertThat(lane(0).state()).isEqualTo(TableState.REPAIRING);
    assertThat(merger.copies().getFirst().uncheckedSeq()).isEqualTo(2);

    mark(new Mark.KeysChecked(placement(0), lane(0).generation()));
    assertThat(lane(0).state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void soDoesOneThatFindsNoDifference() {
    commit(change(null, row("k", 0, 0)));
    start(0);
    offer(0, true, Map.of());

    assertThat(merger.copies()).singleElement().returns(1L, CopyView::uncheckedSeq);
  }

  @Test
  void soDoesTheDropOfAPartitionThatWasEmptiedFirst() {
    commit(join(change(null, row("k", 0, 0)), change(row("k", 0, 0), null)));
    mark(new Mark.Retire(placement(0), pos, true, true));
    offer(0, true, Map.of());

    assertThat(merger.copies()).singleElement().returns(2L, CopyView::uncheckedSeq);
  }

  @Test
  @KnownIssue("a DELETE removes a key that another partition holds too")
  void aRowThatWasCopiedSurvivesTheDeleteOfItsOriginal() {
    commit(change(null, row("k", 0, 0)));
    commit(change(null, row("k", 1, 0)));
    commit(change(row("k", 0, 0), null));

    assertThat(sink.byKey.containsKey("k") || !merger.copies().isEmpty()).isTrue();
  }

  @Test
  void rowsAreRestatedAsTheyStandWhileChangesGoOn() {
    Map<Slice, Long> emitted =
        Map.of(row("a", 1, 0), -1L, row("b", 1, 0), -1L, row("c", 1, 0), -1L);
    emitted.keySet().forEach(row -> commit(change(null, row)));
    sink.byKey.clear();
    mark(new Mark.Restate(placement(1)));
    commit(change(row("a", 1, 0), row("a", 1, 1)));
    assertThat(sink.byKey).containsOnlyKeys("a");
    mark(new Mark.Heartbeat(seeingAll(), pos));
    takeOver(merger.save());
    commit(change(row("b", 1, 0), null));
    offer(1, true, emitted);

    assertThat(sink.byKey).isEqualTo(Map.of("a", row("a", 1, 1), "c", row("c", 1, 0)));
    assertThat(lane(1).state()).isEqualTo(TableState.LIVE);
  }

  @Test
  void aRestatementThatAGapCutsShortFollowsTheRepair() {
    commit(change(null, row("a", 1, 0)));
    sink.byKey.clear();
    mark(new Mark.Restate(placement(1)));
    merger.gap(pos, ++pos);
    start(1);
    offer(1, true, Map.of());
    offer(1, true, Map.of(row("a", 1, 0), -1L));
    mark(new Mark.KeysChecked(placement(1), lane(1).generation()));

    assertThat(sink.byKey).containsOnlyKeys("a");
    assertThat(lane(1).state()).isEqualTo(TableState.LIVE);
  }

  private void takeOver(MergerState state) {
    merger =
        new Merger(
            0,
            state,
            staged -> Optional.of(staging.get((int) staged.offset())),
            new MemoryWindowStore(),
            sink,
            1 << 20,
            spills,
            () -> 0);
    journal.forEach(transaction -> transaction.forEach(merger::restore));
  }

  private void start(int partition) {
    Placement placement = placement(partition);
    Column text = Samples.column("c", "text");
    Shape shape =
        new Shape(
            placement.table(), partition + 1, 1, List.of(text, text, text), List.of(0), List.of());
    Settings settings = new Settings(Format.DEBEZIUM, false, false, false, false);
    mark(new Mark.Start(new Capture(shape, placement, settings, List.of()), 0, pos, false, 0, 0));
    mark(new Mark.Heartbeat(seeingAll(), pos));
  }

  private void offer(int partition, boolean repair, Map<Slice, Long> rows) {
    List<Segment> segments = new ArrayList<>();
    Segment.Builder builder = new Segment.Builder(segments::add);
    try (RowMultiset sorted = new RowMultiset(new RowHasher(List.of(0)), 1 << 20, spills)) {
      rows.forEach(sorted::add);
      for (RowCursor cursor = sorted.sorted(); cursor.next(); ) {
        builder.add(cursor.hash(), cursor.image(), cursor.count());
      }
    }
    builder.flush();
    staging.add(segments);
    List<Staged> staged = List.of(new Staged(staging.size() - 1, 1));
    long generation = lane(partition).generation();
    Placement placement = placement(partition);
    mark(new Mark.Low(placement, generation, 1, Range.ALL));
    mark(
        new Mark.High(
            placement, generation, 1, seeingAll(), Chunk.of(Range.ALL), staged, repair, true));
  }

  private LaneProgress lane(int partition) {
    return merger.report(pos, true).lanes().get(partition);
  }

  private Token seeingAll() {
    return new Token(pos + 1, List.of());
  }

  private void mark(Mark mark) {
    commit(List.of(new Entry.Marked(1, mark)));
  }

  private void commit(List<Entry> entries) {
    pos++;
    journal.add(
        join(List.of(new Entry.Begin(pos, pos, 1)), join(entries, List.of(new Entry.Commit()))));
    journal.getLast().forEach(merger::accept);
  }

  /** As the source logs it: a row that moves is deleted, and then inserted. */
  private static List<Entry> change(Slice before, Slice after) {
    if (before != null && after != null && !cell(before, 1).equals(cell(after, 1))) {
      return join(change(before, null), change(null, after));
    }
    Slice either = before == null ? after : before;
    return either == null
        ? List.of()
        : List.of(new Entry.Row(1, Long.parseLong(cell(either, 1)) + 1, 1, before, after));
  }

  private static List<Entry> join(List<Entry> first, List<Entry> second) {
    List<Entry> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }

  private static Placement placement(int partition) {
    TableName table = new TableName("public", "t" + partition);
    return new Placement(table, "p.t", true, List.of(0), List.of(new TableName("public", "t")));
  }

  private static Slice row(String key, int partition, int value) {
    return Samples.image(key, String.valueOf(partition), String.valueOf(value));
  }

  private static String cell(Slice row, int column) {
    return Image.values(row, 3).get(column);
  }
}
