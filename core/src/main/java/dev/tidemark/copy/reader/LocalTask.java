package dev.tidemark.copy.reader;

import dev.tidemark.copy.task.ScanState;
import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** A task on this node: what its reader and the queue both see of it. */
final class LocalTask {
  private final int shard;
  private final TaskStatus queued;
  private Task task;
  private TaskStatus.Phase phase = TaskStatus.Phase.QUEUED;
  private long read;
  private Chunk chunk;
  private long beats;
  private long pos;
  private long rows;
  private long bytes;
  private @Nullable ScanState scan;

  private boolean aside;
  private boolean cancelled;
  private boolean aborted;
  private Runnable abort = () -> {};

  LocalTask(int shard, Task task) {
    this.shard = shard;
    this.task = task;
    queued = TaskStatus.queued(task);
    read = queued.read();
    chunk = queued.chunk();
  }

  int shard() {
    return shard;
  }

  synchronized Task task() {
    return task;
  }

  synchronized TaskStatus status() {

    return new TaskStatus(
        queued.id(),
        queued.table(),
        queued.generation(),
        queued.kind(),
        phase,
        read,
        chunk,
        queued.piece(),
        beats,
        pos,
        rows,
        bytes,
        scan);
  }

  /** How much would be lost if it were ended; above zero. */
  synchronized long stake() {
    return task.work() instanceof Work.Scan work && work.anchor() ? Long.MAX_VALUE : 1 + bytes;
  }

  synchronized void amend(Work.Scan work) {
    task = task.withWork(work);
  }

  /** {@code abort} must end whatever call the task is blocked in. */
  synchronized void start(Runnable abort) {
    this.abort = abort;
    phase = TaskStatus.Phase.RUNNING;
  }

  synchronized void queueAgain(Task.Urgency urgency) {
    task = task.withUrgency(urgency);
    phase = TaskStatus.Phase.QUEUED;
    read = 0;
    rows = 0;
    bytes = 0;
  }

  synchronized void end(TaskStatus.Phase outcome) {
    abort = () -> {};
    phase = outcome;
  }

  synchronized void cancel() {
    cancelled = true;
    if (!aside) {
      aborted = true;
      abort.run();
    }
  }

  /** While it is aside, the connection is another task's, and cancelling leaves that alone. */
  synchronized void setAside(boolean now) {
    aside = now;
  }

  /** Whether cancelling has closed its connection. */
  synchronized boolean aborted() {
    return aborted;
  }

  synchronized boolean cancelled() {
    return cancelled;
  }

  synchronized void checkCancelled() {
    if (cancelled) {
      throw new CancellationException();
    }
  }

  synchronized void opened(long window) {
    read = window;
  }

  synchronized void narrow(Range range) {
    chunk = Chunk.of(range);
  }

  synchronized void scanning(ScanState state) {
    scan = state;
    read = state.opened().read();
  }

  synchronized void marked(long markPos) {
    pos = markPos;
  }

  synchronized void count(long moreRows, long moreBytes) {
    rows += moreRows;
    bytes += moreBytes;
  }

  synchronized void beat() {
    beats++;
  }
}
