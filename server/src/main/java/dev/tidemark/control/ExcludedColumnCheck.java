package dev.tidemark.control;

import dev.tidemark.config.CatalogMemory;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.kafka.ExposedColumns.Exposure;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.Purge;
import dev.tidemark.kafka.SoughtLane;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.source.ExclusionMemory;
import dev.tidemark.source.ExclusionRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** What Kafka holds of columns that were excluded only after their table had been captured. */
public final class ExcludedColumnCheck {
  private final Pipeline pipeline;
  private final Map<TableName, Tombstone> tombstones;
  private final Map<Placement, Set<String>> excluded = new HashMap<>();
  private final Map<Placement, Map<String, List<String>>> heirs = new HashMap<>();

  private final Set<Placement> alwaysExcluded = new HashSet<>();
  private final Families families = new Families();

  /** The tables that were asked for, under all their names. The rest only tell of renames. */
  private final Set<Placement> wanted = new HashSet<>();

  /** With every name that an excluded column may have had in the table's topic. */
  private final Map<Placement, Set<String>> sought = new LinkedHashMap<>();

  /** What a table emitted under a name that it no longer has counts as its own. */
  public ExcludedColumnCheck(Config config, Pipeline pipeline, Collection<Placement> chosen) {
    this.pipeline = pipeline;
    tombstones = pipeline.catalog().allTombstones();
    Map<Placement, Long> relations = new HashMap<>();
    Map<Long, List<Placement>> homes = new HashMap<>();
    Map<TableName, Placement> placements = new HashMap<>();
    for (Route route : pipeline.catalog().history()) {
      placements.put(route.placement().table(), route.placement());
      if (route.relation() != 0) {
        relations.put(route.placement(), route.relation());
        homes.computeIfAbsent(route.relation(), _ -> new ArrayList<>()).add(route.placement());
      }
    }
    List<List<TableName>> formerNames = pipeline.catalog().formerNames();
    ExclusionRules rules = config.exclusionRules();
    ExclusionMemory.Known known = new CatalogMemory(config, pipeline.catalog()).read();
    chosen.forEach(table -> placements.put(table.table(), table));
    formerNames.forEach(families::join);
    homes.values().forEach(ofOne -> families.join(ofOne.stream().map(Placement::table).toList()));
    for (Placement table : placements.values()) {
      table.parents().forEach(parent -> families.join(List.of(parent, table.table())));
    }
    Set<Placement> asked = Set.copyOf(chosen);
    for (Placement table : families.widen(chosen, placements.values())) {
      Long relation = relations.get(table);
      Optional<Withholding> record =
          relation == null
              ? Optional.ofNullable(known.byName().get(table.table()))
              : Optional.of(rules.recordOf(known, relation, table.table()));
      Set<String> listed =
          record
              .map(one -> rules.listed(one, table.table()))
              .orElse(rules.lists().apply(table.table()));
      excluded.put(table, listed);
      record.ifPresent(one -> heirs.put(table, one.heirs()));
      record
          .filter(one -> one.heirs().isEmpty() && isReviewed(one, listed))
          .ifPresent(_ -> alwaysExcluded.add(table));
      Set<String> names = new TreeSet<>(listed);
      record.stream()
          .flatMap(one -> one.columns().stream())
          .filter(column -> column.inForce() && column.listedAs() != null)
          .forEach(column -> names.add(column.name()));
      List<Placement> own =
          allNames(homes.getOrDefault(relation, List.of(table)), formerNames).stream()
              .map(placements::get)
              .filter(Objects::nonNull)
              .filter(home -> asked.contains(table) || !wanted.contains(home))
              .toList();
      own.forEach(home -> sought.computeIfAbsent(home, _ -> new TreeSet<>()).addAll(names));
      if (asked.contains(table)) {
        wanted.addAll(own);
      }
    }
    sought.values().removeIf(Set::isEmpty);
  }

  /** Whether the coordinator has seen these columns, and so has recorded any heirs. */
  private static boolean isReviewed(Withholding record, Set<String> listed) {
    return record.order().containsAll(listed);
  }

  /** Only a name leads from one history of the source to the one before. */
  private static Set<TableName> allNames(List<Placement> homes, List<List<TableName>> former) {
    Set<TableName> names = new LinkedHashSet<>();
    homes.forEach(home -> names.add(home.table()));
    for (List<TableName> ofOneTable : former.reversed()) {
      if (ofOneTable.stream().anyMatch(names::contains)) {
        names.addAll(ofOneTable);
      }
    }
    return names;
  }

  /** A line for each table that has some in its topic or in early. */
  public List<String> notes() {
    return exposures().stream()
        .filter(exposure -> exposure.remains() || exposure.doubt() != null)
        .map(exposure ->
            "earlier records of %s %s what is now excluded (%s); see tidemark purge"
                .formatted(
                    exposure.lane().name(),
                    exposure.remains() ? "hold" : "may hold",
                    columns(exposure.lane())))
        .distinct()
        .toList();
  }

  /** Throws if one table's records cannot go without rows that consumers still need. */
  public Purge purge() {
    Purge purge = pipeline.purge();
    Set<Integer> shards = new TreeSet<>();
    for (Exposure exposure : exposures()) {
      requireCleanCopy(exposure);
      purge.include(exposure);
      shards.addAll(exposure.lane().table().shards());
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

  private void requireCleanCopy(Exposure exposure) {
    SoughtLane lane = exposure.lane();
    if (lane.table().shared() && exposure.ownCut() > 0) {
      throw new IllegalStateException(
          "%s shares its partition of %s with other tables' rows; start a pipeline with a new name, and destroy this one"
              .formatted(lane.name(), lane.table().topic()));
    }
    if (!exposure.copied()) {
      throw new IllegalStateException(
          "%s is not being copied without %s yet; restart the nodes with this config, then run tidemark resnapshot --fresh if this stays, or delete the topic %s if the table is gone or renamed"
              .formatted(lane.name(), columns(lane), lane.table().topic()));
    }
  }

  private static String columns(SoughtLane lane) {
    return String.join(", ", lane.excluded().isEmpty() ? lane.former() : lane.excluded());
  }

  private List<Exposure> exposures() {
    List<SoughtLane> lanes = new ArrayList<>();
    List<SoughtLane> relatives = new ArrayList<>();
    sought.forEach((table, names) -> {
      for (int index = 0; index < table.lanes(); index++) {
        (wanted.contains(table) ? lanes : relatives).add(lane(table, index, names));
      }
    });
    return pipeline.exposedColumns().among(lanes, relatives);
  }

  private SoughtLane lane(Placement table, int index, Set<String> names) {
    LaneProgress lane =
        pipeline.progress().lanes(table).stream()
            .filter(one -> one.lane() == index)
            .findFirst()
            .orElse(null);
    var lineage =
        new SoughtLane.Lineage(
            families.of(table.table()),
            lane == null || lane.state() == TableState.RETIRED || lane.retracting(),
            alwaysExcluded.contains(table));
    if (lane == null) {
      Tombstone dead = tombstones.get(table.table());
      long seq = dead == null ? 0 : dead.seqs().get(index);
      return new SoughtLane(
          table,
          index,
          names,
          Set.of(),
          Map.of(),
          0,
          0,
          seq,
          seq + 1,
          Long.MAX_VALUE,
          false,
          lineage);
    }
    Set<String> never =
        lane.state() == TableState.RETIRED ? names : excluded.getOrDefault(table, Set.of());
    Set<String> former = new TreeSet<>(names);
    former.removeAll(never);
    boolean awaitsStart =
        lane.state() == TableState.PENDING
            || lane.state() == TableState.FAILED
            || lane.retracting();
    // A lane announces its gap only when it starts again.
    LaneProgress.Gap gap =
        awaitsStart
            ? new LaneProgress.Gap(Long.MAX_VALUE, Long.MAX_VALUE)
            : Objects.requireNonNullElse(lane.gap(), new LaneProgress.Gap(0, 0));
    return new SoughtLane(
        table,
        index,
        never,
        former,
        heirs.getOrDefault(table, Map.of()),
        gap.from(),
        gap.to(),
        lane.seq(),
        lane.firstSeq(),
        lane.earlySeq(),
        awaitsStart,
        lineage);
  }
}
