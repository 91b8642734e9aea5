package dev.tidemark.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.mark.Mark;
import dev.tidemark.source.Session;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.TableException;
import dev.tidemark.task.Task;
import dev.tidemark.task.TaskStatus;
import dev.tidemark.task.Work;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one task after another, on at most one connection. For one thread, but for {@link #abort}.
 */
public final class Slot implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Slot.class);

  private static final long IDLE_SESSION_MILLIS = 2_000;
  private static final long MAX_REST_MILLIS = 5_000;

  /** What a step came to. */
  public enum Step {
    /** Step again at once. */
    BUSY,
    /** The task waits for others. */
    WAITING,
    /** There is no task in hand. */
    IDLE
  }

  private final ReadingPorts ports;
  private final TaskQueue taskQueue;
  private final Supplier<Limits> limits;
  private final LongConsumer pace;
  private final Executor closer;
  private volatile @Nullable Session session;
  private volatile @Nullable LocalTask localTask;
  private volatile boolean retiring;
  private @Nullable Job job;
  private long busyMillis;
  private long restMillis;

  /**
   * {@code pace} is told of the bytes read, and may block. {@code closer} closes the connections of
   * cancelled tasks, which may block too.
   */
  public Slot(
      ReadingPorts ports,
      TaskQueue taskQueue,
      Supplier<Limits> limits,
      LongConsumer pace,
      Executor closer) {
    this.ports = ports;
    this.taskQueue = taskQueue;
    this.limits = limits;
    this.pace = pace;
    this.closer = closer;
  }

  /** Does a task's next stage, so that a simulator can put other events between any two. */
  public Step step(long nowMillis) {
    LocalTask current = localTask;
    if (current == null) {
      return take(nowMillis);
    }
    busyMillis = nowMillis;
    try {
      if (job == null) {
        job =
            Job.of(
                new JobContext(
                    ports, taskQueue, limits.get(), session(), current, pace, () -> retiring));
      }
      current.checkCancelled();
      Step step = job.step(nowMillis);
      current.beat();
      if (step != Step.IDLE) {
        return step;
      }
      restMillis = 0;
      end(current, TaskStatus.Phase.FINISHED);
    } catch (ShapeChangedException e) {
      Task task = current.task();
      stop(new Mark.Stale(task.capture().placement(), task.generation(), task.capture().shape()));
    } catch (TableException e) {
      Task task = current.task();
      String reason = String.valueOf(e.getMessage());
      stop(new Mark.Refuse(task.capture().placement(), task.generation(), reason, true));
    } catch (RuntimeException e) {
      fail(current, e);
    }
    return Step.BUSY;
  }

  /** Takes no more tasks. A scan leaves after its piece, unless it anchors the snapshot. */
  public void retire() {
    retiring = true;
  }

  /** Ends the task in hand. */
  public void abort() {
    Optional.ofNullable(localTask).ifPresent(LocalTask::cancel);
  }

  /** How much would be lost if the task in hand were ended; zero if there is none. */
  long stake() {
    LocalTask current = localTask;
    if (current == null) {
      return 0;
    }
    boolean anchor = current.task().work() instanceof Work.Scan scan && scan.anchor();
    return anchor ? Long.MAX_VALUE : 1 + current.status().bytes();
  }

  @Override
  public void close() {
    disconnect();
    Optional.ofNullable(localTask).ifPresent(current -> end(current, TaskStatus.Phase.FAILED));
  }

  private Step take(long nowMillis) {
    if (!retiring && nowMillis - busyMillis >= restMillis) {
      localTask = taskQueue.take(this::closeSessionAside).orElse(null);
    }
    if (localTask == null && nowMillis - busyMillis > IDLE_SESSION_MILLIS) {
      disconnect();
    }
    return localTask == null ? Step.IDLE : Step.BUSY;
  }

  /** The read may have spent its connection. These marks carry no token, so any will do. */
  private void stop(Mark mark) {
    LocalTask current = requireNonNull(localTask);
    try {
      disconnect();
      current.marked(session().mark(List.of(mark.encode())));
      end(current, TaskStatus.Phase.FINISHED);
    } catch (RuntimeException e) {
      fail(current, e);
    }
  }

  private void fail(LocalTask current, RuntimeException cause) {
    if (!current.cancelled()) {
      // Resting leaves the tasks to nodes whose disk and connections work.
      restMillis = Math.clamp(2 * restMillis, 100, MAX_REST_MILLIS);
      LOG.warn(
          "A read of {} failed and will be retried: {}",
          current.task().capture().name(),
          cause.toString());
      LOG.debug("Where the read failed", cause);
    }
    disconnect();
    end(current, TaskStatus.Phase.FAILED);
  }

  private void end(LocalTask current, TaskStatus.Phase outcome) {
    Job ended = job;
    job = null;
    localTask = null;
    try {
      Optional.ofNullable(ended).ifPresent(Job::close);
    } catch (RuntimeException e) {
      disconnect();
    }
    current.end(outcome);
    if (current.cancelled()) {
      disconnect();
    }
    taskQueue.report(current.shard());
  }

  private Session session() {
    Session open = session;
    if (open == null) {
      open = ports.source().connect(ports.mailbox().self());
      session = open;
    }
    return open;
  }

  private void closeSessionAside() {
    Optional.ofNullable(session).ifPresent(open -> closer.execute(open::close));
  }

  private void disconnect() {
    Session open = session;
    session = null;
    Optional.ofNullable(open).ifPresent(Session::close);
  }
}
