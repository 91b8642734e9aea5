package dev.tidemark.config;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.source.ExclusionMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The catalog, as exclusions need it. Former names matter only to a config with lists. */
public record CatalogMemory(Config config, Catalog catalog) implements ExclusionMemory {
  @Override
  public Known read() {
    Map<Long, Withholding> byRelation = new HashMap<>();
    Map<TableName, Withholding> byName = new HashMap<>();
    Map<TableName, Withholding> byFormerName = new HashMap<>();
    Map<String, Set<String>> aliases = new HashMap<>();
    Map<String, Set<String>> suspects = new HashMap<>();
    for (Withholding record : catalog.withholdings()) {
      byRelation.put(record.relation(), record);
      byName.put(record.name(), record);
      record.formerNames().forEach(former -> byFormerName.put(former, record));
      for (Withholding.Withheld column : record.traces()) {
        String cause = column.listedAs();
        if (cause != null && column.isAlias()) {
          aliases.computeIfAbsent(cause, _ -> new HashSet<>()).add(column.name());
        }
        if (column.isSuspect()) {
          for (String listed : config.exclusionRules().listed(record, record.name())) {
            suspects.computeIfAbsent(listed, _ -> new HashSet<>()).add(column.name());
          }
        }
      }
    }
    byFormerName.forEach(byName::putIfAbsent);
    Map<Long, List<TableName>> names = new HashMap<>();
    if (config.excludesColumns()) {
      for (Catalog.Route route : catalog.routes()) {
        names
            .computeIfAbsent(route.relation(), _ -> new ArrayList<>(1))
            .add(route.placement().table());
      }
    }
    return new Known(byRelation, byName, names, aliases, suspects);
  }

  @Override
  public boolean revise(List<Withholding> records) {
    return catalog.revise(records);
  }

  @Override
  public boolean isRouted(long relation, TableName name) {
    return catalog.routes().stream()
        .anyMatch(route -> route.relation() == relation && route.placement().table().equals(name));
  }
}
