package dev.tidemark.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.task.Message;
import dev.tidemark.task.Task;
import dev.tidemark.task.Task.Urgency;
import dev.tidemark.task.Work;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * A node's tasks: it queues them, hands them to slots and reports on them to each shard's present
 * owner. Safe to share between threads.
 */
public final class TaskQueue {
  private static final long REPORT_MILLIS = 200;

  /** A scan holds its snapshot until it is told to stop, so it must not outlive all planners. */
  private static final long LEASE_MILLIS = 60_000;

  private final Mailbox mailbox;
  private final Map<Integer, ShardTasks> shards = new TreeMap<>();
  private final Map<Urgency, Set<LocalTask>> queues = new TreeMap<>();
  private final LongAdder rowsRead = new LongAdder();
  private final LongAdder bytesRead = new LongAdder();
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

  synchronized Optional<LocalTask> take(Runnable abort) {
    for (Set<LocalTask> waiting : queues.values()) {
      if (!waiting.isEmpty()) {
        LocalTask localTask = waiting.iterator().next();
        waiting.remove(localTask);
        localTask.start(abort);
        return Optional.of(localTask);
      }
    }
    return Optional.empty();
  }

  synchronized boolean hasUrgentWork() {
    return queues.entrySet().stream()
        .anyMatch(queue -> queue.getKey() != Urgency.BULK && !queue.getValue().isEmpty());
  }

  synchronized void report(int shard) {
    Collection<LocalTask> byId = requireNonNull(shards.get(shard)).byId.values();
    Optional<Assignment> assignment = mailbox.assignment();
    if (!byId.isEmpty() && assignment.isPresent()) {
      Message report =
          new Message.Report(++sequence, byId.stream().map(LocalTask::status).toList());
      mailbox.send(assignment.get().mergers().get(shard), shard, report.encode());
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
    return requireNonNull(queues.get(localTask.task().urgency()));
  }
}
