package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingWriter;
import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Coverage;
import dev.tidemark.model.chunk.Point;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.chunk.ValueAxis;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.Recopy;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.PairedCount;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputReader;
import dev.tidemark.output.OutputRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Stands in for a merger on a table that has no changes to merge: it takes marks at once. */
final class FakeCopy implements CopyView, StagingWriter, ProgressView, OutputReader {
  static final long GENERATION = 1;

  final Map<Slice, Long> output = new HashMap<>();
  final List<Slice> earlier = new ArrayList<>();
  final List<Mark> marks = new ArrayList<>();
  final List<Long> chunkSizes = new ArrayList<>();
  long estimatedBytes;
  boolean paused;
  boolean repair;
  int earlierLost;
  Recopy cause;
  long earlySeq;
  long recordsReadBack;
  Runnable onReadBack = () -> {};
  long pos = GENERATION;

  private final Capture capture;
  private final ValueAxis axis;
  private final Coverage coverage;
  private final Map<Long, Range> windows = new LinkedHashMap<>();
  private final List<Mark.Scanned> scans = new ArrayList<>();
  private final Map<Long, StoredScan> stored = new LinkedHashMap<>();
  private final List<List<Segment>> staged = new ArrayList<>();
  private final Map<Point, List<String>> regionPoints = new TreeMap<>();
  private List<List<String>> regions;

  FakeCopy(List<Integer> chunkColumns) {
    this(chunkColumns, FakeTable.SHAPE);
  }

  FakeCopy(List<Integer> chunkColumns, Shape shape) {
    this(chunkColumns, shape, 0);
  }

  FakeCopy(List<Integer> chunkColumns, Shape shape, int version) {
    this(
        chunkColumns,
        shape,
        new Placement(shape.name(), "topic", false, List.of(0)).withVersion(version, 0));
  }

  FakeCopy(List<Integer> chunkColumns, Shape shape, Placement placement) {
    capture =
        new Capture(
            shape,
            placement,
            Fixtures.settings(Format.JSON, false, false, false, false),
            chunkColumns);
    axis = new ValueAxis(FakeTable.SHAPE, chunkColumns);
    coverage = new Coverage(axis, List.of());
  }

  boolean complete() {
    return coverage.isComplete();
  }

  long apply(Mark mark) {
    marks.add(mark);
    switch (mark) {
      case Mark.Low low -> windows.put(low.read(), low.range());
      case Mark.Fold fold -> windows.compute(fold.read(), (_, _) -> windows.get(fold.scan()));
      case Mark.GiveUp giveUp -> windows.remove(giveUp.read());
      case Mark.Scanned scan -> scans.add(scan);
      case Mark.Stored(_, StoredScan scan) ->
          stored.merge(scan.read(), scan, (all, more) -> all.plus(more.pieces()));
      case Mark.Regions cut when regions == null -> {
        regions = cut.bounds();
        regions.forEach(bound -> regionPoints.put(axis.at(bound), bound));
      }
      case Mark.High high -> high(high);
      case Mark.Unchanged _ -> coverage.add(Chunk.of(Range.ALL));
      default -> {}
    }
    scans.removeIf(scan -> !windows.containsKey(scan.read()));
    stored.keySet().retainAll(windows.keySet());
    scans.forEach(scan -> stored.remove(scan.read()));
    return ++pos;
  }

  private void high(Mark.High high) {
    if (windows.containsKey(high.read()) && coverage.admits(high.chunk())) {
      coverage.add(high.chunk());
      List<Segment> segments = staged.get((int) high.staged().getFirst().offset());
      chunkSizes.add(segments.stream().mapToLong(segment -> segment.rows().length()).sum());
      RowHasher hasher = capture.hasher();
      Predicate<Slice> within = axis.within(high.chunk().range());
      for (Segment segment : segments) {
        segment.forEach((image, count) -> {
          assertThat(within.test(image) && high.chunk().hasHash(hasher.hash(image))).isTrue();
          output.merge(image, PairedCount.net(count), Long::sum);
          output.remove(image, 0L);
        });
      }
    }
    if (high.closes()) {
      windows.remove(high.read());
    }
  }

  @Override
  public List<Staged> stage(Placement placement, List<List<Segment>> lanes) {
    staged.add(lanes.getFirst());
    return List.of(new Staged(staged.size() - 1, 0));
  }

  @Override
  public long read(Lane lane, long firstSeq, long lastSeq, long lastPos, Consumer<OutputRow> sink) {
    onReadBack.run();
    long seq = firstSeq;
    for (; seq > earlierLost && seq <= Math.min(lastSeq, earlier.size()); seq++) {
      recordsReadBack++;
      sink.accept(new OutputRow(seq, 0, Op.READ, 1, null, earlier.get((int) seq - 1), 0, 0, null));
    }
    return seq - 1;
  }

  /** Any lane after the first has parked records. */
  @Override
  public List<LaneProgress> lanes(Placement placement) {
    return IntStream.range(0, placement.lanes())
        .mapToObj(lane ->
            lane == 0
                ? repairing(placement, lane)
                : repairing(placement, lane).parkedSince(null, 0, 1, "refused"))
        .toList();
  }

  private LaneProgress repairing(Placement placement, int lane) {
    Digest digest =
        earlier.stream().reduce(Digest.EMPTY, (sum, row) -> sum.plus(row, 1), Digest::plus);
    LaneProgress.Frozen frozen = new LaneProgress.Frozen(earlier.size(), digest, earlySeq > 0);
    return Fixtures.because(
        Fixtures.lane(
            placement,
            lane,
            TableState.REPAIRING,
            1,
            1,
            capture.settings(),
            GENERATION,
            earlier.size(),
            earlySeq,
            1,
            digest,
            frozen,
            0,
            0,
            0,
            false,
            false,
            null,
            false,
            null,
            null,
            "",
            0,
            0,
            0,
            0),
        cause);
  }

  @Override
  public Optional<ShardProgress> shard(int shard) {
    return Optional.empty();
  }

  @Override
  public long pos(int shard) {
    return pos;
  }

  @Override
  public Capture capture() {
    return capture;
  }

  @Override
  public int epoch() {
    return 0;
  }

  @Override
  public long generation() {
    return GENERATION;
  }

  @Override
  public boolean readable() {
    return !paused;
  }

  @Override
  public boolean repair() {
    return repair;
  }

  @Override
  public boolean retracting() {
    return false;
  }

  @Override
  public long estimatedBytes() {
    return estimatedBytes;
  }

  @Override
  public long estimatedRows() {
    return 0;
  }

  @Override
  public long copiedRows() {
    return output.size();
  }

  @Override
  public long copiedBytes() {
    return chunkSizes.stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public Optional<List<List<String>>> regions() {
    return Optional.ofNullable(regions);
  }

  @Override
  public List<Chunk> uncovered() {
    return coverage.uncovered(regionPoints);
  }

  @Override
  public Map<Long, Range> windows() {
    return windows;
  }

  @Override
  public Optional<StoredScan> storedScan() {
    return stored.values().stream().findFirst();
  }

  @Override
  public List<Mark.Scanned> scans() {
    return scans;
  }

  @Override
  public void readSchemas(Placement table, int lane, Consumer<Slice> visitor) {}
}
