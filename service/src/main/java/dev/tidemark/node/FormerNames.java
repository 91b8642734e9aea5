package dev.tidemark.node;

import dev.tidemark.journal.Catalog;
import dev.tidemark.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The names that each relation has had. They go by the catalog's order, which never changes, so all
 * nodes give the same answer. Safe to share between threads.
 */
final class FormerNames {
  private final Catalog catalog;
  private final Map<Long, List<TableName>> names = new HashMap<>();
  private int routesSeen;

  FormerNames(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Those that came before this one, latest first. */
  synchronized List<TableName> of(long relation, TableName name) {
    if (!names.getOrDefault(relation, List.of()).contains(name)) {
      List<Catalog.Route> routes = catalog.routes();
      for (Catalog.Route route : routes.subList(routesSeen, routes.size())) {
        names
            .computeIfAbsent(route.relation(), _ -> new ArrayList<>(1))
            .add(route.placement().table());
      }
      routesSeen = routes.size();
    }
    return names.getOrDefault(relation, List.of()).stream()
        .takeWhile(former -> !former.equals(name))
        .toList()
        .reversed();
  }
}
