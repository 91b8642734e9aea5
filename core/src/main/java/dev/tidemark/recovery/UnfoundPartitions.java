package dev.tidemark.recovery;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Suspects;
import dev.tidemark.source.Session.Listing;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Records which tables a left-out partition may have become, unless a new epoch finds its name with
 * its id. Its rows are still in its root's topic, so the coordinator stops each of those tables
 * rather than add a second copy. A name alone proves nothing, as two partitions may have traded
 * theirs in the history that was lost.
 *
 * @param listed all the source's tables
 * @param records the catalog's from before the new epoch; null if they are lost
 */
record UnfoundPartitions(
    LeftRowRules rules, List<Listing> listed, @Nullable Map<TableName, TableRecord> records) {

  /** {@code lanes} are the last reports of all lanes that have ever ended, the latest last. */
  void record(Turn turn, List<LaneProgress> lanes) {
    Map<TableName, Suspects> suspects = suspects(lanes);
    turn.update(
        suspects.keySet(),
        (name, record) -> record == null ? null : record.suspecting(suspects.get(name)));
  }

  Map<TableName, Suspects> suspects(List<LaneProgress> lanes) {
    Collection<LaneProgress> latest = LeftRowRules.latestStarted(lanes);
    Map<TableName, Set<Long>> started =
        latest.stream()
            .collect(
                groupingBy(
                    lane -> lane.placement().table(), mapping(LaneProgress::relation, toSet())));
    Map<TableName, List<Listing>> byRoot =
        listed.stream()
            .filter(table -> !table.parents().isEmpty())
            .collect(groupingBy(table -> table.parents().getLast()));
    Map<TableName, Suspects> suspects = new TreeMap<>();
    for (LaneProgress lane : latest) {
      Placement table = lane.placement();
      if (!table.parents().isEmpty() && isUnfound(lane)) {
        // Its root may have been renamed too.
        List<Long> relations =
            byRoot.getOrDefault(table.parents().getLast(), listed).stream()
                .filter(other -> !other.parents().isEmpty())
                .filter(other -> mayBe(lane, other, started.getOrDefault(other.name(), Set.of())))
                .map(Listing::relation)
                .toList();
        if (!relations.isEmpty()) {
          suspects.put(table.table(), new Suspects(table.topic(), relations));
        }
      }
    }
    return suspects;
  }

  private boolean isUnfound(LaneProgress lane) {
    Placement table = lane.placement();
    TableName name = table.table();
    return table.tie() != null
        && lane.digest().rows() != 0
        && !name.equals(rules.names().get(lane.relation()))
        // The rows of an ignored drop are meant to stay beside later partitions.
        && (!lane.ignoresDrops() || !rules.config().includes(name))
        && rules.stay(name, table.parents(), lane);
  }

  /** {@code startedIds} are those with which the other table's name was last started. */
  private boolean mayBe(LaneProgress left, Listing other, Set<Long> startedIds) {
    if (other.relation() == left.relation()) {
      return true;
    }
    if (startedIds.contains(other.relation())) {
      return false;
    }
    if (records == null) {
      return true;
    }
    TableRecord record = records.get(left.placement().table());
    if (rules.hasItsSource()) {
      return record != null && record.possibleOwners().anyMatch(id -> id == other.relation());
    }
    // After its drop, its rows stood beside those of every partition that was started.
    boolean wasDropped = record == null || record.isBuried();
    return !wasDropped || startedIds.isEmpty();
  }
}
