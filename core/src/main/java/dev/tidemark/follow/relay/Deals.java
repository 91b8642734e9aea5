package dev.tidemark.follow.relay;

import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which changes a shard can do without.
 *
 * <p>A start mark does not prove how a lane picks its rows, as the lane may have ignored it, and a
 * new relay has seen none. A lane's report does. It stays true until an entry starts or alters the
 * table, and a relay sees every entry above the position at which it began.
 */
final class Deals {
  private static final int REVIEW_MILLIS = 200;

  private record Report(long pos, Map<Placement.Id, List<LaneProgress>> lanes) {}

  final LeftOutTables leftOut;

  private final ProgressView progress;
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

  /** {@code progress} must not wait. Reports from below {@code leastPos} prove nothing. */
  Deals(
      ProgressView progress,
      Predicate<TableName> isIncluded,
      JournaledStarts starts,
      int epoch,
      long leastPos) {
    leftOut = new LeftOutTables(progress, isIncluded, starts);
    this.progress = progress;
    this.epoch = epoch;
    this.leastPos = leastPos;
  }

  /** Null if every shard of its route needs each change. */
  @Nullable Deal of(long relation) {
    return deals.get(relation);
  }

  /** From this transaction on, any lane may take other changes of the relation than before. */
  void doubt(long relation, long pos) {
    deals.remove(relation);
    awaited.put(relation, Math.max(pos, leastPos));
    retired.remove(relation);
    expectRetirement(relation, pos);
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
    awaited.keySet().removeIf(relation -> routes.of(relation).length < 2);
    Map<Integer, Optional<Report>> reports = new HashMap<>();
    BiFunction<Long, Long, Map<Integer, List<LaneProgress>>> lanesSince =
        (relation, pos) -> {
          Map<Integer, List<LaneProgress>> lanes = new TreeMap<>();
          for (int shard : routes.of(relation)) {
            reports
                .computeIfAbsent(shard, this::report)
                .filter(report -> pos <= report.pos() && report.pos() <= readPos)
                .ifPresent(report ->
                    lanes.put(
                        shard,
                        routes.placements(relation).stream()
                            .flatMap(id -> report.lanes().getOrDefault(id, List.of()).stream())
                            .toList()));
          }
          return lanes;
        };
    new TreeMap<>(awaited)
        .forEach((relation, pos) ->
            Deal.among(relation, routes.of(relation), lanesSince.apply(relation, pos))
                .ifPresent(deal -> settle(relation, deal)));
    BiFunction<Long, Long, Optional<List<LaneProgress>>> allLanesSince =
        (relation, pos) ->
            Optional.of(lanesSince.apply(relation, pos))
                .filter(lanes -> lanes.size() == routes.of(relation).length)
                .map(lanes -> lanes.values().stream().flatMap(List::stream).toList());
    new TreeMap<>(mayRetire)
        .forEach((relation, pos) ->
            allLanesSince.apply(relation, pos).ifPresent(lanes -> judge(relation, lanes)));
    paged.review(allLanesSince);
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

  private Optional<Report> report(int shard) {
    return progress
        .shard(shard)
        .filter(report -> report.epoch() == epoch)
        .map(report ->
            new Report(
                report.pos(),
                report.lanes().stream().collect(groupingBy(lane -> lane.placement().id()))));
  }
}
