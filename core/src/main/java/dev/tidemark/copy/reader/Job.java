package dev.tidemark.copy.reader;

import dev.tidemark.copy.task.Work;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Capture;
import dev.tidemark.source.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A task under way. */
interface Job extends AutoCloseable {
  /** Returns {@code IDLE} once the task is done. */
  TaskRunner.Step step(long nowMillis);

  /** Whether it has a read of about one chunk before it, for which another job's mark can wait. */
  default boolean isReadingBriefly() {
    return false;
  }

  /** Whether it is at work on another thread, and leaves the session to the next job meanwhile. */
  default boolean isAside() {
    return false;
  }

  /** The one that it has open between two steps, when nothing else may use the session. */
  default @Nullable Snapshot snapshot() {
    return null;
  }

  @Override
  default void close() {}

  /** A mark has 16 MiB, and JSON can take six bytes for a character. */
  int MAX_BOUNDS_CHARS = 1 << 20;

  static Job of(JobContext context) {
    return switch (context.localTask().task().work()) {
      case Work.Read read -> {
        List<LocalTask> others =
            context.taskQueue().takeBeside(context.localTask(), context.limits().chunkBytes());
        yield others.isEmpty() ? new ReadJob(context, read) : new BatchJob(context, others);
      }
      case Work.Scan _ -> new ScanJob(context);
      case Work.Piece piece ->
          piece.scan().layout().isOfOutput(piece.number())
              ? new OutputPieceJob(context, piece)
              : new SourcePieceJob(context, piece);
      case Work.Announce(_, Mark mark) -> _ -> context.finish(mark);
      case Work.Fold fold -> new FoldJob(context, fold);
      case Work.Survey(int parts) -> _ -> survey(context, parts);
      case Work.GiveUp(long read) ->
          _ -> context.finish(new Mark.GiveUp(context.placement(), read));
    };
  }

  private static TaskRunner.Step survey(JobContext context, int parts) {
    List<List<String>> bounds;
    try (Snapshot snapshot = context.session().snapshot(context.capture().shape())) {
      bounds =
          context.capture().byPage()
              ? PageRanges.regions(snapshot, parts)
              : alongIndex(snapshot, context.capture(), parts);
    }
    return context.finish(new Mark.Regions(context.placement(), context.generation(), bounds));
  }

  /**
   * A sample loses a bound for each part that lies inside a tie. Where ties hold a quarter of the
   * table, the index cannot spread the work, and no regions at all tell the planner to scan. So
   * they do if the bounds are too long to keep in a mark and in every checkpoint, or if the index
   * does not follow the order in which the rows are stored. A keyless table bears that last cost,
   * as its scan would hold one snapshot throughout.
   */
  private static List<List<String>> alongIndex(Snapshot snapshot, Capture capture, int parts) {
    List<Integer> columns = capture.chunkColumns();
    List<List<String>> bounds = snapshot.sample(columns, parts);
    boolean scan =
        4 * bounds.size() < 3 * parts
            || bounds.stream().flatMap(List::stream).mapToLong(String::length).sum()
                > MAX_BOUNDS_CHARS
            || (!capture.shape().key().isEmpty()
                && snapshot.isScattered(columns, bounds.get(bounds.size() / 2)));
    return scan ? List.of() : bounds;
  }
}
