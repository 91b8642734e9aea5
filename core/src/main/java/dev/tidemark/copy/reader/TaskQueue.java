package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.cluster.Mailbox;
import dev.tidemark.copy.task.Message;
import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.Task.Urgency;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.Work;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * A node's tasks: it queues them, hands them to readers and reports on them to each shard's present
 * owner. Safe to share between threads.
 */
public final class TaskQueue {
  private static final long REPORT_MILLIS = 200;

  /** A scan holds its snapshot until it is told to stop, so it must not outlive all planners. */
  private static final long LEASE_MILLIS = 60_000;

  /** Large tables get every other turn, so neither they nor the small ones wait for the others. */
  private static final List<Urgency> TURNS =
      List.of(Urgency.BULK, Urgency.BATCH, Urgency.BULK, Urgency.EARLY);

  private final Mailbox mailbox;
  private final Map<Integer, ShardTasks> shards = new TreeMap<>();
  private final Map<Urgency, Set<LocalTask>> queues = new TreeMap<>();
  private final LongAdder rowsRead = new LongAdder();
  private final LongAdder bytesRead = new LongAdder();
  private final FailingReads failingReads = new FailingReads();
  private final ReadSizes readSizes = new ReadSizes();
  private int turn;
  private long sequence;
  private long reportedMillis;

  private static final class ShardTasks {
    final Map<Long, LocalTask> byId = new LinkedHashMap<>();
    long heardMillis;
  }

  public TaskQueue(Mailbox mailbox) {
    this.mailbox = mailbox;
    for (Urgency urgency : Urgency.values()) {
      queues.put(urgency, new LinkedHashSet<>());
    }
  }

  public synchronized void accept(int shard, Message message, long nowMillis) {
    ShardTasks tasks = shards.computeIfAbsent(shard, _ -> new ShardTasks());
    tasks.heardMillis = nowMillis;
    switch (message) {
      case Message.Order(Task task) -> {
        LocalTask localTask = new LocalTask(shard, task);
        if (tasks.byId.putIfAbsent(task.id(), localTask) == null) {
          queueOf(localTask).add(localTask);
        }
      }
      case Message.Amend(long id, Work.Scan work) ->
          Optional.ofNullable(tasks.byId.get(id)).ifPresent(localTask -> localTask.amend(work));
      case Message.Release(List<Long> ids) -> ids.forEach(id -> release(tasks, id));
      case Message.Report _ -> throw new IllegalArgumentException("a report is for a planner");
    }
  }

  /** Call it several times a second. */
  public synchronized void tick(long nowMillis) {
    if (nowMillis - reportedMillis < REPORT_MILLIS) {
      return;
    }
    reportedMillis = nowMillis;
    shards.forEach((shard, tasks) -> {
      if (nowMillis - tasks.heardMillis > LEASE_MILLIS) {
        List.copyOf(tasks.byId.keySet()).forEach(id -> release(tasks, id));
      }
      report(shard);
    });
  }

  public long rowsRead() {
    return rowsRead.sum();
  }

  public long bytesRead() {
    return bytesRead.sum();
  }

  ReadSizes readSizes() {
    return readSizes;
  }

  FailingReads failingReads() {
    return failingReads;
  }

  synchronized Optional<LocalTask> take(Runnable abort) {
    Set<LocalTask> waiting = queueOf(Urgency.CHORE);
    for (int tries = 0; waiting.isEmpty() && tries < TURNS.size(); tries++) {
      turn = (turn + 1) % TURNS.size();
      waiting = queueOf(TURNS.get(turn));
    }
    Optional<LocalTask> taken = waiting.stream().max(Comparator.comparingLong(TaskQueue::rank));
    taken.ifPresent(waiting::remove);
    taken.ifPresent(localTask -> localTask.start(abort));
    return taken;
  }

  /** The tasks that can share a batch with this one. Cancelling them leaves its session alone. */
  synchronized List<LocalTask> takeBeside(LocalTask first, long mostBytes) {
    List<LocalTask> others = new ArrayList<>();
    long bytes = first.task().leftBytes();
    Iterator<LocalTask> waiting = queueOf(Urgency.BATCH).iterator();
    while (first.task().urgency() == Urgency.BATCH
        && waiting.hasNext()
        && bytes < mostBytes
        && others.size() + 1 < BatchJob.MAX_TABLES) {
      LocalTask next = waiting.next();
      waiting.remove();
      next.start(() -> {});
      others.add(next);
      bytes += next.task().leftBytes();
    }
    return others;
  }

  /** For a task that a batch has not read. If {@code alone}, it is to join no other. */
  synchronized void giveBack(LocalTask localTask, boolean alone) {
    if (!localTask.cancelled()) {
      localTask.queueAgain(alone ? Urgency.EARLY : Urgency.BATCH);
      queueOf(localTask).add(localTask);
    }
  }

  synchronized void end(List<LocalTask> tasks, TaskStatus.Phase outcome) {
    tasks.forEach(localTask -> localTask.end(outcome));
    tasks.stream().map(LocalTask::shard).distinct().forEach(this::report);
  }

  synchronized boolean hasUrgentWork() {
    return queues.entrySet().stream()
        .anyMatch(queue -> queue.getKey() != Urgency.BULK && !queue.getValue().isEmpty());
  }

  synchronized void report(int shard) {
    Collection<LocalTask> byId = requireNonNull(shards.get(shard)).byId.values();
    Optional<String> merger = mailbox.assignment().flatMap(now -> now.mergerOf(shard));
    if (!byId.isEmpty() && merger.isPresent()) {
      Message report =
          new Message.Report(++sequence, byId.stream().map(LocalTask::status).toList());
      mailbox.send(merger.get(), shard, report.encode());
    }
  }

  void count(long rows, long bytes) {
    rowsRead.add(rows);
    bytesRead.add(bytes);
  }

  private void release(ShardTasks tasks, long id) {
    LocalTask localTask = tasks.byId.remove(id);
    if (localTask != null) {
      queueOf(localTask).remove(localTask);
      localTask.cancel();
    }
  }

  private Set<LocalTask> queueOf(LocalTask localTask) {
    return queueOf(localTask.task().urgency());
  }

  private Set<LocalTask> queueOf(Urgency urgency) {
    return requireNonNull(queues.get(urgency));
  }

  /**
   * The table with the most left decides when the copy ends. A scan comes before even that, as it
   * holds a snapshot or a window until it is done. Of equals, the first to come is taken.
   */
  private static long rank(LocalTask localTask) {
    Task task = localTask.task();
    if (task.urgency() != Urgency.BULK) {
      return 0;
    }
    return task.work() instanceof Work.Read ? task.leftBytes() : Long.MAX_VALUE;
  }
}
