package dev.tidemark.copy.planner;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.copy.task.Task.Urgency;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.TaskStatus.Kind;
import dev.tidemark.copy.task.TaskStatus.Phase;
import dev.tidemark.copy.task.Work;
import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.chunk.ValueAxis;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Plans one generation of one table. */
final class TablePlan {
  /** Below this size, one reader reads a table sooner than many can agree to share it. */
  private static final int SCAN_FROM_CHUNKS = 8;

  private static final int SMALL_CHUNKS = 4;

  /** A tiny table is at most this part of a chunk. */
  private static final int TINY_PER_CHUNK = 4;

  /** A read of less than this part of a chunk makes nothing wait. */
  private static final int SCRAPS_PER_CHUNK = 64;

  /** A batch that fails does not say which of its tables was to blame. */
  private static final int BATCH_ATTEMPTS = 2;

  /** How long readers get to report a task before its window is taken for abandoned. */
  private static final long ORPHAN_MILLIS = 3_000;

  /** How long a new planner waits to hear of the tasks behind the windows that it finds. */
  private static final long ADOPT_MILLIS = 1_000;

  private final long generation;
  private final int width;
  private final TaskDispatcher dispatcher;
  private final ProgressView progress;
  private final long chunkBytes;
  private final InFlightLimit pace;
  private final UndoneMarks undone;
  private final IssuedTasks issuedTasks;
  private final RangePlan ranges;
  private final ScanPlan scans;
  private final long readyMillis;
  private final Map<Long, Long> orphanedMillis = new HashMap<>();
  private final SettledRepair settled = new SettledRepair();
  private CopyView table;
  private boolean readable;
  private long mergedPos;
  private int unmerged;
  private int unstored;
  private int begun;

  TablePlan(
      CopyView table,
      TaskDispatcher dispatcher,
      ProgressView progress,
      long chunkBytes,
      InFlightLimit pace,
      RunSweeper sweeper,
      UndoneMarks undone) {
    this.undone = undone;
    this.table = table;
    this.dispatcher = dispatcher;
    this.progress = progress;
    this.chunkBytes = chunkBytes;
    generation = table.generation();
    width = Set.copyOf(table.capture().placement().shards()).size();
    this.pace = pace;
    issuedTasks = new IssuedTasks(dispatcher, undone, this::merged);
    ranges = new RangePlan(issuedTasks, chunkBytes);
    scans = new ScanPlan(issuedTasks, dispatcher, sweeper, undone, chunkBytes);
    readyMillis = dispatcher.nowMillis() + (table.windows().isEmpty() ? 0 : ADOPT_MILLIS);
  }

  boolean isOf(CopyView other) {
    return generation() == other.generation()
        && table.lane() == other.lane()
        && table.capture().placement().id().equals(other.capture().placement().id());
  }

  long generation() {
    return generation;
  }

  /** How many shards its chunks keep busy. */
  int width() {
    return small() ? 1 : width;
  }

  CopyView table() {
    return table;
  }

  /** {@code isParked} says whether this shard has parked records of it. */
  void see(CopyView latest, boolean isParked) {
    table = latest;
    readable = table.readable() && !isParked && !hasFailedElsewhere();
  }

  /**
   * If not, it gives up its tasks, its windows and its turn to scan. The copy of a parked table
   * would only fill the topic of parked records, and a repair would miss those.
   */
  boolean readable() {
    return readable;
  }

  /** A parked lane reports itself as failed too. A retraction needs no other lane. */
  private boolean hasFailedElsewhere() {
    Placement placement = table.capture().placement();
    return placement.lanes() > 1
        && !table.retracting()
        && progress.lanes(placement).stream()
            .anyMatch(lane -> lane.lane() != table.lane() && lane.state() == TableState.FAILED);
  }

  void hear(String node, TaskStatus status) {
    if (status.scan() != null && !scans.learn(status.scan())) {
      issuedTasks.dropIf(issued -> issued.id() == status.id());
      dispatcher.release(node, status.id());
      return;
    }
    scans.hear(status);
    issuedTasks.hear(node, status);
    if (status.kind() == Kind.READ && status.phase() == Phase.FINISHED) {
      ranges.learn(status);
    }
  }

  void abandon() {
    issuedTasks.dropIf(_ -> true);
  }

  /** Ends what is no longer of use. */
  void review(long pos, long storedPos, long unwatchedMillis) {
    List<Integer> shards = table.capture().placement().shards();
    // The planner itself follows a small table's bytes. Other lanes are seen only in their reports.
    mergedPos = small() || table.retracting() ? pos : storedPos;
    for (int shard : table.retracting() ? List.<Integer>of() : shards) {
      if (shard != shards.getFirst()) {
        mergedPos = Math.min(mergedPos, progress.pos(shard));
      }
    }
    Set<Long> windows = table.windows().keySet();
    issuedTasks.review(mergedPos, windows, unwatchedMillis);
    scans.review(pos, windows);
    if (!readable) {
      issuedTasks.dropIf(issued -> !issued.is(Kind.GIVE_UP));
    }
    issuedTasks.dropIf(issued -> issued.raced() && overtaken(issued));
    closeOrphans(windows);
    undone.ask(table, issuedTasks);
    unmerged = issuedTasks.inFlight(pos);
    unstored = chunksInFlight();
    begun =
        unstored
            - (int) issuedTasks.all().filter(one -> one.is(Phase.QUEUED) && !one.scans()).count();
  }

  private int chunksInFlight() {
    // A repair's read may stage far more than it took from the source.
    return issuedTasks.chunksInFlight(
        mergedPos, table.repair() ? 0 : chunkBytes / SCRAPS_PER_CHUNK);
  }

  /** How many tasks weighed on this shard at the last review. */
  int unmerged() {
    return unmerged;
  }

  /** Those, and the ones that waited to be stored or for another lane. */
  int unstored() {
    return unstored;
  }

  /**
   * Those, but for the ones that wait for a reader. They load no broker, so a short wait beside
   * them does not show that Kafka could take them too.
   */
  int begun() {
    return begun;
  }

  boolean tiny() {
    return table.copiedBytes() == 0 && table.estimatedBytes() <= chunkBytes / TINY_PER_CHUNK;
  }

  boolean small() {
    return Math.max(table.estimatedBytes(), table.copiedBytes()) < SMALL_CHUNKS * chunkBytes;
  }

  /** How many tasks the table may have. Those of a small table are too few to cause lag. */
  int allowance(int most) {
    return small() ? most : pace.chunks(most);
  }

  /**
   * A small table's chunks are not followed until they are stored, so their waits do not compare.
   */
  private void merged(long waitedMillis) {
    if (small()) {
      return;
    }
    if (width == 1) {
      pace.stored(waitedMillis);
    } else {
      pace.merged(waitedMillis);
    }
  }

  boolean idle() {
    return issuedTasks.inFlight(Long.MAX_VALUE) == 0;
  }

  /** Whether the table is best read in one scan. */
  boolean needsScan() {
    boolean unordered =
        table.repair()
            || !table.capture().hasRanges()
            || table.regions().map(List::isEmpty).orElse(false);
    return readable
        && !table.retracting()
        && !table.uncovered().isEmpty()
        && ((unordered
                && table.estimatedBytes() >= SCAN_FROM_CHUNKS * chunkBytes
                && !ranges.hasHugeRows(table))
            || hasKeptScan())
        && table.uncovered().stream().allMatch(chunk -> chunk.range().equals(Range.ALL));
  }

  /** Whether there may be a scan of this table. */
  boolean scanning() {
    return dispatcher.nowMillis() < readyMillis
        || hasKeptScan()
        || issuedTasks.all().anyMatch(IssuedTask::scans);
  }

  boolean hasScanTasks() {
    return issuedTasks.all().anyMatch(issued -> issued.scans() && !issued.status().phase().ended());
  }

  void giveUpScan() {
    scans.stop();
  }

  /** Whether the merger has a scan, whole or in part, that needs no reader to keep it alive. */
  private boolean hasKeptScan() {
    return !table.scans().isEmpty() || table.storedScan().isPresent();
  }

  /**
   * Returns how many tasks were issued.
   *
   * @param room how many more the shard can take
   * @param limit how many the table may have, counting those that wait for its slowest lane
   */
  int issue(Urgency urgency, int room, int limit, boolean mayScan) {
    if (!readable || dispatcher.nowMillis() < readyMillis) {
      return 0;
    }
    int allowed = issuedTasks.backingOff() ? 0 : Math.min(room, limit - chunksInFlight());
    if (table.uncovered().isEmpty()) {
      return 0;
    }
    boolean byScan = needsScan();
    if (byScan && !table.scans().isEmpty()) {
      scans.stop();
      int folds = ranges.hasHugeRows(table) ? Math.min(allowed, idle() ? 1 : 0) : allowed;
      return folds > 0 ? scans.fold(table, table.scans().getFirst(), table.uncovered(), folds) : 0;
    }
    if (byScan ? !mayScan : allowed <= 0) {
      return 0;
    }
    Optional<Repair> repair = table.repair() ? frozen() : Optional.empty();
    if (table.repair() && repair.isEmpty()) {
      return 0;
    }
    if (byScan) {
      issuedTasks.dropIf(issued -> issued.is(Kind.FOLD));
      scans.scan(
          table, repair.orElse(null), ranges.hasHugeRows(table) ? 1 : dispatcher.readerCount());
      return 0;
    }
    scans.stop();
    Urgency kind = fitsBatch(repair) ? Urgency.BATCH : urgency;
    return ranges.issue(table, table.uncovered(), repair.orElse(null), kind, allowed);
  }

  private boolean fitsBatch(Optional<Repair> repair) {

    return tiny()
        && !table.retracting()
        && repair.map(earlier -> earlier.mayMatch() || earlier.fitsBatch()).orElse(true)
        && ranges.issued() < BATCH_ATTEMPTS
        && issuedTasks.all().findAny().isEmpty()
        && table.uncovered().equals(List.of(Chunk.of(Range.ALL)));
  }

  /** A retraction is for this shard's lane alone. */
  private Optional<Repair> frozen() {
    Placement whole = table.capture().placement();
    Placement placement = table.retracting() ? whole.only(dispatcher.shard(), table.lane()) : whole;
    return new Generation(table.epoch(), generation, table.retracting())
        .repair(placement, progress)
        .filter(repair -> settled.allows(repair, placement, progress))
        .map(repair -> table.abandoned().map(repair::of).orElse(repair));
  }

  private boolean overtaken(IssuedTask issued) {
    Chunk taken = issued.status().chunk();
    return switch (issued.status().kind()) {
      case SURVEY -> table.regions().isPresent();
      case GIVE_UP -> !table.windows().containsKey(issued.status().read());
      case SCAN, PIECE -> false;
      case READ, FOLD -> {
        ValueAxis axis = new ValueAxis(table.capture());
        yield table.uncovered().stream()
            .noneMatch(left ->
                left.fromHash() < taken.toHash()
                    && taken.fromHash() < left.toHash()
                    && axis.overlap(left.range(), taken.range()));
      }
    };
  }

  /** An open window costs the merger memory for every change, so none may be left behind. */
  private void closeOrphans(Set<Long> windows) {
    if (windows.isEmpty()) {
      orphanedMillis.clear();
      return;
    }
    Set<Long> orphans = new TreeSet<>(windows);
    issuedTasks.all().forEach(issued -> orphans.remove(issued.status().read()));
    if (!table.scans().isEmpty() && needsScan()) {
      orphans.remove(table.scans().getFirst().read());
    } else if (needsScan()) {
      table.storedScan().ifPresent(scan -> orphans.remove(scan.read()));
    }
    orphanedMillis.keySet().retainAll(orphans);
    long now = dispatcher.nowMillis();
    for (long read : orphans) {
      if (now - orphanedMillis.computeIfAbsent(read, _ -> now) > ORPHAN_MILLIS
          && dispatcher.readerCount() > 0) {
        issuedTasks.issue(table, Urgency.CHORE, new Work.GiveUp(read));
      }
    }
  }
}
