package dev.tidemark.planner;

import static java.util.Objects.requireNonNull;

import dev.tidemark.cluster.Mailbox;
import dev.tidemark.merger.CopyView;
import dev.tidemark.progress.ProgressView;
import dev.tidemark.shard.Planning;
import dev.tidemark.staging.Runs;
import dev.tidemark.table.TableName;
import dev.tidemark.task.Message;
import dev.tidemark.task.Task.Urgency;
import dev.tidemark.task.TaskStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;

/** Keeps the cluster's reader slots busy with one shard's tables. */
public final class Planner implements Planning {
  /** Bounds what is staged, and so how long live changes can wait behind chunks. */
  private static final int MAX_TASKS_PER_LANE = 32;

  private static final int MAX_TINY_TASKS = 32;

  private static final long PASS_MILLIS = 20;

  /** A longer gap between calls means that this node stood still, and not the readers. */
  private static final long STANDSTILL_MILLIS = 500;

  /** A new merger's view may still lack tables that its predecessor was copying. */
  private static final long CATCH_UP_MILLIS = 5_000;

  private final int shard;
  private final ProgressView progress;
  private final Runs runs;
  private final long chunkBytes;
  private final int addedLagMillis;
  private final Dispatcher dispatcher;
  private final NavigableMap<String, Message.Report> inbox = new ConcurrentSkipListMap<>();
  private final Map<String, Long> sequences = new HashMap<>();
  private Map<TableName, TablePlan> tables = new LinkedHashMap<>();
  private OptionalLong startedMillis = OptionalLong.empty();
  private long passMillis;
  private boolean mayHoldRuns = true;

  public Planner(
      int shard,
      Mailbox mailbox,
      ProgressView progress,
      Runs runs,
      RandomGenerator random,
      long chunkBytes,
      int addedLagMillis) {
    this.addedLagMillis = addedLagMillis;
    this.shard = shard;
    this.progress = progress;
    this.runs = runs;
    this.chunkBytes = chunkBytes;
    dispatcher = new Dispatcher(shard, mailbox, random);
  }

  /** Safe to call from any thread. */
  public void deliver(String node, Message.Report report) {
    inbox.merge(node, report, (one, other) -> one.sequence() > other.sequence() ? one : other);
  }

  @Override
  public void plan(List<CopyView> copies, long pos, long nowMillis) {
    long gapMillis = startedMillis.isPresent() ? nowMillis - passMillis : PASS_MILLIS;
    boolean quiet =
        inbox.isEmpty()
            && (gapMillis < PASS_MILLIS || (copies.isEmpty() && tables.isEmpty() && !mayHoldRuns));
    if (quiet) {
      return;
    }
    startedMillis = OptionalLong.of(startedMillis.orElse(nowMillis));
    boolean caughtUp = nowMillis - startedMillis.getAsLong() > CATCH_UP_MILLIS;
    long unwatchedMillis = gapMillis > STANDSTILL_MILLIS && !tables.isEmpty() ? gapMillis : 0;
    passMillis = nowMillis;
    dispatcher.begin(nowMillis);
    see(copies);
    readInbox(caughtUp);
    tables.values().forEach(table -> table.review(pos, unwatchedMillis));
    Optional<TablePlan> scanner = scanner();
    if (dispatcher.slots() > 0) {
      issue(scanner);
    }
    if (scanner.isPresent()) {
      mayHoldRuns = true;
    } else if (mayHoldRuns && caughtUp) {
      // If this fails, the shard's next scan or next planner clears them.
      var _ = runs.clear(shard);
      mayHoldRuns = false;
    }
    dispatcher.end();
  }

  private void see(List<CopyView> copies) {
    Map<TableName, TablePlan> gone = tables;
    tables = new LinkedHashMap<>();
    for (CopyView view : copies) {
      TableName name = view.capture().name();
      TablePlan table = gone.get(name);
      if (table != null && table.generation() == view.generation()) {
        gone.remove(name);
        table.see(view);
      } else {
        table = new TablePlan(view, dispatcher, progress, chunkBytes, new Pace(addedLagMillis));
      }
      tables.put(name, table);
    }
    gone.values().forEach(TablePlan::abandon);
  }

  private void readInbox(boolean caughtUp) {
    for (String node : List.copyOf(inbox.keySet())) {
      Message.Report report = requireNonNull(inbox.remove(node));
      if (sequences.merge(node, report.sequence(), Math::max) > report.sequence()) {
        continue;
      }
      for (TaskStatus status : report.tasks()) {
        TablePlan table = tables.get(status.table());
        if (dispatcher.released(status.id())) {
          dispatcher.release(node, status.id());
        } else if (table != null && table.generation() == status.generation()) {
          table.hear(node, status);
        } else if (caughtUp || status.phase().ended()) {
          dispatcher.release(node, status.id());
        }
      }
    }
    sequences.keySet().removeIf(node -> !dispatcher.hasSlots(node));
  }

  /**
   * The one table that may use the shard's room for runs: the one that has begun, or the largest.
   */
  private Optional<TablePlan> scanner() {
    return tables.values().stream()
        .filter(TablePlan::needsScan)
        .max(Comparator.comparing(TablePlan::scanning).thenComparingLong(Planner::size));
  }

  /**
   * The largest table decides when the copy ends, so it shares its allowance with no other. Tiny
   * tables have their own too, as it takes many of them to weigh as much as one chunk.
   */
  private void issue(Optional<TablePlan> scanner) {
    List<TablePlan> others = new ArrayList<>(tables.values());
    others.removeIf(table -> !table.table().readable());
    others.sort(Comparator.comparingLong(Planner::size).reversed());
    if (!others.isEmpty() && !others.getFirst().small()) {
      TablePlan largest = others.removeFirst();
      // Another table's scan leaves its slots only for such a read.
      int first = largest.idle() ? largest.issue(Urgency.EARLY, 1, limit(largest), false) : 0;
      issue(List.of(largest), first, this::room, scanner);
    }
    List<TablePlan> tiny = others.stream().filter(TablePlan::tiny).toList();
    others.removeIf(TablePlan::tiny);
    others.sort(Comparator.comparing(table -> !table.small()));
    issue(tiny, 0, _ -> MAX_TINY_TASKS, scanner);
    issue(others, 0, this::room, scanner);
  }

  /** These tables share one allowance, which the earlier ones use first. */
  private void issue(
      List<TablePlan> group,
      int begun,
      ToIntFunction<TablePlan> most,
      Optional<TablePlan> scanner) {
    int issued = begun + group.stream().mapToInt(TablePlan::unmerged).sum();
    for (TablePlan table : group) {
      int room = most.applyAsInt(table) - issued;
      boolean mayScan = scanner.equals(Optional.of(table));
      if (room > 0 || mayScan) {
        issued +=
            table.issue(table.small() ? Urgency.EARLY : Urgency.BULK, room, limit(table), mayScan);
      }
    }
  }

  private int room(TablePlan table) {
    return Math.min(unmergedLimit(table), limit(table));
  }

  /** Each slot has two tasks in hand, and one that is queued or waits for the merger. */
  private int unmergedLimit(TablePlan table) {
    int lanes = table.table().capture().placement().lanes();
    return Math.clamp(3L * dispatcher.slots(), 4, MAX_TASKS_PER_LANE * lanes);
  }

  /** As many again may be merged here, and wait for a commit or for another lane. */
  private int limit(TablePlan table) {
    return table.allowance(2 * unmergedLimit(table));
  }

  private static long size(TablePlan table) {
    return table.table().estimatedBytes();
  }
}
