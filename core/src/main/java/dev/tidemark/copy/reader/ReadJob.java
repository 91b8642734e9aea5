package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.source.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one range on one session, from its low mark to its last high mark. */
final class ReadJob implements Job {
  /** What a row costs beyond its image, in a multiset and again in the output. */
  static final long ROW_OVERHEAD_BYTES = 32;

  /** If the next read took much longer than this, the mark that waits for it would be raced. */
  private static final long BRIEF_MILLIS = 500;

  private enum Stage {
    SUBTRACT,
    OPEN_WINDOW,
    TAKE_SNAPSHOT,
    READ,
    CLOSE_SNAPSHOT,
    PACK,
    ASIDE,
    OFFER
  }

  private final JobContext context;
  private final Work.Read work;
  private final @Nullable Repair repair;
  private final RowMultiset multiset;
  private final OutputSubtractor subtractor;
  private final HeldSnapshot snapshot = new HeldSnapshot();
  private Stage stage;
  private Range range;
  private long read;

  private long snapshotMillis;
  private long readMillis;
  private double share;

  private @Nullable Token token;
  private @Nullable CompletableFuture<ChunkStager> packing;
  private @Nullable ChunkStager chunkStager;

  ReadJob(JobContext context, Work.Read work) {
    this.context = context;
    this.work = work;
    repair = work.repair();
    range = work.chunks().getFirst().range();
    if (repair != null && !(work.whole() && range.equals(Range.ALL))) {
      throw new IllegalArgumentException("a repair reads the whole table");
    }
    multiset = context.chunkLimits().newTally(context.capture());
    subtractor =
        new OutputSubtractor(
            context,
            multiset,
            repair == null ? List.of() : repair.lanes(),
            repair != null && repair.retracting(),
            repair == null ? null : repair.abandoned());
    subtractor.keepSessionAlive();
    stage = repair == null || repair.mayMatch() ? Stage.OPEN_WINDOW : Stage.SUBTRACT;
  }

  @Override
  public TaskRunner.Step step(long nowMillis) {
    return switch (stage) {
      case SUBTRACT -> subtract(nowMillis);
      case OPEN_WINDOW -> {
        read = context.openWindow(range);
        yield next(Stage.TAKE_SNAPSHOT);
      }
      case TAKE_SNAPSHOT -> {
        snapshotMillis = nowMillis;
        yield repair != null && repair.retracting() ? readNothing() : takeSnapshot();
      }
      case READ -> read(snapshot.get(), nowMillis);
      case CLOSE_SNAPSHOT -> endRead(nowMillis);
      case PACK -> context.pace().isPaid() ? pack(nowMillis) : TaskRunner.Step.WAITING;
      case ASIDE -> rejoin(requireNonNull(packing));
      case OFFER -> requireNonNull(chunkStager).step(nowMillis);
    };
  }

  @Override
  public boolean isReadingBriefly() {
    return !work.whole() && stage.compareTo(Stage.PACK) < 0;
  }

  @Override
  public boolean isAside() {
    return stage == Stage.ASIDE;
  }

  @Override
  public @Nullable Snapshot snapshot() {
    return snapshot.orNull();
  }

  @Override
  public void close() {
    multiset.close();
    snapshot.close();
  }

  /** Unless the table may match, this comes first, so that no window is open meanwhile. */
  private TaskRunner.Step subtract(long nowMillis) {
    TaskRunner.Step step = subtractor.step(nowMillis);
    if (step != TaskRunner.Step.IDLE) {
      return step;
    }
    Digest found = subtractor.digest();
    return found != null
            && (requireNonNull(repair).abandoned() != null || repair.digest().hasSumOf(found))
        ? next(token == null ? Stage.OPEN_WINDOW : Stage.PACK)
        : context.finish(new Mark.OutputLost(context.placement(), context.generation()));
  }

  private TaskRunner.Step takeSnapshot() {
    Snapshot open = snapshot.take(context);
    boolean byPage = context.capture().byPage();
    if (byPage && !PageRanges.fit(open, range)) {
      snapshot.close();
      return context.finish(new Mark.Rewritten(context.placement(), context.generation()));
    }
    if (!work.whole()) {
      share = context.taskQueue().readSizes().share(context.capture().name());
      long bytes = (long) (share * context.chunkLimits().chunkBytes());
      long rows = Math.max(1, bytes / (work.rowBytes() + ROW_OVERHEAD_BYTES));
      Optional<List<String>> bound =
          byPage
              ? PageRanges.boundAfter(open, range, rows)
              : open.boundAfter(context.capture().chunkColumns(), range, rows);
      if (bound.isPresent()) {
        // The rest of the range can go to another reader while this one is still reading.
        range = new Range(range.from(), bound.get());
        context.localTask().narrow(range);
        context.report();
      }
    }
    return next(Stage.READ);
  }

  private TaskRunner.Step readNothing() {
    token = context.session().token();
    return next(Stage.PACK);
  }

  private TaskRunner.Step read(Snapshot open, long nowMillis) {
    readMillis = nowMillis;
    token = open.token();
    try (RowCollector rowCollector = new RowCollector(context, multiset)) {
      if (context.capture().byPage()) {
        PageRanges.read(open, range, rowCollector);
      } else {
        open.read(context.capture().chunkColumns(), range, rowCollector);
      }
    }
    return next(Stage.CLOSE_SNAPSHOT);
  }

  /** Opening and closing a snapshot may wait for a standby, which says nothing of the rows. */
  private TaskRunner.Step endRead(long nowMillis) {
    snapshot.close();
    if (!work.whole()) {
      context.taskQueue().readSizes().took(context.capture().name(), share, nowMillis - readMillis);
    }
    if (repair != null && repair.mayMatch()) {
      if (!repair.matches(Digest.of(multiset.sorted()))) {
        return next(Stage.SUBTRACT);
      }
      multiset.clear();
    }
    return next(Stage.PACK);
  }

  /** Sorting and staging take as long as the read did, and need no connection. */
  private TaskRunner.Step pack(long nowMillis) {
    if (work.whole()
        || nowMillis - snapshotMillis > BRIEF_MILLIS
        || !context.chunkLimits().hasRoomBeside(multiset)) {
      chunkStager = offer();
      return next(Stage.OFFER);
    }
    packing = CompletableFuture.supplyAsync(() -> LargeRowLock.step(this::offer), context.aside());
    return next(Stage.ASIDE);
  }

  private TaskRunner.Step rejoin(CompletableFuture<ChunkStager> packed) {
    if (!packed.isDone()) {
      return TaskRunner.Step.WAITING;
    }
    chunkStager = packed.join();
    return next(Stage.OFFER);
  }

  private ChunkStager offer() {
    List<Chunk> chunks =
        work.chunks().stream()
            .map(part -> new Chunk(range, part.fromHash(), part.toHash()))
            .toList();
    ChunkStager.Terms terms = new ChunkStager.Terms(read, requireNonNull(token), repair != null);
    return new ChunkStager(context, terms, multiset, chunks);
  }

  private TaskRunner.Step next(Stage following) {
    stage = following;
    return TaskRunner.Step.BUSY;
  }
}
