package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.MemoryLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Has pending batches written in order, on a thread of its own.
 *
 * <p>Each turn takes everything up to the newest waiting commit, and joins each partition's pending
 * batches. So a commit never queues behind others: the slower Kafka is, the more each turn carries.
 */
public final class Sender implements PendingBatches.Outlet, AutoCloseable {
  /**
   * The pending batches that are written together, in order for each partition.
   *
   * @param afterCommit empty unless it ends with a commit
   * @param release takes the bytes of pending batches that are no longer held
   */
  public record Turn(
      Map<TopicPartition, Deque<PendingBatch>> queues,
      List<Runnable> afterCommit,
      LongConsumer release) {
    boolean commits() {
      return !afterCommit.isEmpty();
    }

    /** Adds a pending batch that the sender has not held. */
    void add(PendingBatch pendingBatch) {
      release.accept(-pendingBatch.bytes());
      enqueue(queues, pendingBatch, Long.MAX_VALUE);
    }
  }

  /** Works and is closed on the sender's thread. */
  public interface Worker extends AutoCloseable {
    void work(Turn turn);

    /**
     * Whether a turn that {@link #work} left unfinished can go on. It is asked again whenever bytes
     * are released.
     */
    default boolean canResume() {
      return false;
    }

    default void resume() {}

    /** Whether the turn is about to end. For any thread. */
    default boolean isInLastStep() {
      return false;
    }

    @Override
    void close();
  }

  private sealed interface Job {}

  private record Write(PendingBatch pendingBatch) implements Job {}

  private record Interposed(Runnable action) implements Job {}

  private record Commit(Runnable then) implements Job {}

  private final Worker worker;
  private final MemoryLimits buffers;
  private final Thread thread;
  private final Deque<Job> jobs = new ArrayDeque<>();

  private volatile long turnStartNanos;
  private volatile long lastCommitMillis;
  private long heldBytes;
  private @Nullable Throwable failure;

  public Sender(String name, Worker worker, MemoryLimits buffers) {
    this.worker = worker;
    this.buffers = buffers;
    thread = Thread.ofPlatform().name(name).daemon().start(this::run);
  }

  /** Blocks while this sender holds more than its share of memory. */
  @Override
  public synchronized void awaitRoom() {
    await(() -> buffers.hasRoom(heldBytes));
  }

  /** Blocks until the worker has released all that it has been given. */
  public synchronized void awaitEmpty() {
    await(() -> heldBytes == 0);
  }

  @Override
  public synchronized void write(Collection<PendingBatch> pendingBatches) {
    check();
    for (PendingBatch pendingBatch : pendingBatches) {
      hold(pendingBatch.bytes());
      pendingBatch.shrinkOnceEncoded(this::release);
      jobs.add(new Write(pendingBatch));
    }
    notifyAll();
  }

  /**
   * Writes these pending batches and commits. {@code then} runs on the sender's thread once that is
   * done.
   */
  @Override
  public synchronized void commit(Collection<PendingBatch> pendingBatches, Runnable then) {
    write(pendingBatches);
    jobs.add(new Commit(then));
    notifyAll();
  }

  @Override
  public synchronized void interpose(Runnable action) {
    jobs.add(new Interposed(action));
    notifyAll();
  }

  /** As {@link #interpose}, and blocks until the action has run. */
  public synchronized void interposeAndWait(Runnable action) {
    AtomicBoolean done = new AtomicBoolean();
    interpose(() -> {
      action.run();
      synchronized (this) {
        done.set(true);
        notifyAll();
      }
    });
    await(done::get);
  }

  @Override
  public boolean hasBacklog() {
    return holds(2 * buffers.batchBytes());
  }

  @Override
  public boolean isEndingATurnOf(long millis) {
    return worker.isInLastStep() && System.nanoTime() - turnStartNanos >= millis * 1_000_000;
  }

  /** Whether it holds this much, or as much as it may. */
  public synchronized boolean holds(long bytes) {
    return heldBytes >= bytes || !buffers.hasRoom(heldBytes);
  }

  /** As {@link MemoryLimits#isFilling}. */
  public synchronized boolean isFilling() {
    return buffers.isFilling(heldBytes);
  }

  /** How long the last turn with a commit took. */
  public long lastCommitMillis() {
    return lastCommitMillis;
  }

  /** Throws if a write or a commit has failed. */
  public synchronized void check() {
    Throwable cause = failure;
    if (cause != null) {
      throw PipelineException.of("write to Kafka", cause);
    }
  }

  /** Does not wait. What is not committed yet may or may not be. */
  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    buffers.countSenders(1);
    try {
      while (true) {
        List<Job> taken = take();
        if (taken.isEmpty()) {
          worker.resume();
        } else if (taken.getFirst() instanceof Interposed(Runnable action)) {
          action.run();
        } else {
          work(join(taken));
        }
      }
    } catch (Throwable e) {
      synchronized (this) {
        failure = e;
        jobs.clear();
        hold(-heldBytes);
        notifyAll();
      }
    } finally {
      buffers.countSenders(-1);
      // Only now, as closing makes the worker fail too, which would hide the cause.
      worker.close();
    }
  }

  private void work(Turn turn) {
    turnStartNanos = System.nanoTime();
    worker.work(turn);
    if (turn.commits()) {
      lastCommitMillis = (System.nanoTime() - turnStartNanos) / 1_000_000;
    }
  }

  private synchronized List<Job> take() throws InterruptedException {
    while (jobs.isEmpty() && !worker.canResume()) {
      wait();
    }
    if (jobs.peek() instanceof Interposed) {
      return List.of(jobs.remove());
    }
    List<Job> taken = new ArrayList<>();
    int throughCommit = 0;
    while (!jobs.isEmpty() && !(jobs.peek() instanceof Interposed)) {
      taken.add(jobs.remove());
      throughCommit = taken.getLast() instanceof Commit ? taken.size() : throughCommit;
    }
    while (throughCommit > 0 && taken.size() > throughCommit) {
      jobs.addFirst(taken.removeLast());
    }
    return taken;
  }

  private Turn join(List<Job> taken) {
    Map<TopicPartition, Deque<PendingBatch>> queues = new LinkedHashMap<>();
    List<Runnable> afterCommit = new ArrayList<>();
    for (Job job : taken) {
      switch (job) {
        case Commit(Runnable then) -> afterCommit.add(then);
        case Interposed _ -> throw new IllegalStateException("an action is no part of a turn");
        // A follower's fetch carries only one batch of over a megabyte, so joining stops short.
        case Write(PendingBatch pendingBatch) ->
            enqueue(queues, pendingBatch, buffers.batchBytes() / 2);
      }
    }
    taken.clear();
    return new Turn(queues, afterCommit, this::release);
  }

  static void enqueue(
      Map<TopicPartition, Deque<PendingBatch>> queues, PendingBatch pendingBatch, long batchBytes) {
    Deque<PendingBatch> queue =
        queues.computeIfAbsent(pendingBatch.partition(), _ -> new ArrayDeque<>());
    if (queue.isEmpty() || !queue.getLast().absorb(pendingBatch, batchBytes)) {
      queue.add(pendingBatch);
    }
  }

  private synchronized void await(BooleanSupplier condition) {
    while (failure == null && !condition.getAsBoolean()) {
      try {
        wait();
      } catch (InterruptedException e) {
        throw PipelineException.of("write to Kafka", e);
      }
    }
    check();
  }

  private synchronized void release(long bytes) {
    // A failure has released everything, and an encoder may finish after it.
    if (failure == null) {
      hold(-bytes);
      notifyAll();
    }
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    buffers.hold(bytes);
  }
}
