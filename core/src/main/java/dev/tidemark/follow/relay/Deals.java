package dev.tidemark.follow.relay;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which changes a shard can do without.
 *
 * <p>A start mark does not prove how a lane picks its rows, as the lane may have ignored it, and a
 * new relay has seen none. A lane's report does. It stays true until an entry starts or alters the
 * table, and a relay sees every entry above the position at which it began. A report also says
 * which DDL leaves the lane's rows with it, as no shard reports in the middle of a transaction.
 */
final class Deals {
  private static final int REVIEW_MILLIS = 200;

  final LeftOutTables leftOut;

  private final ProgressView progress;
  private final JournaledStarts starts;
  private final int epoch;
  private final long leastPos;
  private final Map<Long, Deal> deals = new HashMap<>();

  /** The relations of which some shard gets every change, with the position to be reported. */
  private final Map<Long, Long> awaited = new HashMap<>();

  /** Those that no lane follows. A table that is left out cannot always leave the source's log. */
  private final Set<Long> retired = new HashSet<>();

  /** Those that may be such, with the position to be reported. */
  private final Map<Long, Long> mayRetire = new HashMap<>();

  private final PagedRelations paged = new PagedRelations();

  private long nextMillis = Long.MIN_VALUE;

  /**
   * {@code progress} must not wait. Reports from below {@code leastPos} prove no retirement, and no
   * end of a copy.
   */
  Deals(
      ProgressView progress,
      Predicate<TableName> isIncluded,
      JournaledStarts starts,
      int epoch,
      long leastPos) {
    leftOut = new LeftOutTables(progress, isIncluded, starts);
    this.progress = progress;
    this.starts = starts;
    this.epoch = epoch;
    this.leastPos = leastPos;
  }

  /** Null if every shard of its route needs each change. */
  @Nullable Deal of(long relation) {
    return deals.get(relation);
  }

  boolean awaitsReports(long relation) {
    return awaited.containsKey(relation);
  }

  /** From this transaction on, any lane may take other changes of the relation than before. */
  void doubt(long relation, long pos) {
    deals.remove(relation);
    awaited.put(relation, pos);
    retired.remove(relation);
    expectRetirement(relation, pos);
  }

  void altered(long relation, Description now, long pos) {
    Optional<Deal> kept =
        Optional.ofNullable(deals.get(relation))
            .flatMap(deal -> now.usableShape().flatMap(deal::after));
    doubt(relation, pos);
    kept.ifPresent(deal -> settle(relation, deal));
  }

  void expectRetirement(long relation, long pos) {
    mayRetire.put(relation, Math.max(pos, leastPos));
  }

  /** From this transaction on, a lane may be copying the relation by page. */
  void expectCopyByPage(long relation, long pos) {
    paged.add(relation, Math.max(pos, leastPos));
  }

  boolean needsPages(long relation) {
    return paged.has(relation);
  }

  boolean isRetired(long relation) {
    return retired.contains(relation);
  }

  /** The relay has read the log up to {@code readPos}. */
  void review(Routes routes, long readPos, long nowMillis) {
    if (nowMillis < nextMillis) {
      return;
    }
    nextMillis = nowMillis + REVIEW_MILLIS;
    LaneReports reports = new LaneReports(progress, epoch, routes, readPos);
    settleAwaited(routes, reports, (report, _) -> starts.isWithinLog(report));
    new TreeMap<>(mayRetire)
        .forEach((relation, pos) ->
            reports.allLanes(relation, pos).ifPresent(lanes -> judge(relation, lanes)));
    paged.review(reports::allLanes);
  }

  /**
   * For the middle of a long transaction, whose end no shard will report for a long time. It waits
   * for the reports, and reads the journal to learn whether those from before this relay still
   * hold.
   */
  void reviewAtLength(Routes routes, long readPos) {
    settleAwaited(
        routes,
        new LaneReports(progress.caughtUp(), epoch, routes, readPos),
        starts::leavesUntouched);
  }

  private void settleAwaited(
      Routes routes, LaneReports reports, BiPredicate<ShardProgress, Long> holds) {
    awaited.keySet().removeIf(relation -> routes.of(relation).length < 2);
    new TreeMap<>(awaited)
        .forEach((relation, pos) ->
            Deal.among(
                    relation,
                    routes.of(relation),
                    reports.lanes(relation, pos, report -> holds.test(report, relation)))
                .ifPresent(deal -> settle(relation, deal)));
  }

  private void judge(long relation, List<LaneProgress> lanes) {
    if (lanes.stream().noneMatch(lane -> lane.state() == TableState.PENDING)) {
      mayRetire.remove(relation);
    }
    if (haveRetired(lanes)) {
      retired.add(relation);
      leftOut.forget(relation);
    }
  }

  static boolean haveRetired(List<LaneProgress> lanes) {
    return !lanes.isEmpty() && lanes.stream().allMatch(lane -> lane.state() == TableState.RETIRED);
  }

  private void settle(long relation, Deal deal) {
    deals.put(relation, deal);
    if (deal.isComplete()) {
      awaited.remove(relation);
    }
  }
}
