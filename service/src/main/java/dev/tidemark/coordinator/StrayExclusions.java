package dev.tidemark.coordinator;

import dev.tidemark.config.Config;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.table.Column;
import dev.tidemark.table.Shape;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The excluded columns of sections that name no table. Such a section may be misspelt, or name a
 * partitioned table, whose rows are in tables of other names. A new table with one of its columns
 * may be the one that was meant, and output cannot be taken back.
 */
record StrayExclusions(Config config, Map<String, Set<String>> bySection) {
  static StrayExclusions among(Config config, List<Listing> tables) {
    Map<String, Set<String>> stray = new TreeMap<>();
    config.tables().forEach((section, table) -> stray.put(section, table.excludeColumns()));
    stray.values().removeIf(Set::isEmpty);
    if (!stray.isEmpty()) {
      tables.forEach(table -> stray.remove(table.name().toString()));
    }
    return new StrayExclusions(config, stray);
  }

  boolean isEmpty() {
    return bySection.isEmpty();
  }

  /** Why a table that has never been started must not be. */
  Optional<String> objection(Shape shape) {
    if (config.tables().containsKey(shape.name().toString())) {
      return Optional.empty();
    }
    for (Map.Entry<String, Set<String>> section : bySection.entrySet()) {
      for (Column column : shape.columns()) {
        if (section.getValue().contains(column.name())) {
          return Optional.of(
              ("%s has the column %s, which [tables.\"%s\"] excludes, and that names no table with"
                      + " rows of its own; correct that section, or give %1$s one")
                  .formatted(shape.name(), column.name(), section.getKey()));
        }
      }
    }
    return Optional.empty();
  }
}
