package dev.tidemark.recovery;

import static java.util.stream.Collectors.toMap;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says whose rows a new epoch leaves in their topic. Such a lane gets no debt, so nothing can
 * delete them unasked, and its tombstone closes the name to a later debezium table.
 *
 * @param names of all the source's tables, by relation
 * @param hasItsSource whether the source is known not to have been restored. If it may have been,
 *     an id can be another table's, and counts only together with its name.
 */
record LeftRowRules(
    Config config, Map<Long, TableName> names, boolean hasItsSource, Map<TableName, Long> listed) {
  LeftRowRules(Config config, Map<Long, TableName> names, boolean hasItsSource) {
    this(
        config,
        names,
        hasItsSource,
        names.entrySet().stream()
            .collect(toMap(Map.Entry::getValue, Map.Entry::getKey, Math::max)));
  }

  /** {@code last} is the lane's latest report, if any is left. */
  boolean stay(TableName table, List<TableName> parents, @Nullable LaneProgress last) {
    if (last != null
        && (last.closed() || last.state() == TableState.RETIRED)
        && !last.inherited()) {
      boolean isOnlyLeftOut =
          last.state() == TableState.RETIRED && !last.ignoresDrops() && hasItsName(last);
      // Only a debt carries a doubt on, and that ends in a stop of its own.
      return last.leavesRows() && !isOnlyLeftOut && !(last.doubted() && last.relation() == 0);
    }
    if (last == null || last.relation() == 0) {
      boolean isDeleting = last != null && last.disowned() && !last.inherited();
      return !isDeleting
          && !listed.containsKey(table)
          && ignoresDrops(table, parents, last)
          && (last == null || !isRenamed(last));
    }
    // The log has shown a truncate or a rename, after which the rows go in any case.
    return !last.disowned()
        && !hasItsName(last)
        && (!config.includes(table) || (ignoresDrops(table, parents, last) && !isRenamed(last)));
  }

  /**
   * The lanes that have left rows in a root's topic, and whose table still exists.
   *
   * @param lanes the last reports of all lanes that have ever ended, the latest last
   */
  Map<TableName, LaneProgress> ofExistingTables(List<LaneProgress> lanes) {
    Map<TableName, LaneProgress> existing = new TreeMap<>();
    for (LaneProgress lane : latestStarted(lanes)) {
      Placement table = lane.placement();
      if (table.tie() != null
          && lane.digest().rows() != 0
          && names.containsKey(lane.relation())
          && (hasItsName(lane) || !listed.containsKey(table.table()))
          && stay(table.table(), table.parents(), lane)) {
        existing.put(table.table(), lane);
      }
    }
    return existing;
  }

  /**
   * The id that the table of a lane's rows has in the new epoch, by which the coordinator can tell
   * its rename from its drop. Zero if it is not known.
   */
  long ownerOf(TableName table, @Nullable LaneProgress last) {
    long known = last == null ? 0 : last.owner();
    return hasItsSource && known != 0
        ? known
        : listed.getOrDefault(table, names.containsKey(known) ? 0 : known);
  }

  /** Of each lane, the last of these reports that knows its table's id. */
  static Collection<LaneProgress> latestStarted(List<LaneProgress> lanes) {
    Map<Placement.Slot, LaneProgress> latest = new TreeMap<>();
    lanes.stream()
        .filter(lane -> lane.relation() != 0)
        .forEach(lane -> latest.put(lane.slot(), lane));
    return latest.values();
  }

  private boolean hasItsName(LaneProgress lane) {
    return lane.placement().table().equals(names.get(lane.relation()));
  }

  private boolean isRenamed(LaneProgress lane) {
    return hasItsSource && names.containsKey(lane.owner());
  }

  /** A pattern yields to a parent that only the lane knew of. */
  private boolean ignoresDrops(
      TableName table, List<TableName> parents, @Nullable LaneProgress last) {
    return config.ignoresDrops(table, parents, List.of())
        || (last != null && last.ignoresDrops() && !config.namesOnDrop(table));
  }
}
