package dev.tidemark.control;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.kafka.ExposedColumns;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.Purge;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** What Kafka holds of columns that were excluded only after their table had been captured. */
public final class ExcludedColumnCheck {
  private final Pipeline pipeline;
  private final Map<TableName, Tombstone> tombstones;
  private final Map<String, Placement> tables = new HashMap<>();
  private final Map<String, Set<String>> excluded = new HashMap<>();

  /** What a table emitted under a name that it no longer has counts as its own. */
  public ExcludedColumnCheck(Config config, Pipeline pipeline, Collection<Placement> chosen) {
    this.pipeline = pipeline;
    tombstones = pipeline.catalog().allTombstones();
    Map<Placement, Long> relations = new HashMap<>();
    for (Route route : pipeline.catalog().history()) {
      if (route.relation() != 0) {
        relations.put(route.placement(), route.relation());
      }
    }
    Map<Long, List<Placement>> names =
        relations.keySet().stream().collect(Collectors.groupingBy(relations::get));
    for (Placement table : chosen) {
      for (Placement name : names.getOrDefault(relations.get(table), List.of(table))) {
        if (name.equals(table) || isRetired(name)) {
          tables.put(name.table().toString(), name);
          excluded
              .computeIfAbsent(name.table().toString(), _ -> new TreeSet<>())
              .addAll(config.table(table.table()).excludeColumns());
        }
      }
    }
  }

  /** A line for each table whose topic has some. */
  public List<String> notes() {
    Purge purge = pipeline.purge();
    return exposures(purge).stream()
        .filter(exposure -> purge.remains(table(exposure), exposure))
        .map(exposure ->
            "earlier records of %s hold what is now excluded (%s); see tidemark purge"
                .formatted(exposure.table(), String.join(", ", exposure.columns())))
        .distinct()
        .toList();
  }

  /** Throws if one table's records cannot go without rows that consumers still need. */
  public Purge purge() {
    Purge purge = pipeline.purge();
    Set<Integer> shards = new TreeSet<>();
    for (ExposedColumns exposure : exposures(purge)) {
      Placement table = table(exposure);
      shards.addAll(table.shards());
      if (purge.hasTopic(table)) {
        requireCleanCopy(table, exposure);
        purge.includeOwn(table, exposure);
      }
      purge.includeEarly(table, exposure);
    }
    shards.forEach(shard -> purge.includeStaged(shard, () -> isCopying(shard)));
    return purge;
  }

  private boolean isCopying(int shard) {
    return pipeline.progress().shard(shard).stream()
        .flatMap(report -> report.lanes().stream())
        .anyMatch(
            lane -> lane.state() == TableState.COPYING || lane.state() == TableState.REPAIRING);
  }

  private void requireCleanCopy(Placement table, ExposedColumns exposure) {
    if (table.shared()) {
      throw new IllegalStateException(
          "%s shares its partition of %s with other tables' rows; start a pipeline with a new name, and destroy this one"
              .formatted(exposure.table(), table.topic()));
    }
    if (exposure.cleanSeq() == 0 || firstSeq(table, exposure.lane()) < exposure.cleanSeq()) {
      throw new IllegalStateException(
          "%s is not being copied without %s yet; restart the nodes with this config, or delete the topic %s if the table is gone or renamed"
              .formatted(exposure.table(), String.join(", ", exposure.columns()), table.topic()));
    }
  }

  private List<ExposedColumns> exposures(Purge purge) {
    return purge.exposures(name -> excluded.getOrDefault(name, Set.of()));
  }

  private boolean isRetired(Placement table) {
    List<LaneProgress> lanes = pipeline.progress().lanes(table);
    return lanes.isEmpty() || lanes.stream().anyMatch(lane -> lane.state() == TableState.RETIRED);
  }

  private long firstSeq(Placement table, int lane) {
    return pipeline.progress().lanes(table).stream()
        .filter(progress -> progress.lane() == lane)
        .mapToLong(LaneProgress::firstSeq)
        .findFirst()
        .orElseGet(() -> {
          Tombstone dead = tombstones.get(table.table());
          return dead == null ? 0 : dead.seqs().get(lane) + 1;
        });
  }

  private Placement table(ExposedColumns exposure) {
    return requireNonNull(tables.get(exposure.table()));
  }
}
