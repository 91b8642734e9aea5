package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.failure.Retryable;
import dev.tidemark.model.chunk.BlobValueException;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.Source;
import dev.tidemark.source.TableException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one task after another, on at most one connection. For one thread, but for {@link #abort}.
 *
 * <p>While one chunk is sorted and staged aside, the connection reads the next. A token may be
 * logged only on the connection that took it, so whatever ends that ends both tasks.
 *
 * <pre>
 * connection:  low 1, read 1 │ low 2, read 2 │ high 1 │ low 3, read 3 │ high 2
 * aside:                     │ stage 1       │        │ stage 2       │
 * </pre>
 */
public final class TaskRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

  private static final long IDLE_SESSION_MILLIS = 2_000;
  private static final long KEEP_ALIVE_MILLIS = 1_000;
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

  private static final class Errand {
    final LocalTask localTask;
    volatile @Nullable Job job;
    @Nullable JobContext context;

    Errand(LocalTask localTask) {
      this.localTask = localTask;
    }

    boolean isAside() {
      return job != null && job.isAside();
    }
  }

  private final ReadingPorts ports;
  private final TaskQueue taskQueue;
  private final Supplier<Limits> limits;
  private final Pace pace;
  private final Executor aside;

  /** Oldest first. If there are two, the first has its rows already. */
  private final List<Errand> errands = new CopyOnWriteArrayList<>();

  private volatile @Nullable Session session;
  private volatile boolean retiring;
  private long busyMillis;
  private long restMillis;
  private long aliveMillis;

  /**
   * {@code aside} stages chunks, and closes the connections of cancelled tasks, which may block.
   */
  public TaskRunner(
      ReadingPorts ports, TaskQueue taskQueue, Supplier<Limits> limits, Pace pace, Executor aside) {
    this.ports = ports;
    this.taskQueue = taskQueue;
    this.limits = limits;
    this.pace = pace;
    this.aside = aside;
  }

  /** Does a task's next stage, so that a simulator can put other events between any two. */
  public Step step(long nowMillis) {
    boolean isFree = errands.stream().allMatch(Errand::isAside) && errands.size() < 2;
    boolean owes = isFree && !retiring && !pace.isPaid();
    if (isFree && !owes && take(nowMillis)) {
      aliveMillis = nowMillis;
      return Step.BUSY;
    }
    if (errands.isEmpty()) {
      if (nowMillis - busyMillis > IDLE_SESSION_MILLIS) {
        disconnect();
      }
      return owes ? Step.WAITING : Step.IDLE;
    }
    busyMillis = nowMillis;
    Errand errand = errands.getLast();
    try {
      errand = job(errand).isReadingBriefly() ? errand : errands.getFirst();
      if (errand.isAside()) {
        return rejoin(errand, nowMillis);
      }
      errand.localTask.checkCancelled();
      Step step = job(errand).step(nowMillis);
      errand.localTask.beat();
      errand.localTask.setAside(errand.isAside());
      if (step != Step.IDLE) {
        keepAlive(errand, nowMillis);
        return step;
      }
      restMillis = 0;
      end(errand, TaskStatus.Phase.FINISHED);
    } catch (ShapeChangedException e) {
      Task task = errand.localTask.task();
      stop(
          errand,
          new Mark.Stale(
              task.capture().placement(),
              task.generation(),
              task.capture().shape(),
              e.hasOnlyNewLabels()));
    } catch (TableException | BlobValueException e) {
      Task task = errand.localTask.task();
      String reason = String.valueOf(e.getMessage());
      stop(errand, new Mark.Refuse(task.capture().placement(), task.generation(), reason, true));
    } catch (RuntimeException e) {
      fail(errand.localTask, e);
    }
    return Step.BUSY;
  }

  /** Takes no more tasks. A scan leaves after its piece, unless it anchors the snapshot. */
  public void retire() {
    retiring = true;
  }

  /** Ends the tasks in hand, and the connection even if they are aside. */
  public void abort() {
    errands.forEach(errand -> errand.localTask.cancel());
    closeSessionAside();
  }

  /** The server of the latest read. For the runner's own thread. */
  String readsFrom() {
    Session open = session;
    return open == null ? Source.PRIMARY : open.readsFrom();
  }

  /** Whether its task reads from Kafka, and not from the source. */
  boolean isFolding() {
    return errands.stream().anyMatch(errand -> errand.job instanceof FoldJob);
  }

  /** How much would be lost if the tasks in hand were ended; zero if there are none. */
  long stake() {
    return errands.stream().mapToLong(errand -> errand.localTask.stake()).max().orElse(0);
  }

  @Override
  public void close() {
    disconnect();
    errands.forEach(errand -> end(errand, TaskStatus.Phase.FAILED));
  }

  /**
   * Waiting is no progress, so a chunk that cannot be staged is raced. Even if it is cancelled it
   * keeps its place until then, as it still holds its rows.
   */
  private Step rejoin(Errand errand, long nowMillis) {
    Step step = job(errand).step(nowMillis);
    if (step == Step.BUSY && errand.localTask.cancelled()) {
      end(errand, TaskStatus.Phase.FAILED);
    } else if (step == Step.BUSY) {
      errand.localTask.setAside(false);
    }
    return step;
  }

  private boolean take(long nowMillis) {
    return !retiring
        && nowMillis - busyMillis >= restMillis
        && taskQueue.take(this::closeSessionAside).map(Errand::new).map(errands::add).isPresent();
  }

  private void keepAlive(Errand errand, long nowMillis) {
    if (nowMillis - aliveMillis >= KEEP_ALIVE_MILLIS) {
      aliveMillis = nowMillis;
      requireNonNull(errand.context).keepAlive(job(errand).snapshot());
    }
  }

  private Job job(Errand errand) {
    if (errand.job == null) {
      errand.context =
          new JobContext(
              ports,
              taskQueue,
              limits.get(),
              session(),
              errand.localTask,
              pace,
              aside,
              () -> retiring);
      errand.job = Job.of(errand.context);
    }
    return errand.job;
  }

  /** The read may have spent its connection. These marks carry no token, so any will do. */
  private void stop(Errand stopped, Mark mark) {
    try {
      disconnect();
      errands.stream()
          .filter(errand -> !errand.equals(stopped))
          .forEach(errand -> end(errand, TaskStatus.Phase.FAILED));
      stopped.localTask.marked(session().mark(List.of(mark.encode())));
      end(stopped, TaskStatus.Phase.FINISHED);
    } catch (RuntimeException e) {
      fail(stopped.localTask, e);
    }
  }

  /** A cancelled task has its connection closed under it, and may then fail in any way. */
  private void fail(LocalTask current, RuntimeException cause) {
    if (errands.stream().noneMatch(errand -> errand.localTask.cancelled())) {
      if (!Retryable.isRetryable(cause)) {
        throw cause;
      }
      // The failure may lie in this node's disk or connections. Resting leaves the next tasks to
      // other nodes.
      restMillis = Math.clamp(2 * restMillis, 100, MAX_REST_MILLIS);
      TableName table = current.task().capture().name();
      taskQueue.failingReads().failed(table, String.valueOf(cause.getMessage()), busyMillis);
      LOG.warn("A read of {} failed and will be retried: {}", table, cause.toString());
      LOG.debug("Where the read failed", cause);
    }
    close();
  }

  private void end(Errand errand, TaskStatus.Phase outcome) {
    LocalTask current = errand.localTask;
    errands.remove(errand);
    try {
      Optional.ofNullable(errand.job).ifPresent(Job::close);
    } catch (RuntimeException e) {
      disconnect();
    }
    current.end(outcome);
    if (current.aborted()) {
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
    Optional.ofNullable(session).ifPresent(open -> aside.execute(open::close));
  }

  private void disconnect() {
    Session open = session;
    session = null;
    Optional.ofNullable(open).ifPresent(Session::close);
  }
}
