package dev.tidemark.kafka.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.PipelineException;
import dev.tidemark.kafka.batch.EncodedBatch;
import dev.tidemark.kafka.connection.Appends;
import dev.tidemark.kafka.connection.Buffers;
import dev.tidemark.kafka.connection.Link;
import dev.tidemark.kafka.connection.Links;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Writes drafts in order on a thread of its own, with or without transactions.
 *
 * <p>Each turn takes everything up to the newest waiting commit and ends it as one transaction. So
 * a commit never queues behind others: the slower Kafka is, the more each transaction carries. A
 * partition has one batch in flight, so a retry cannot reorder anything, but for long runs: see
 * {@link Overlap}.
 */
public final class Sender implements Drafts.Outlet, AutoCloseable {
  private static final long HEAD_START_NANOS = Duration.ofMillis(100).toNanos();

  private sealed interface Job {}

  private record Write(Draft draft) implements Job {}

  private record Commit(Runnable then) implements Job {}

  private final Link link;
  private final @Nullable Transactions transactions;
  private final Runnable recreateTopics;
  private final @Nullable Overlap overlap;
  private final Buffers buffers;
  private final Thread thread;
  private final Deque<Job> jobs = new ArrayDeque<>();

  private int waitingCommits;
  private long heldBytes;
  private volatile @Nullable Throwable failure;

  /** Takes over the link. */
  public Sender(
      String name,
      Link link,
      Links spareLinks,
      @Nullable Transactions transactions,
      Runnable recreateTopics,
      Buffers buffers) {
    this.link = link;
    this.transactions = transactions;
    this.recreateTopics = recreateTopics;
    this.buffers = buffers;
    overlap =
        transactions == null ? null : new Overlap(spareLinks, transactions::id, recreateTopics);
    thread = Thread.ofPlatform().name(name).daemon().start(this::run);
  }

  /** Blocks while this sender holds more than its share of memory. */
  @Override
  public synchronized void awaitRoom() {
    while (failure == null && !buffers.hasRoom(heldBytes)) {
      try {
        wait();
      } catch (InterruptedException e) {
        throw PipelineException.of("write to Kafka", e);
      }
    }
    check();
  }

  @Override
  public synchronized void write(Draft draft) {
    check();
    hold(draft.bytes());
    jobs.add(new Write(draft));
    notifyAll();
  }

  /**
   * Writes these drafts and commits. {@code then} runs on the sender's thread once that is done.
   */
  @Override
  public synchronized void commit(Collection<Draft> drafts, Runnable then) {
    drafts.forEach(this::write);
    check();
    jobs.add(new Commit(then));
    waitingCommits++;
    notifyAll();
  }

  @Override
  public synchronized boolean hasBacklog() {
    return heldBytes >= 2 * buffers.batchBytes();
  }

  /** Throws if a write or a commit has failed. */
  public void check() {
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
    try (link;
        overlap) {
      while (true) {
        turn(take());
      }
    } catch (Throwable e) {
      synchronized (this) {
        failure = e;
        jobs.clear();
        hold(-heldBytes);
        notifyAll();
      }
    }
  }

  private synchronized List<Job> take() throws InterruptedException {
    while (jobs.isEmpty()) {
      wait();
    }
    List<Job> taken = new ArrayList<>();
    boolean commits = waitingCommits > 0;
    while (commits ? waitingCommits > 0 : !jobs.isEmpty()) {
      Job job = jobs.remove();
      taken.add(job);
      waitingCommits -= job instanceof Commit ? 1 : 0;
    }
    return taken;
  }

  private void turn(List<Job> taken) {
    Map<TopicPartition, Deque<Draft>> queues = new LinkedHashMap<>();
    List<Runnable> afterCommit = new ArrayList<>();
    for (Job job : taken) {
      switch (job) {
        case Commit(Runnable then) -> afterCommit.add(then);
        case Write(Draft draft) -> {
          Deque<Draft> queue = queues.computeIfAbsent(draft.partition(), _ -> new ArrayDeque<>());
          if (queue.isEmpty() || !queue.getLast().absorb(draft, buffers.batchBytes())) {
            queue.add(draft);
          }
        }
      }
    }
    taken.clear();
    queues.values().forEach(queue -> queue.forEach(Draft::encodeAhead));
    if (transactions != null) {
      transactions.join(queues.keySet(), recreateTopics);
    }
    while (!queues.isEmpty()) {
      long startNanos = System.nanoTime();
      sendHeads(queues);
      if (queues.size() == 1) {
        overlapRest(queues, Math.min((System.nanoTime() - startNanos) / 3, HEAD_START_NANOS));
      }
    }
    if (!afterCommit.isEmpty()) {
      if (transactions != null) {
        transactions.commit();
      }
      afterCommit.forEach(Runnable::run);
      // Before the next turn is taken, so that it carries what arrives meanwhile.
      if (transactions != null) {
        transactions.awaitCompletion();
      }
    }
  }

  private void sendHeads(Map<TopicPartition, Deque<Draft>> queues) {
    List<Draft> heads = queues.values().stream().map(Deque::remove).toList();
    queues.values().removeIf(Deque::isEmpty);
    Map<TopicPartition, MemoryRecords> batches = new LinkedHashMap<>();
    for (Draft draft : heads) {
      EncodedBatch batch = draft.batch();
      batches.put(
          draft.partition(),
          transactions == null ? batch.seal() : transactions.number(draft.partition(), batch));
    }
    String id = transactions == null ? null : transactions.id();
    Map<TopicPartition, Long> offsets = new Appends(link, id, recreateTopics).append(batches);
    heads.forEach(draft -> draft.stored(requireNonNull(offsets.get(draft.partition()))));
    release(heads.stream().mapToLong(Draft::bytes).sum());
  }

  /** Call only when the one partition that is left has stored a batch of this transaction. */
  private void overlapRest(Map<TopicPartition, Deque<Draft>> queues, long headStartNanos) {
    TopicPartition partition = queues.keySet().iterator().next();
    Deque<Draft> queue = requireNonNull(queues.get(partition));
    if (overlap != null && queue.size() > 1) {
      queues.clear();
      // Each draft leaves the queue as it is sent, so that its memory is freed in step.
      var batches = Stream.generate(queue::remove).limit(queue.size()).map(this::numbered);
      overlap.send(partition, batches.iterator(), headStartNanos);
    }
  }

  private Overlap.Batch numbered(Draft draft) {
    return new Overlap.Batch(
        requireNonNull(transactions).number(draft.partition(), draft.batch()),
        offset -> {
          draft.stored(offset);
          release(draft.bytes());
        });
  }

  private synchronized void release(long bytes) {
    hold(-bytes);
    notifyAll();
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    buffers.hold(bytes);
  }
}
