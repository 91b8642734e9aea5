package dev.tidemark.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session.Listing;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Records which tables a left-out partition may have become, if a new epoch finds neither its name
 * nor its id. Its rows are still in its root's topic, so the coordinator stops each of those tables
 * rather than add a second copy.
 *
 * @param listed all the source's tables
 * @param trusted the catalog's records from before the new epoch; null if it is lost, or if its ids
 *     may be those of another history of the source
 */
record UnfoundPartitions(
    LeftRowRules rules, List<Listing> listed, @Nullable Map<TableName, TableRecord> trusted) {

  /** {@code lanes} are the last reports of all lanes that have ever ended, the latest last. */
  void record(Turn turn, List<LaneProgress> lanes) {
    Collection<LaneProgress> latest = LeftRowRules.latestStarted(lanes);
    Set<TableName> started = latest.stream().map(lane -> lane.placement().table()).collect(toSet());
    Map<TableName, List<Listing>> byRoot =
        listed.stream()
            .filter(table -> !table.parents().isEmpty())
            .collect(groupingBy(table -> table.parents().getLast()));
    Map<TableName, List<Long>> suspects = new TreeMap<>();
    for (LaneProgress lane : latest) {
      List<TableName> parents = lane.placement().parents();
      if (!parents.isEmpty() && isUnfound(lane)) {
        // Its root may have been renamed too.
        List<Long> strangers =
            byRoot.getOrDefault(parents.getLast(), listed).stream()
                .filter(table -> !table.parents().isEmpty() && !started.contains(table.name()))
                .map(Listing::relation)
                .toList();
        // One that still has its id is recognized by that.
        if (!strangers.isEmpty() && !strangers.contains(lane.relation())) {
          suspects.put(lane.placement().table(), strangers);
        }
      }
    }
    turn.update(
        suspects.keySet(),
        (name, record) ->
            record == null ? null : record.suspecting(requireNonNull(suspects.get(name))));
  }

  private boolean isUnfound(LaneProgress lane) {
    Placement table = lane.placement();
    TableName name = table.table();
    return table.tie() != null
        && lane.digest().rows() != 0
        && !rules.listed().containsKey(name)
        // The rows of an ignored drop are meant to stay beside later partitions.
        && (!lane.ignoresDrops() || !rules.config().includes(name))
        && rules.stay(name, table.parents(), lane)
        && mayExist(name);
  }

  private boolean mayExist(TableName name) {
    if (trusted == null) {
      return true;
    }
    TableRecord record = trusted.get(name);
    return record != null
        && record.admission() != null
        && record.admission().possibleRelations().anyMatch(rules.names()::containsKey);
  }
}
