package dev.tidemark.cluster.coordinator.tables;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The catalog's placements, and new ones for tables that have none. */
final class Placements {
  private final Catalog catalog;
  private final int shards;
  private final Map<TableName, Placement> placed = new TreeMap<>();

  private final Map<Long, Set<TableName>> names = new HashMap<>();

  Placements(Catalog catalog, int shards) {
    this.catalog = catalog;
    this.shards = shards;
    refresh();
  }

  /** Takes in the tables that the relay has placed, and lets go of those that were buried. */
  void refresh() {
    List<Route> routes = catalog.routes();
    placed.clear();
    names.clear();
    remember(routes);
  }

  /** Whether the pipeline has never had a table. */
  boolean isNew() {
    return placed.isEmpty() && catalog.tombstones().isEmpty();
  }

  /** The marks that let these tables go on from earlier ones of their names. */
  List<Mark> revivals(List<Placement> tables) {
    Map<TableName, Tombstone> tombstones = tables.isEmpty() ? Map.of() : catalog.tombstones();
    return tables.stream()
        .map(table -> tombstones.get(table.table()))
        .filter(Objects::nonNull)
        .<Mark>map(Mark.Revive::new)
        .toList();
  }

  Collection<Placement> all() {
    return placed.values();
  }

  boolean isRouted(long relation) {
    return names.containsKey(relation);
  }

  boolean hadOtherName(long relation, TableName name) {
    return names.getOrDefault(relation, Set.of()).stream().anyMatch(other -> !other.equals(name));
  }

  @Nullable Placement of(TableName table) {
    return placed.get(table);
  }

  /**
   * Places, for good, each of these tables that has no placement and fits the shards.
   *
   * @param routed whether one's rows may reach the journal even before it is started
   */
  void place(
      Collection<Listing> tables,
      Config config,
      Predicate<TableName> routed,
      Predicate<Listing> keyed) {
    List<Listing> homeless = new ArrayList<>(tables);
    homeless.removeIf(table -> placed.containsKey(table.name()));
    homeless.removeIf(table -> config.table(table.name()).partitions() > shards);
    if (homeless.isEmpty()) {
      return;
    }
    ShardChooser placer = new ShardChooser(shards, tables, placed);
    homeless.sort(Comparator.comparingDouble(table -> -placer.weight(table)));
    Map<TableName, Set<TableName>> byRoot =
        tables.stream()
            .filter(table -> !table.parents().isEmpty())
            .collect(
                groupingBy(table -> table.parents().getLast(), mapping(Listing::name, toSet())));
    List<Route> added = new ArrayList<>();
    List<Placement> known = new ArrayList<>(placed.values());
    for (Listing table : homeless) {
      List<Integer> lanes = placer.place(table, config.table(table.name()).partitions());
      known.add(
          ShardChooser.place(
              config,
              table.name(),
              table.parents(),
              lanes,
              shards,
              () -> known,
              () ->
                  table.parents().isEmpty()
                      ? Set.of()
                      : byRoot.getOrDefault(table.parents().getLast(), Set.of()),
              () -> keyed.test(table)));
      added.add(new Route(routed.test(table.name()) ? table.relation() : 0, known.getLast()));
    }
    route(added);
  }

  /** Takes back the buried tables whose topics have lost records, so that an operator sees them. */
  void exhume(ProgressView progress) {
    route(
        IntStream.range(0, shards)
            .mapToObj(progress::shard)
            .flatMap(Optional::stream)
            .flatMap(report -> report.lanes().stream())
            .filter(lane -> lane.state() == TableState.FAILED && !lane.retry())
            .filter(lane -> !placed.containsKey(lane.placement().table()))
            .map(lane -> new Route(0, lane.placement()))
            .distinct()
            .toList());
  }

  /**
   * Makes sure that the catalog has these routes. One that was restored may have forgotten some.
   */
  void route(List<Route> needed) {
    if (!needed.isEmpty()) {
      remember(catalog.add(needed));
    }
  }

  private void remember(List<Route> known) {
    known.forEach(route ->
        names
            .computeIfAbsent(route.relation(), _ -> new HashSet<>())
            .add(route.placement().table()));
    known.forEach(route -> placed.put(route.placement().table(), route.placement()));
  }
}
