package dev.tidemark.follow.relay;

import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps the values of a table that is left out from the journal, until {@link Deals} has proof that
 * no lane follows it.
 *
 * <p>It goes by this node's config, the last reports, however old, and the starts that follow those
 * in the journal or the log. Each change is still journaled, without its values, so a lane that met
 * one would announce a gap.
 */
final class LeftOutTables {
  private final ProgressView progress;
  private final Predicate<TableName> isIncluded;
  private final JournaledStarts starts;
  private final Map<Long, Boolean> verdicts = new HashMap<>();

  LeftOutTables(ProgressView progress, Predicate<TableName> isIncluded, JournaledStarts starts) {
    this.starts = starts;
    this.progress = progress;
    this.isIncluded = isIncluded;
  }

  /** The first question about a table that the config leaves out waits for the reports. */
  boolean has(long relation, Routes routes) {
    Boolean known = verdicts.get(relation);
    return known != null ? known : verdicts.computeIfAbsent(relation, _ -> judge(relation, routes));
  }

  /** The log has a mark that may give it a lane, which no report need show yet. */
  void mayStart(long relation) {
    verdicts.put(relation, false);
  }

  /** Call once the reports tell of every such mark, or the relation is gone. */
  void forget(long relation) {
    verdicts.remove(relation);
  }

  private boolean judge(long relation, Routes routes) {
    Set<Placement.Id> placements = routes.placements(relation);
    if (placements.stream().map(Placement.Id::table).anyMatch(isIncluded)) {
      return false;
    }
    List<ShardProgress> reports =
        Arrays.stream(routes.of(relation))
            .boxed()
            .flatMap(shard -> progress.caughtUp().shard(shard).stream())
            .toList();
    return Deals.haveRetired(
            reports.stream()
                .flatMap(report -> report.lanes().stream())
                .filter(lane -> placements.contains(lane.placement().id()))
                .toList())
        && reports.stream().noneMatch(report -> starts.follow(report, relation));
  }
}
