package dev.tidemark.copy.reader;

import dev.tidemark.copy.task.Work;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a job works with. Its session stays the same from first step to last.
 *
 * @param retiring whether the reader is being taken away
 */
record JobContext(
    ReadingPorts ports,
    TaskQueue taskQueue,
    Limits limits,
    Session session,
    LocalTask localTask,
    Pace pace,
    Executor aside,
    BooleanSupplier retiring) {

  Capture capture() {
    return localTask.task().capture();
  }

  /** The lanes that this task's marks and rows are for. */
  Placement placement() {
    return localTask.task().work() instanceof Work.Read read
            && read.repair() != null
            && read.repair().retracting()
            && read.repair().lanes().size() == 1
        ? capture().placement().only(localTask.shard(), read.repair().lanes().getFirst().lane())
        : capture().placement();
  }

  /** About how much of the table was left to copy when the task was issued. */
  long leftBytes() {
    return localTask.task().leftBytes() * placement().lanes();
  }

  /** The limits for the chunks that this task offers. */
  Limits chunkLimits() {
    return limits.dividedAmong(Set.copyOf(placement().shards()).size());
  }

  long generation() {
    return localTask.task().generation();
  }

  long mark(Mark mark) {
    localTask.checkCancelled();
    return session.mark(List.of(mark.encode()));
  }

  /** Keeps a proxy from closing a connection that is not in use. */
  void keepAlive(@Nullable Snapshot open) {
    if (open == null) {
      var _ = session.token();
    } else {
      open.keepAlive();
    }
  }

  /** Writes the task's last mark. */
  TaskRunner.Step finish(Mark mark) {
    localTask.marked(mark(mark));
    return TaskRunner.Step.IDLE;
  }

  /** Stores the piece that this task has read, and says so in its last mark. */
  TaskRunner.Step finish(
      Work.Piece work,
      RowMultiset rows,
      @Nullable Digest digest,
      List<StoredScan.PagesRead> reads) {
    int stretches = work.scan().layout().stretches();
    RunAddress run =
        work.scan().compares()
            ? null
            : new RunWriter(this, work.number(), null).write(rows.sorted(), stretches);
    StoredScan.Piece piece = new StoredScan.Piece(work.number(), run, digest, reads);
    return finish(new Mark.Stored(placement(), work.scan().withOnly(List.of(piece))));
  }

  /** Writes a low mark, and returns the id of the read. */
  long openWindow(Range range) {
    return openWindow(read -> new Mark.Low(placement(), generation(), read, range));
  }

  long openWindow(LongFunction<Mark> opening) {
    long read = newRead();
    mark(opening.apply(read));
    return read;
  }

  /** Draws the id of a window that is about to be opened. */
  long newRead() {
    long read = ports.random().nextLong(1, Long.MAX_VALUE);
    localTask.opened(read);
    return read;
  }

  /** For another task that shares this one's session. */
  JobContext forTask(LocalTask other) {
    return new JobContext(ports, taskQueue, limits, session, other, pace, aside, retiring);
  }

  /** Tells the planner now, as it has more to hand out once it knows. */
  void report() {
    taskQueue.report(localTask.shard());
  }
}
