package dev.tidemark.config;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.source.ExclusionMemory.Known;
import dev.tidemark.source.ExclusionRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Begins the records of withheld columns in a catalog of a release before 0.5.0. That release went
 * by names alone, and a name may have passed to another column since its nodes stopped.
 */
public final class EarlierExclusions {
  private EarlierExclusions() {}

  /** Must precede a node's roles. Does nothing once a relay of this release has run. */
  public static void record(
      Config config, Catalog catalog, Supplier<Map<TableName, Shape>> lastShapes) {
    if (catalog.binding().filter(EarlierExclusions::isEarlier).isEmpty()) {
      return;
    }
    Map<TableName, Long> relations = new HashMap<>();
    Map<Long, TableName> names = new TreeMap<>();
    for (Catalog.Route route : catalog.routes()) {
      relations.put(route.placement().table(), route.relation());
      names.put(route.relation(), route.placement().table());
    }
    ExclusionRules rules = config.exclusionRules();
    Known known = new CatalogMemory(config, catalog).read();
    Map<TableName, Shape> shapes = lastShapes.get();
    List<Withholding> records = new ArrayList<>();
    names.forEach((relation, name) -> {
      Withholding record = rules.recordOf(known, relation, name);
      Shape shape = shapes.get(name);
      if (relation != 0
          && relation.equals(relations.get(name))
          && shape != null
          && config.includes(name)
          && record.version() == 0
          && !rules.listed(record, name).isEmpty()) {
        List<String> emitted = shape.columns().stream().map(Column::name).toList();
        records.add(record.with(new Withholding.Upgrade(emitted, List.of())).next());
      }
    });
    // A record that another node has written first is the same.
    catalog.revise(records);
  }

  private static boolean isEarlier(Catalog.Binding bound) {
    return !bound.isUnknown()
        && bound.equals(new Catalog.Binding(bound.address(), bound.identity(), bound.epoch()));
  }
}
