package dev.tidemark.copy.planner;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.copy.task.Message;
import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.Work;
import dev.tidemark.merge.merger.CopyView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A planner's dealings with reader nodes: which one gets a task, and when it is taken back. */
final class TaskDispatcher {
  private static final long KEEP_ALIVE_MILLIS = 1_000;
  private static final long SHUN_MILLIS = 3_000;

  /** A report that was sent before a release must not be taken for a task to adopt. */
  private static final long REMEMBER_MILLIS = 10_000;

  /** A reader works on two tasks at once: it reads one while the other is being staged. */
  private static final double LOCAL_LOAD = 2;

  private final int shard;
  private final Mailbox mailbox;
  private final RandomGenerator random;

  /** Each node's tasks that have not ended. */
  private final Map<String, Set<Long>> outstanding = new TreeMap<>();

  private final Map<String, List<Long>> toRelease = new TreeMap<>();
  private final Map<Long, Long> releasedMillis = new LinkedHashMap<>();
  private final Map<String, Long> shunnedMillis = new HashMap<>();
  private Map<String, Integer> readers = Map.of();
  private int readerCount;
  private long nowMillis;
  private long keptAliveMillis;
  private long busyHereUntilMillis = Long.MIN_VALUE;

  TaskDispatcher(int shard, Mailbox mailbox, RandomGenerator random) {
    this.shard = shard;
    this.mailbox = mailbox;
    this.random = random;
  }

  void begin(long now) {
    nowMillis = now;
    readers = new TreeMap<>(mailbox.assignment().map(Assignment::readers).orElse(Map.of()));
    readers.values().removeIf(share -> share == 0);
    readerCount = readers.values().stream().mapToInt(Integer::intValue).sum();
    shunnedMillis.values().removeIf(since -> now - since > SHUN_MILLIS);
    Iterator<Long> oldest = releasedMillis.values().iterator();
    while (oldest.hasNext() && now - oldest.next() > REMEMBER_MILLIS) {
      oldest.remove();
    }
  }

  void end() {
    if (nowMillis - keptAliveMillis >= KEEP_ALIVE_MILLIS) {
      keptAliveMillis = nowMillis;
      outstanding.values().removeIf(Set::isEmpty);
      outstanding.keySet().forEach(node -> toRelease.putIfAbsent(node, List.of()));
    }
    toRelease.forEach((node, ids) -> send(node, new Message.Release(ids)));
    toRelease.clear();
  }

  int shard() {
    return shard;
  }

  int shards() {
    return mailbox.assignment().map(now -> now.mergers().size()).orElse(0);
  }

  long nowMillis() {
    return nowMillis;
  }

  /** Of the whole cluster. */
  int readerCount() {
    return readerCount;
  }

  boolean hasReaders(String node) {
    return readers.containsKey(node);
  }

  /** Whether some healthy node has readers that this shard leaves unused. */
  boolean hasRoomBeside(String node) {
    return readers.keySet().stream().anyMatch(other -> !other.equals(node) && load(other) <= 1);
  }

  IssuedTask issue(CopyView table, Task.Urgency urgency, Work work) {
    // Starting anywhere keeps the planners of all shards from breaking ties alike.
    List<String> nodes = new ArrayList<>(readers.keySet());
    Collections.rotate(nodes, random.nextInt(nodes.size()));
    String node =
        isBestDoneHere(table, work)
            ? mailbox.self()
            : Collections.min(nodes, Comparator.comparingDouble(this::load));
    long leftBytes =
        Math.max(
            0, table.estimatedBytes() / table.capture().placement().lanes() - table.copiedBytes());
    Task task =
        new Task(random.nextLong(), table.capture(), table.generation(), urgency, work, leftBytes);
    send(node, new Message.Order(task));
    return adopt(node, TaskStatus.queued(task));
  }

  IssuedTask adopt(String node, TaskStatus status) {
    outstanding.computeIfAbsent(node, _ -> new HashSet<>()).add(status.id());
    return new IssuedTask(node, status, nowMillis);
  }

  void release(String node, long id) {
    outstanding.getOrDefault(node, new HashSet<>()).remove(id);
    toRelease.computeIfAbsent(node, _ -> new ArrayList<>()).add(id);
    releasedMillis.putIfAbsent(id, nowMillis);
  }

  boolean released(long id) {
    return releasedMillis.containsKey(id);
  }

  /** For a while, the node gets tasks only if there is no other. */
  void shun(String node) {
    shunnedMillis.put(node, nowMillis);
  }

  /** A task has waited in the node's queue, as other shards keep its readers busy. */
  void foundBusy(String node) {
    if (node.equals(mailbox.self())) {
      busyHereUntilMillis = nowMillis + SHUN_MILLIS;
    }
  }

  void send(String node, Message message) {
    mailbox.send(node, shard, message.encode());
  }

  /** A chunk that is made on its merger's node need not be fetched, and its task needs no mail. */
  private boolean isBestDoneHere(CopyView table, Work work) {
    return !(work instanceof Work.Scan || work instanceof Work.Piece)
        && table.capture().placement().lanes() == 1
        && nowMillis >= busyHereUntilMillis
        && hasReaders(mailbox.self())
        && load(mailbox.self()) <= LOCAL_LOAD;
  }

  /** The node's tasks per reader, if it were given one more. */
  private double load(String node) {
    double tasks = outstanding.getOrDefault(node, Set.of()).size() + 1.0;
    return tasks / readers.getOrDefault(node, 1) + (shunnedMillis.containsKey(node) ? 1e6 : 0);
  }
}
