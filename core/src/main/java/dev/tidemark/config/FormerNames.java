package dev.tidemark.config;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The names that each relation has had. They go by the catalog's order, so all nodes give the same
 * answer. Safe to share between threads.
 */
final class FormerNames {
  private final Catalog catalog;
  private final Map<Long, List<TableName>> names = new HashMap<>();
  private List<Catalog.Route> seen = List.of();

  FormerNames(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Those that came before this one, latest first. */
  synchronized List<TableName> of(long relation, TableName name) {
    if (!names.getOrDefault(relation, List.of()).contains(name)) {
      List<Catalog.Route> routes = catalog.routes();
      // A catalog that was lost and restored has another order.
      if (routes.size() < seen.size() || !routes.subList(0, seen.size()).equals(seen)) {
        names.clear();
        seen = List.of();
      }
      for (Catalog.Route route : routes.subList(seen.size(), routes.size())) {
        names
            .computeIfAbsent(route.relation(), _ -> new ArrayList<>(1))
            .add(route.placement().table());
      }
      seen = routes;
    }
    return names.getOrDefault(relation, List.of()).stream()
        .takeWhile(former -> !former.equals(name))
        .toList()
        .reversed();
  }
}
