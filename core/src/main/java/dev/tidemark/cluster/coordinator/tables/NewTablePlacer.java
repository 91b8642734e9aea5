package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.CatalogMemory;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.relay.NewTableFilter;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Places new tables for the relay, by the rules that the coordinator will apply when it starts
 * them. Either may come first, as the catalog's first word on a table stands.
 */
public record NewTablePlacer(Config config, Catalog catalog, int shards) implements NewTableFilter {

  @Override
  public Map<Long, Admitted> admit(List<Created> tables) {
    // With no list of tables, each exclusion counts as a stray, and so errs towards holding back.
    ExclusionGuard exclusions =
        ExclusionGuard.among(config, List.of()).withAliases(new CatalogMemory(config, catalog));
    List<Created> admitted =
        tables.stream()
            .filter(
                table -> config.includes(table.shape().name()) && exclusions.admits(table.shape()))
            .filter(table -> config.table(table.shape().name()).partitions() <= shards)
            .toList();
    List<Route> routes = catalog.add(admitted.stream().map(this::route).toList());
    Map<TableName, Tombstone> tombstones = catalog.tombstones();
    Map<Long, Admitted> captures = new HashMap<>();
    for (int index = 0; index < admitted.size(); index++) {
      Shape table = admitted.get(index).shape();
      Settings settings = config.settings(table.name(), admitted.get(index).parents(), List.of());
      Placement placement = routes.get(index).placement();
      captures.put(
          table.relation(),
          new Admitted(
              new Capture(table, placement, settings, List.of()), tombstones.get(table.name())));
    }
    return captures;
  }

  @Override
  public List<Created> withoutForgotten(List<Created> tables) {
    Set<Long> routed = catalog.routes().stream().map(Route::relation).collect(Collectors.toSet());
    List<Shape> unrouted =
        tables.stream()
            .map(Created::shape)
            .filter(one -> !routed.contains(one.relation()) && config.includes(one.name()))
            .toList();
    Map<TableName, Tombstone> recent = catalog.tombstones();
    Map<TableName, Tombstone> buried =
        unrouted.stream().map(Shape::name).allMatch(recent::containsKey)
            ? recent
            : catalog.allTombstones();
    return tables.stream()
        .filter(table -> !(unrouted.contains(table.shape()) && isAmong(table.shape(), buried)))
        .toList();
  }

  private static boolean isAmong(Shape table, Map<TableName, Tombstone> buried) {
    Tombstone namesake = buried.get(table.name());
    return namesake != null && namesake.relations().contains(table.relation());
  }

  @Override
  public Optional<Boolean> keepsOnDrop(Placement table) {
    return config.keepsOnDrop(table);
  }

  /** A new table has no size to go by, so its name picks the shards. */
  private Route route(Created table) {
    TableName name = table.shape().name();
    List<Integer> lanes = ShardChooser.byName(name, config.table(name).partitions(), shards);
    return new Route(
        table.shape().relation(),
        ShardChooser.place(
            config,
            name,
            table.parents(),
            lanes,
            shards,
            () -> catalog.routes().stream().map(Route::placement).toList(),
            () ->
                catalog.routes().stream()
                    .filter(route -> table.sibling() != 0 && route.relation() == table.sibling())
                    .map(route -> route.placement().table())
                    .collect(Collectors.toSet()),
            () -> !table.shape().key().isEmpty()));
  }
}
