package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.merge.window.KeyReconciler;
import dev.tidemark.merge.window.Reconciler;
import dev.tidemark.merge.window.UnorderedReconciler;
import dev.tidemark.merge.window.Windows;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.CopyMap;
import dev.tidemark.model.chunk.Coverage;
import dev.tidemark.model.chunk.Page;
import dev.tidemark.model.chunk.Point;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.chunk.ValueAxis;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.row.PairedCount;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One lane's copy or repair in one generation: what is covered, and which chunks count. */
final class LaneCopy implements CopyView, AutoCloseable {

  /** What a read is to stage. */
  enum Mode {
    /** The rows read. */
    FRESH,
    /** The rows read, less those emitted. */
    REPAIR,
    /** Minus the rows emitted, to empty a table whose format has no truncate. */
    RETRACT
  }

  /** What a generation starts with. Only the estimates can change, and only after a truncate. */
  record Terms(
      long generation,
      Mode mode,
      LaneProgress.Frozen frozen,
      long estimatedBytes,
      long estimatedRows) {}

  /**
   * @param truncatedBy the transaction whose truncate or alteration began the generation, or zero
   * @param byPage only a copy or repair that a start mark began can be, as the relay looks pages up
   *     from there
   * @param file the one that its pages are of, if it goes by page and has met any; or zero
   */
  record Saved(
      Terms terms,
      long barrier,
      boolean pastBarrier,
      @Nullable List<List<String>> regions,
      List<Chunk> covered,
      long copiedRows,
      long copiedBytes,
      Windows.Saved windows,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long truncatedBy,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean byPage,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long file,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<PartlyEmittedRows.Saved> partlyEmitted) {

    static Saved start(Terms terms, Capture capture) {
      // A repair that can go by key needs no pages.
      boolean byPage =
          capture.byPage()
              && (terms.mode() == Mode.FRESH
                  || (terms.mode() == Mode.REPAIR && capture.shape().key().isEmpty()));
      boolean readsNothing = terms.mode() == Mode.RETRACT;
      long barrier = readsNothing ? 0 : Barrier.UNKNOWN;
      return new Saved(
          terms,
          barrier,
          readsNothing,
          null,
          List.of(),
          0,
          0,
          Windows.Saved.NONE,
          0,
          byPage,
          0,
          List.of());
    }

    /**
     * A read that sees the truncate has no row of an earlier commit. So the barrier stays that of
     * the copy that has {@code ended}, and a table that was live needs none.
     */
    static Saved afterTruncate(Terms terms, @Nullable Saved ended, long txid) {
      long barrier = ended == null ? 0 : ended.barrier();
      boolean past = ended == null || ended.pastBarrier();
      return new Saved(
          terms,
          barrier,
          past,
          null,
          List.of(),
          0,
          0,
          Windows.Saved.NONE,
          txid,
          false,
          0,
          List.of());
    }

    /**
     * The DDL has waited for all of the table's writers. So a read that sees it has every earlier
     * change, and the windows can go. What is covered stays so.
     */
    Saved afterAlteration(long generation, long txid) {
      Terms next =
          new Terms(
              generation,
              terms.mode(),
              terms.frozen(),
              terms.estimatedBytes(),
              terms.estimatedRows());
      return new Saved(
          next,
          barrier,
          pastBarrier,
          regions,
          covered,
          copiedRows,
          copiedBytes,
          Windows.Saved.NONE,
          txid,
          byPage,
          file,
          partlyEmitted);
    }
  }

  final Windows windows;
  final RowHasher hasher;
  final PartlyEmittedRows partlyEmitted;

  private final LaneState lane;
  private final ShardContext shard;
  private final Terms terms;
  private LaneProgress.Frozen frozen;
  private final Capture capture;
  private final ValueAxis axis;
  private final Coverage coverage;
  private final Map<Point, List<String>> regionPoints = new TreeMap<>();
  private final long truncatedBy;
  private final Mode mode;
  private long file;
  private long barrier;
  private boolean pastBarrier;
  private int scanPercent;
  private long estimatedBytes;
  private long estimatedRows;
  private long copiedRows;
  private long copiedBytes;
  private @Nullable List<List<String>> regions;
  private @Nullable List<Chunk> uncovered;

  LaneCopy(LaneState lane, Capture capture, Saved saved) {
    this(lane, capture, saved, lane.shard.openWindows(saved.windows()));
  }

  private LaneCopy(LaneState lane, Capture capture, Saved saved, Windows windows) {
    this.lane = lane;
    shard = lane.shard;
    hasher = capture.hasher();
    this.capture = saved.byPage() ? capture : capture.notByPage();
    file = saved.file();
    partlyEmitted = new PartlyEmittedRows(saved.partlyEmitted());
    this.windows = windows;
    terms = saved.terms();
    mode = terms.mode();
    frozen = terms.frozen();
    estimatedBytes = terms.estimatedBytes();
    estimatedRows = terms.estimatedRows();
    axis = new ValueAxis(this.capture);
    coverage = new Coverage(axis, saved.covered());
    truncatedBy = saved.truncatedBy();
    barrier = saved.barrier();
    pastBarrier = saved.pastBarrier();
    copiedRows = saved.copiedRows();
    copiedBytes = saved.copiedBytes();
    if (saved.regions() != null) {
      cut(saved.regions());
    }
  }

  Saved save() {
    return new Saved(
        new Terms(terms.generation(), mode, frozen, estimatedBytes, estimatedRows),
        barrier,
        pastBarrier,
        regions,
        coverage.covered(),
        copiedRows,
        copiedBytes,
        windows.save(),
        truncatedBy,
        capture.byPage(),
        file,
        partlyEmitted.save());
  }

  /** Takes its place under a shape in which the rows mean the same. */
  LaneCopy reshaped(Capture next) {
    return new LaneCopy(lane, next, save(), windows);
  }

  /**
   * Whether it can go on once its rows are altered to this capture, in which each must be covered
   * as it was. A repair begins again.
   */
  boolean survives(Capture next) {
    return mode == Mode.FRESH
        && next.chunkColumns().size() == capture.chunkColumns().size()
        && !next.reorders(capture)
        && (next.hasAxisOf(capture)
            || coverage.covered().stream()
                .allMatch(chunk -> chunk.equals(Chunk.of(chunk.range()))));
  }

  Mode mode() {
    return mode;
  }

  LaneProgress.Frozen frozen() {
    return frozen;
  }

  /** Whether pages of this file can be compared with those that it has met. Zero is no file. */
  boolean acceptFile(long other) {
    file = file == 0 ? other : file;
    return other != 0 && other == file;
  }

  /** As {@link ValueAxis#locate}. That is the form that {@link #covers} and the windows take. */
  Slice locate(Slice image, Page page) {
    return axis.locate(image, page);
  }

  boolean covers(Slice located, long hash) {
    return coverage.contains(located, hash);
  }

  /**
   * Whether the delete of an uncovered row takes back a copy that was emitted in a part. So a first
   * copy never leaves consumers with more copies than the source has.
   */
  boolean deletesAnEmittedCopy(Slice image) {
    return mode == Mode.FRESH && partlyEmitted.delete(image);
  }

  /** After a truncate no start mark tells the table's size, but its changes add up to it. */
  void weigh(long count, Slice image) {
    if (truncatedBy != 0) {
      long rows = count * capture.placement().lanes();
      estimatedRows = Math.max(0, estimatedRows + rows);
      estimatedBytes = Math.max(0, estimatedBytes + rows * image.length());
    }
  }

  boolean isComplete() {
    return coverage.isComplete();
  }

  String map() {
    return CopyMap.draw(axis, List.copyOf(regionPoints.keySet()), uncovered(), windows().values());
  }

  /** Zero unless a scan is reading the source, so that no rows come out yet. */
  int scanPercent() {
    return windows.all().isEmpty() || !scans().isEmpty() ? 0 : scanPercent;
  }

  @Override
  public void showScan(int percent) {
    scanPercent = percent;
  }

  boolean isPastBarrier() {
    return pastBarrier;
  }

  /**
   * Commits from before the generation are in no window, so a chunk counts only if its token saw
   * them all. They have lower ids than a heartbeat that began after the start was logged.
   */
  void heartbeat(Mark.Heartbeat heartbeat) {
    windows.logged(heartbeat.token());
    barrier = Barrier.after(barrier, terms.generation(), heartbeat, shard.transaction.txid());
    pastBarrier |= heartbeat.token().seesAllBelow(barrier);
  }

  /** Another lane's first copy may have this generation, and a repair takes no ranges. */
  void cut(List<List<String>> bounds) {
    if (regions == null && mode == Mode.FRESH) {
      bounds.forEach(bound -> regionPoints.put(axis.at(bound), bound));
      regions = bounds;
      uncovered = null;
    }
  }

  /** Whether an uncovered row has changed in this generation. */
  boolean hasHadChanges() {
    return frozen.changed();
  }

  void noteChange() {
    if (!frozen.changed()) {
      frozen = new LaneProgress.Frozen(frozen.lastSeq(), frozen.digest(), true);
    }
  }

  boolean counts(Mark.High high) {
    return windows.isOpen(high.read())
        && high.token().seesAllBelow(barrier)
        && (truncatedBy == 0 || high.token().sees(truncatedBy))
        && coverage.admits(high.chunk())
        // By page, a delete could not tell whether its copy is among those that were emitted.
        && !(high.partCopies() > 0 && capture.byPage() && mode == Mode.FRESH);
  }

  /** Gives the chunk's rows as they are at the high mark, and covers it unless that is a part. */
  void reconcile(Mark.High high, List<Segment> staged, Consumer<Segment> output) {
    boolean isPart = high.partCopies() > 0;
    Consumer<Segment> sink = isPart ? partlyEmitted.emitting(high, hasher, output) : output;
    Predicate<Slice> inRange = axis.within(high.chunk().range());
    Predicate<Slice> inChunk =
        image -> high.chunk().hasHash(hasher.hash(image)) && inRange.test(image);
    try (RowMultiset unseen = shard.spills.newTally(hasher)) {
      windows.fold(high, located -> inRange.test(located) ? axis.image(located) : null, unseen);
      partlyEmitted.subtract(inChunk, unseen::add);
      if (windows.isByKey(high.read())) {
        new KeyReconciler(capture, unseen.sorted(), high.repair(), sink).run(staged);
      } else if (UnorderedReconciler.appliesTo(staged)) {
        new UnorderedReconciler(hasher, unseen, sink).run(staged);
      } else {
        new Reconciler(hasher, unseen.sorted(), high.repair(), sink).run(staged);
      }
    }
    if (isPart) {
      return;
    }

    partlyEmitted.forget(inChunk);
    boolean paired = high.repair() && windows.isByKey(high.read());
    for (Segment segment : staged) {
      copiedRows += paired ? PairedCount.read(segment.digest().rows()) : segment.copies();
      copiedBytes += segment.rows().length();
    }
    coverage.add(high.chunk());
    uncovered = null;
  }

  @Override
  public Capture capture() {
    return capture;
  }

  @Override
  public int lane() {
    return lane.index;
  }

  @Override
  public long generation() {
    return terms.generation();
  }

  @Override
  public int epoch() {
    return shard.epoch;
  }

  @Override
  public boolean readable() {
    return pastBarrier && !lane.isPaused();
  }

  @Override
  public boolean repair() {
    return mode == Mode.REPAIR || mode == Mode.RETRACT;
  }

  @Override
  public boolean retracting() {
    return mode == Mode.RETRACT;
  }

  @Override
  public Optional<Repair.Abandoned> abandoned() {
    return retracting() && lane.output.count() instanceof Count.GivenUp given
        ? Optional.of(given.records())
        : Optional.empty();
  }

  @Override
  public long estimatedBytes() {
    return estimatedBytes;
  }

  @Override
  public long estimatedRows() {
    return estimatedRows;
  }

  @Override
  public long copiedRows() {
    return copiedRows;
  }

  @Override
  public long copiedBytes() {
    return copiedBytes;
  }

  @Override
  public Optional<List<List<String>>> regions() {
    return Optional.ofNullable(regions);
  }

  @Override
  public List<Chunk> uncovered() {
    if (uncovered == null) {
      uncovered = coverage.uncovered(regionPoints);
    }
    return uncovered;
  }

  @Override
  public Map<Long, Range> windows() {
    Map<Long, Range> ranges = new LinkedHashMap<>();
    windows.all().forEach(window -> ranges.put(window.read(), window.range()));
    return ranges;
  }

  @Override
  public List<Mark.Scanned> scans() {
    return windows.all().stream().map(Windows.Window::scan).filter(Objects::nonNull).toList();
  }

  @Override
  public Optional<StoredScan> storedScan() {
    return windows.all().stream()
        .filter(window -> window.scan() == null)
        .map(Windows.Window::stored)
        .filter(Objects::nonNull)
        .findFirst();
  }

  @Override
  public void close() {
    windows.close();
  }
}
