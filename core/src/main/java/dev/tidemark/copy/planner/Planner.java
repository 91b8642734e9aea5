package dev.tidemark.copy.planner;

import static java.util.Objects.requireNonNull;

import dev.tidemark.cluster.Mailbox;
import dev.tidemark.copy.staging.RunStore;
import dev.tidemark.copy.task.Message;
import dev.tidemark.copy.task.Task.Urgency;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.merge.shard.Planning;
import dev.tidemark.merge.shard.SenderLoad;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;

/** Keeps the cluster's readers busy with one shard's tables. */
public final class Planner implements Planning {
  /** Bounds what is staged, and so how long live changes can wait behind chunks. */
  private static final int MAX_TASKS_PER_LANE = 32;

  private static final int MAX_TINY_TASKS = 256;

  private static final long PASS_MILLIS = 20;

  /** A pass takes about 2 µs for each table, so this keeps planning to a hundredth of a core. */
  private static final int TABLES_PER_MILLI = 5;

  private static final long LONGEST_GAP_MILLIS = 100;
  private static final long SHARE_MILLIS = 1000;

  /** A longer gap between calls means that this node stood still, and not the readers. */
  private static final long STANDSTILL_MILLIS = 500;

  /** A new merger's view may still lack tables that its predecessor was copying. */
  private static final long CATCH_UP_MILLIS = 5_000;

  private final int shard;
  private final ProgressView progress;
  private final RunSweeper sweeper;
  private final long chunkBytes;
  private final int addedLagMillis;
  private final TaskDispatcher dispatcher;
  private final UndoneMarks undone;
  private final SlowestShard slowest = new SlowestShard();
  private final NavigableMap<String, Message.Report> inbox = new ConcurrentSkipListMap<>();
  private final UnstoredBytes mergedSmall;
  private final Map<String, Long> sequences = new HashMap<>();
  private Map<TableName, TablePlan> tables = new LinkedHashMap<>();
  private OptionalLong startedMillis = OptionalLong.empty();
  private InFlightLimit pace;
  private SenderLoad sender = SenderLoad.NONE;
  private Set<String> parked = Set.of();
  private long passMillis;
  private long restEndMillis = Long.MIN_VALUE;
  private long nextShareMillis = Long.MIN_VALUE;

  public Planner(
      int shard,
      Mailbox mailbox,
      ProgressView progress,
      RunStore runs,
      RandomGenerator random,
      long chunkBytes,
      int addedLagMillis) {
    this.addedLagMillis = addedLagMillis;
    this.shard = shard;
    this.progress = progress;
    sweeper = new RunSweeper(shard, runs);
    this.chunkBytes = chunkBytes;
    pace = new InFlightLimit(addedLagMillis, chunkBytes);
    mergedSmall = new UnstoredBytes(chunkBytes);
    dispatcher = new TaskDispatcher(shard, mailbox, random);
    undone = new UndoneMarks(dispatcher);
  }

  /** Safe to call from any thread. */
  public void deliver(String node, Message.Report report) {
    inbox.merge(node, report, (one, other) -> one.sequence() > other.sequence() ? one : other);
  }

  @Override
  public void observe(SenderLoad load, Set<String> parkedTables) {
    sender = load;
    parked = parkedTables;
  }

  @Override
  public void plan(List<CopyView> copies, long pos, long storedPos, long nowMillis) {
    long gapMillis = startedMillis.isPresent() ? nowMillis - passMillis : PASS_MILLIS;
    boolean done = copies.isEmpty() && tables.isEmpty() && mergedSmall.bytes() == 0;
    boolean quiet = inbox.isEmpty() && (gapMillis < PASS_MILLIS || done);
    if (quiet || gapMillis < Math.min(tables.size() / TABLES_PER_MILLI, LONGEST_GAP_MILLIS)) {
      return;
    }
    startedMillis = OptionalLong.of(startedMillis.orElse(nowMillis));
    boolean caughtUp = nowMillis - startedMillis.getAsLong() > CATCH_UP_MILLIS;
    long unwatchedMillis = gapMillis > STANDSTILL_MILLIS && !tables.isEmpty() ? gapMillis : 0;
    passMillis = nowMillis;
    dispatcher.begin(nowMillis);
    see(Turns.among(copies), pos);
    readInbox(caughtUp);
    pace.setTime(nowMillis);
    pace.setCommitMillis(sender.commitMillis());
    pace.setLag(slowest.millis(progress, dispatcher.shards(), pos, nowMillis));
    tables.values().forEach(table -> table.review(pos, storedPos, unwatchedMillis));
    pace.setWidth(tables.values().stream().mapToInt(TablePlan::width).max().orElse(1));
    mergedSmall.review(storedPos, nowMillis, pace);
    if (!tables.isEmpty() && nowMillis >= nextShareMillis) {
      nextShareMillis = nowMillis + SHARE_MILLIS;
      pace.setShare(LagShare.share(progress, shard, dispatcher.shards()));
    }
    Optional<TablePlan> scanner = scanner();
    if (scanner.isPresent()) {
      // An earlier planner's scan may be heard of late, and must not keep the readers.
      tables.values().stream()
          .filter(table -> table.hasScanTasks() && !table.equals(scanner.get()))
          .forEach(TablePlan::giveUpScan);
    }
    restEndMillis = Math.max(restEndMillis, nowMillis + pace.takeRestMillis());
    if (dispatcher.readerCount() > 0 && nowMillis >= restEndMillis && !sender.isFilling()) {
      issue(scanner);
    }
    dispatcher.end();
  }

  @Override
  public Runnable beforeCommit(Set<Long> reads, long nowMillis) {
    return sweeper.beforeCommit(reads, nowMillis);
  }

  private void see(Collection<CopyView> copies, long pos) {
    Map<TableName, TablePlan> gone = tables;
    if (gone.isEmpty()) {
      pace = new InFlightLimit(addedLagMillis, chunkBytes);
    }
    tables = new LinkedHashMap<>();
    for (CopyView view : copies) {
      TableName name = view.capture().name();

      TablePlan table = gone.get(name);
      if (table != null && table.isOf(view)) {
        gone.remove(name);
      } else {
        table = new TablePlan(view, dispatcher, progress, chunkBytes, pace, sweeper, undone);
      }
      table.see(view, !parked.isEmpty() && parked.contains(name.toString()));
      tables.put(name, table);
    }
    for (TablePlan table : gone.values()) {
      if (table.small()) {
        mergedSmall.add(size(table), pos, dispatcher.nowMillis());
      }
      table.abandon();
    }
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
    sequences.keySet().removeIf(node -> !dispatcher.hasReaders(node));
  }

  /**
   * The one table that may use the shard's room for runs: the one that has begun, or the smallest
   * repair, or the largest copy. After a pause two may have begun. A scan holds its readers until
   * it is given its last piece, whereas the folds of a finished one need only readers, so the scan
   * comes first.
   */
  private Optional<TablePlan> scanner() {
    return tables.values().stream()
        .filter(TablePlan::needsScan)
        .max(
            Comparator.comparing(TablePlan::hasScanTasks)
                .thenComparing(TablePlan::scanning)
                .thenComparing(table -> table.table().repair())
                .thenComparingLong(table -> table.table().repair() ? -size(table) : size(table)));
  }

  /**
   * The table with the most left decides when the copy ends, so it shares its allowance with no
   * other. The others share a second one, in which small tables count by their bytes and come
   * first.
   */
  private void issue(Optional<TablePlan> scanner) {
    List<TablePlan> others = new ArrayList<>(tables.values());
    others.removeIf(table -> !table.readable());
    others.sort(Comparator.comparingLong(Planner::size).reversed());
    int ofLargest = 0;
    if (!others.isEmpty() && !others.getFirst().small()) {
      TablePlan largest =
          others.stream()
              .filter(table -> !table.small())
              .max(Comparator.comparingLong(Planner::bytesLeft))
              .orElseThrow();
      others.remove(largest);
      // Another table's scan leaves its readers only for such a read.
      int first = largest.idle() ? largest.issue(Urgency.EARLY, 1, limit(largest), false) : 0;
      issue(List.of(largest), first, scanner);
      ofLargest = Math.min(1, largest.unstored());
    }
    List<TablePlan> small = others.stream().filter(TablePlan::small).toList();
    others.removeIf(TablePlan::small);
    long smallBytes = issueSmall(small, scanner);
    int smallChunks = (int) (smallBytes / chunkBytes);
    // The largest table's chunk counts against the others' allowance. Otherwise a shard that is
    // down to the least allowance would have two chunks on their way instead of one.
    issue(others, smallChunks + ofLargest, scanner);
    int begun =
        tables.values().stream().filter(table -> !table.small()).mapToInt(TablePlan::begun).sum();
    pace.setUsed(smallChunks + begun);
  }

  /**
   * Begins small tables while their bytes fit the allowance, and returns the bytes on their way.
   */
  private long issueSmall(List<TablePlan> small, Optional<TablePlan> scanner) {
    long bytes = mergedSmall.bytes();
    bytes += small.stream().filter(table -> table.unmerged() > 0).mapToLong(Planner::size).sum();
    long mostBytes = pace.chunks(MAX_TASKS_PER_LANE) * chunkBytes;
    int tasks = small.stream().mapToInt(TablePlan::unmerged).sum();
    for (TablePlan table : small) {
      boolean begun = table.unmerged() > 0;
      boolean mayScan = scanner.equals(Optional.of(table));
      int room = (table.tiny() ? MAX_TINY_TASKS : unmergedLimit(table)) - tasks;
      if (mayScan || (room > 0 && (begun || bytes < mostBytes))) {
        int issued = table.issue(Urgency.EARLY, room, limit(table), mayScan);
        tasks += issued;
        bytes += issued > 0 && !begun ? size(table) : 0;
      }
    }
    return bytes;
  }

  /** These tables share one allowance, which the earlier ones use first. */
  private void issue(List<TablePlan> group, int begun, Optional<TablePlan> scanner) {
    int unmerged = group.stream().mapToInt(TablePlan::unmerged).sum();
    int unstored = group.stream().mapToInt(TablePlan::unstored).sum();
    int issued = begun;
    for (TablePlan table : group) {
      int room = Math.min(unmergedLimit(table) - unmerged, limit(table) - unstored) - issued;
      boolean mayScan = scanner.equals(Optional.of(table));
      if (room > 0 || mayScan) {
        issued += table.issue(Urgency.BULK, room, limit(table), mayScan);
      }
    }
  }

  /** Each reader has two tasks in hand, and one that is queued or waits for the merger. */
  private int unmergedLimit(TablePlan table) {
    int lanes = table.table().capture().placement().lanes();
    return Math.clamp(3L * dispatcher.readerCount(), 4, MAX_TASKS_PER_LANE * lanes);
  }

  /** Many more may be merged here and wait for their commits, which take the longest. */
  private int limit(TablePlan table) {
    return table.allowance(4 * unmergedLimit(table));
  }

  private static long bytesLeft(TablePlan table) {
    return size(table) - table.table().copiedBytes() * table.table().capture().placement().lanes();
  }

  private static long size(TablePlan table) {
    return table.table().estimatedBytes();
  }
}
