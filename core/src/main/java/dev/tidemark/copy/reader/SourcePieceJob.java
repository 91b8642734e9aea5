package dev.tidemark.copy.reader;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.source.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds a piece of a table to a scan that shares no snapshot. It takes a new snapshot for each few
 * chunks, or more often if those are slow to read, and waits for the caps on reading only between
 * two.
 *
 * <p>A row that nothing changes stays in its place, and is read once. The merger takes any other
 * from the log, by its key or by its page. That includes all that lie beyond the scan's extent.
 */
final class SourcePieceJob implements Job {
  private static final int MOST_CHUNKS = 8;

  /** These bound a read whatever the estimates say. On PostgreSQL, 4 and 64 MiB. */
  private static final long MOST_FIRST_PAGES = 512;

  private static final long MOST_PAGES = 8192;

  /**
   * Each fold of a scan by page goes through its tokens, so it has about this many reads at most.
   */
  private static final long MOST_READS_BY_PAGE = 8192;

  private enum Stage {
    BEGIN,
    TAKE_SNAPSHOT,
    READ,
    CLOSE_SNAPSHOT
  }

  private final JobContext context;
  private final Work.Piece work;
  private final RowMultiset multiset;
  private final long end;
  private final long leastPages;
  private final HeldSnapshot snapshot = new HeldSnapshot();
  private final List<StoredScan.PagesRead> reads = new ArrayList<>();
  private Stage stage = Stage.BEGIN;
  private long from;
  private long pages;
  private long readMillis;
  private long readBytes;
  private Digest digest = Digest.EMPTY;

  SourcePieceJob(JobContext context, Work.Piece work) {
    this.context = context;
    this.work = work;
    multiset = context.limits().newTally(context.capture());
    long extent = work.scan().extent();
    int pieces = work.scan().layout().sourcePieces();
    from = extent * work.number() / pieces;
    end = extent * (work.number() + 1) / pieces;
    long inAChunk = extent * context.limits().chunkBytes() / Math.max(1, context.leftBytes());
    leastPages = work.scan().byPage() ? 1 + extent / MOST_READS_BY_PAGE : 1;
    pages = Math.max(leastPages, Math.min(inAChunk, MOST_FIRST_PAGES));
  }

  @Override
  public TaskRunner.Step step(long nowMillis) {
    return switch (stage) {
      case BEGIN -> {
        // A replica serves no snapshot that is older than the session's last mark.
        context.session().heartbeat();
        yield next(Stage.TAKE_SNAPSHOT);
      }
      case TAKE_SNAPSHOT ->
          from == end
              ? context.finish(work, multiset, digest, reads)
              : context.pace().isPaid() ? takeSnapshot() : TaskRunner.Step.WAITING;
      case READ -> read(snapshot.get(), nowMillis);
      case CLOSE_SNAPSHOT -> {
        snapshot.close();
        resize(nowMillis - readMillis);
        yield next(Stage.TAKE_SNAPSHOT);
      }
    };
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

  private TaskRunner.Step takeSnapshot() {
    if (snapshot.take(context).file() != work.scan().file()) {
      // A rewrite has moved every row. Closing the window makes the planner begin another scan.
      snapshot.close();
      return context.finish(new Mark.GiveUp(context.placement(), work.scan().read()));
    }
    return next(Stage.READ);
  }

  private TaskRunner.Step read(Snapshot open, long nowMillis) {
    readMillis = nowMillis;
    // A short rest is not worth a snapshot of its own.
    long to = end - from < pages * 3 / 2 ? end : from + pages;
    try (RowCollector rowCollector = new RowCollector(context, this::add)) {
      open.readPages(from, to, rowCollector);
      readBytes = rowCollector.bytesRead();
    }
    if (work.scan().byPage()) {
      reads.add(new StoredScan.PagesRead(from, open.token()));
    }
    from = to;
    return next(Stage.CLOSE_SNAPSHOT);
  }

  private void add(Slice image) {
    if (work.scan().compares()) {
      digest = digest.plus(image, 1);
    } else {
      multiset.add(image, 1);
    }
  }

  /** Under a cap, a larger read would only be a larger burst. */
  private void resize(long tookMillis) {
    double mostBytes =
        context.limits().chunkBytes() * (context.pace().isPaid() ? MOST_CHUNKS : 1.0);
    double factor = Math.min(ReadSizes.factor(tookMillis), mostBytes / Math.max(1, readBytes));
    pages = Math.max(leastPages, Math.min(Math.round(pages * factor), MOST_PAGES));
  }

  private TaskRunner.Step next(Stage following) {
    stage = following;
    return TaskRunner.Step.BUSY;
  }
}
