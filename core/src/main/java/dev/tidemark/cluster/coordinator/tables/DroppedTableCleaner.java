package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Has dropped tables forgotten, so that what is saved, reported and routed does not grow with every
 * partition that ever was. The tombstone comes first and the mark second, so whoever gives the name
 * to a new lane after that mark finds the tombstone.
 *
 * <p>A name is kept while any relation that had it exists. That relation could get the name back,
 * and keeps its excluded columns by it.
 */
final class DroppedTableCleaner {
  /**
   * A table goes at the second look that finds it dead, so reports show it as retired till then.
   */
  private static final long INTERVAL_MILLIS = 5000;

  private final Session session;
  private final Catalog catalog;
  private final ProgressView progress;
  private final int shards;
  private Set<Tombstone> dead = Set.of();
  private long nextMillis = Long.MIN_VALUE;

  DroppedTableCleaner(Session session, Catalog catalog, ProgressView progress, int shards) {
    this.session = session;
    this.catalog = catalog;
    this.progress = progress;
    this.shards = shards;
  }

  /** Returns the tables that it has buried. {@code listed} is every table of the source. */
  List<TableName> step(List<Listing> listed, long nowMillis) {
    if (nowMillis < nextMillis) {
      return List.of();
    }
    nextMillis = nowMillis + INTERVAL_MILLIS;
    archive();
    // By the second look, a relation that was made just after the first list is in a list.
    List<Tombstone> found = find(listed);
    List<Tombstone> due = found.stream().filter(dead::contains).toList();
    dead = Set.copyOf(found);
    if (!due.isEmpty()) {
      catalog.bury(due);
      session.mark(due.stream().map(each -> new Mark.Forget(each).encode()).toList());
    }
    return due.stream().map(each -> each.placement().table()).toList();
  }

  /** The reports are read last, so a lane that they lack has left its last report in Kafka. */
  private void archive() {
    Map<TableName, Tombstone> forgotten = new HashMap<>(catalog.tombstones());
    for (int shard = 0; shard < shards; shard++) {
      progress
          .shard(shard)
          .ifPresentOrElse(
              report -> report.lanes().forEach(lane -> forgotten.remove(lane.placement().table())),
              forgotten::clear);
    }
    catalog.archive(Set.copyOf(forgotten.values()));
  }

  /** Goes by the lanes, as a predecessor may have buried a table and died before its mark. */
  private List<Tombstone> find(List<Listing> listed) {
    Map<TableName, List<LaneProgress>> lanes = new TreeMap<>();

    for (int shard = 0; shard < shards; shard++) {
      ShardProgress report = progress.shard(shard).orElse(ShardProgress.none(shard));
      for (LaneProgress lane : report.lanes()) {
        lanes.computeIfAbsent(lane.placement().table(), _ -> new ArrayList<>()).add(lane);
      }
    }
    listed.forEach(table -> lanes.remove(table.name()));
    if (lanes.isEmpty()) {
      return List.of();
    }
    Set<Long> existing = listed.stream().map(Listing::relation).collect(Collectors.toSet());
    Map<TableName, TableRecord> records = catalog.tables();
    List<Tombstone> found = new ArrayList<>();
    lanes.forEach((name, own) -> {
      TableRecord record = records.get(name);
      // Lanes of an earlier placement go first.
      if (record == null
          || record.leaving() != null
          || record.possibleOwners().anyMatch(existing::contains)
          || own.stream()
              .anyMatch(lane -> !lane.placement().id().equals(record.placement().id()))) {
        return;
      }
      Tombstone table =
          record.isBuried()
              ? record.tombstone()
              : Tombstone.of(record.placement(), record.relations());
      if (table == null) {
        return;
      }
      // A new epoch also buries the former name of a table, and a late mark can give that a lane.
      List<Long> gone = table.relations().stream().filter(one -> !existing.contains(one)).toList();
      if (record.isBuried()
          || (gone.equals(table.relations()) && isRetired(record.placement(), own))) {
        found.add(withSeqs(table.withRelations(gone), own));
      }
    });
    return found;
  }

  private static boolean isRetired(Placement table, List<LaneProgress> lanes) {
    return lanes.size() == table.lanes()
        && lanes.stream().allMatch(lane -> lane.state() == TableState.RETIRED);
  }

  static Tombstone withSeqs(Tombstone table, List<LaneProgress> lanes) {
    Tombstone raised = table;
    for (LaneProgress lane : lanes) {
      raised = lane.raise(raised);
    }
    return raised;
  }
}
