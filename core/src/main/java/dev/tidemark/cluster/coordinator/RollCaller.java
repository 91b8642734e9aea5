package dev.tidemark.cluster.coordinator;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.RollCall;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks for included tables that the reports do not account for. Consumers wait for its word, so it
 * goes with the heartbeats, which no topic's creation and no table's lock holds up.
 */
public final class RollCaller {
  private static final long SHORTEST_MILLIS = 150;
  private static final long LONGEST_MILLIS = 900;

  /** The list has every table, so with thousands it is read less often. */
  private static final int TABLES_PER_MILLI = 2;

  private static final BinaryOperator<LaneProgress> LATEST =
      BinaryOperator.maxBy(Comparator.comparingInt(lane -> lane.placement().version()));

  private final Predicate<TableName> included;
  private final ProgressView progress;
  private final int shards;
  private long nextMillis = Long.MIN_VALUE;

  public RollCaller(Predicate<TableName> included, ProgressView progress, int shards) {
    this.included = included;
    this.progress = progress;
    this.shards = shards;
  }

  /** The first of the absent tables, or null if no roll call is due. */
  @Nullable List<String> call(Session session, long nowMillis) {
    if (nowMillis < nextMillis) {
      return null;
    }
    List<Listing> tables = session.list();
    nextMillis =
        nowMillis + Math.clamp(tables.size() / TABLES_PER_MILLI, SHORTEST_MILLIS, LONGEST_MILLIS);
    Map<TableName, LaneProgress> lanes = new HashMap<>();
    progress.allLanes(shards).forEach(lane -> lanes.merge(lane.placement().table(), lane, LATEST));
    return tables.stream()
        .filter(table -> !accountsFor(lanes.get(table.name()), table))
        .map(Listing::name)
        .filter(included)
        .limit(RollCall.MOST_NAMES)
        .map(TableName::toString)
        .toList();
  }

  /** Reports trail the log, so a pending or failed lane may have been retired since. */
  static boolean accountsFor(@Nullable LaneProgress lane, Listing table) {
    return lane != null
        && switch (lane.state()) {
          case PENDING, RETIRED -> false;
          case FAILED -> lane.hasFailedFor(table.relation());
          case COPYING, REPAIRING, LIVE, STREAMING -> lane.relation() == table.relation();
        };
  }
}
