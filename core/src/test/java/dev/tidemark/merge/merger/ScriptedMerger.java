package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.row.CountedRow;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Change;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Lane;
import dev.tidemark.output.MutedOutput;
import dev.tidemark.output.Op;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Gives a merger one entry in each transaction, and notes what it emits. Ids equal positions. */
public final class ScriptedMerger extends MutedOutput {
  /** The records of tables' topics and of early, each as its kind and its seq. */
  final List<String> records = new ArrayList<>();

  /** Those among them that are not a chunk's rows. */
  final List<Change> changes = new ArrayList<>();

  /** The seq and the early seq of each schema that begins a copy or a shape. */
  final List<List<Long>> schemas = new ArrayList<>();

  /** The seq of each schema that says that the lane is live. */
  final List<Long> liveSeqs = new ArrayList<>();

  /** The origins of the records in tables' topics that have one. */
  final List<Change.Origin> origins = new ArrayList<>();

  /** The records of events topics, each as its kind and its seq. */
  public final List<String> events = new ArrayList<>();

  public final List<Lane> eventLanes = new ArrayList<>();
  public final List<Change.Origin> eventOrigins = new ArrayList<>();

  Merger merger;
  long pos;
  private final Path spills;
  private Optional<List<Segment>> staged = Optional.empty();

  public ScriptedMerger(Path spills, MergerState state) {
    this.spills = spills;
    pos = Math.max(100, state.transaction().pos());
    merger = open(state);
  }

  /** Goes on as a successor would, and returns the state that it has read. */
  MergerState reopen() {
    MergerState saved = merger.save();
    Slice stored = Slice.of(Envelope.sealJson(1, saved));
    MergerState read = Envelope.openJson("a state", 1, stored, MergerState.class);
    assertThat(read).isEqualTo(saved);
    merger = open(read);
    return read;
  }

  public MergerState state() {
    return merger.save();
  }

  public LaneProgress lane() {
    return merger.report(pos, true).lanes().getFirst();
  }

  public Mark.Start startOf(Capture capture) {
    return Fixtures.start(capture, 0, pos, false, 0, 0);
  }

  /** Ends the present copy, repair or retraction with a chunk that has no rows. */
  public void cover() {
    cover(Staged.NOTHING, Chunk.of(Range.ALL));
  }

  /** As that, but it leaves a sliver. */
  void coverNearlyAll() {
    cover(Staged.NOTHING, new Chunk(Range.ALL, 1, Chunk.of(Range.ALL).toHash()));
  }

  /** Ends a retraction with a chunk that deletes one row. */
  void retract(Slice row) {
    retract(row, Chunk.of(Range.ALL));
  }

  /** As that, but it leaves a sliver. */
  void retractSome(Slice row) {
    retract(row, new Chunk(Range.ALL, 1, Chunk.of(Range.ALL).toHash()));
  }

  /** Ends a repair with a chunk that has these rows, in this order. */
  void repair(CountedRow... rows) {
    stage(List.of(rows), Chunk.of(Range.ALL));
  }

  private void retract(Slice row, Chunk chunk) {
    stage(List.of(new CountedRow(row, -1)), chunk);
  }

  private void stage(List<CountedRow> rows, Chunk chunk) {
    List<Segment> segments = new ArrayList<>();
    Segment.Builder builder = new Segment.Builder(segments::add);
    rows.forEach(row -> builder.add(Segment.UNORDERED, row.image(), row.count()));
    builder.flush();
    staged = Optional.of(segments);
    cover(new Staged(0, 1), chunk);
    staged = Optional.empty();
  }

  private void cover(Staged rows, Chunk chunk) {
    LaneProgress lane = lane();
    long generation = merger.copies().stream().mapToLong(CopyView::generation).sum();
    mark(new Mark.Heartbeat(new Token(pos + 2, List.of()), generation));
    mark(new Mark.Low(lane.placement(), generation, 1, Range.ALL));
    mark(
        new Mark.High(
            lane.placement(),
            generation,
            1,
            new Token(pos + 1, List.of()),
            chunk,
            List.of(rows),
            lane.frozen() != null,
            true));
  }

  public void insert(Capture capture) {
    Slice row = Samples.image(String.valueOf(pos));
    commit(new Entry.Row(1, capture.shape().relation(), capture.shape().layout(), null, row));
  }

  public void goLiveWithARow(Capture table) {
    mark(startOf(table));
    cover();
    insert(table);
  }

  /** Drops the table, and returns a namesake that is live with a row. */
  public Capture replace(Capture table) {
    Shape old = table.shape();
    commit(new Entry.Altered(1, old.relation(), new Description.Dropped(), false));
    Shape next =
        new Shape(
            old.name(), old.relation() + 1, old.layout(), old.columns(), old.key(), List.of());
    Capture namesake = table.with(next, List.of());
    goLiveWithARow(namesake);
    return namesake;
  }

  public void gapTo(long end) {
    merger.gap(pos, end);
    pos = end;
  }

  public void mark(Mark mark) {
    commit(new Entry.Marked(1, Mark.decode(Slice.of(mark.encode()))));
  }

  public void commit(Entry... entries) {
    pos++;
    merger.accept(new Entry.Begin(pos, pos, 7));
    List.of(entries).forEach(merger::accept);
    merger.accept(new Entry.Commit());
  }

  @Override
  public void change(Lane lane, Change change, RecordFlags ending) {
    boolean truncate = change.before() == null && change.after() == null;
    records.add((truncate ? "truncate " : "change ") + change.seq());
    Optional.ofNullable(change.origin()).ifPresent(origins::add);
    changes.add(change);
  }

  @Override
  public void rows(Lane lane, CopiedRows copied, RecordFlags end) {
    records.add("rows " + copied.firstSeq());
    Optional.ofNullable(copied.origin()).ifPresent(origins::add);
  }

  @Override
  public void early(Lane lane, Change change) {
    records.add("early " + change.seq());
  }

  @Override
  public void event(Lane lane, Change change, RecordFlags ending) {
    events.add(Op.of(change) + " " + change.seq());
    eventLanes.add(lane);
    eventOrigins.add(change.origin());
  }

  @Override
  public void gap(Lane lane, EventsGap gap, RecordFlags ending) {
    events.add("gap %d from %d to %d".formatted(gap.seq(), gap.from(), gap.to()));
  }

  @Override
  public void schema(Lane lane, long seq, long at) {
    if (lane.live()) {
      liveSeqs.add(seq);
    } else {
      schemas.add(List.of(seq, lane.earlySeq()));
    }
  }

  private Merger open(MergerState state) {
    return new Merger(0, state, _ -> staged, new MemoryWindowStore(), this, 1 << 20, spills);
  }
}
