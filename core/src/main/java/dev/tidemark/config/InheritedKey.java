package dev.tidemark.config;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.table.TableName;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A key of the {@code [tables]} sections that a partition also takes from the tables above it. */
public final class InheritedKey<T> {
  private final Map<String, T> bySection;
  private final TablePatterns sections;

  InheritedKey(Map<String, T> bySection) {
    this.bySection = new TreeMap<>(bySection);
    sections = new TablePatterns(List.copyOf(this.bySection.keySet()));
  }

  /** {@code sections} is the table that holds them all. */
  static <T> InheritedKey<T> parse(Section sections, String key, Function<Section, T> value) {
    Map<String, T> values = new TreeMap<>();
    for (String table : sections.keys()) {
      if (sections.section(table).keys().contains(key)) {
        values.put(table, value.apply(sections.section(table)));
      }
    }
    return new InheritedKey<>(values);
  }

  /** {@code parents} begins with the nearest. */
  public Optional<T> of(TableName table, List<TableName> parents) {
    return section(table, parents).map(section -> requireNonNull(bySection.get(section)));
  }

  /**
   * A pattern that also matches the parent is no closer to the table than the parent's own name.
   */
  Optional<String> section(TableName table, List<TableName> parents) {
    Optional<String> own = sections.closest(table);
    if (parents.isEmpty()) {
      return own;
    }
    TableName parent = parents.getFirst();
    return own.filter(section -> !new TablePatterns(List.of(section)).matches(parent))
        .or(() -> section(parent, parents.subList(1, parents.size())));
  }

  void forEach(BiConsumer<String, T> action) {
    bySection.forEach(action);
  }

  Collection<T> values() {
    return bySection.values();
  }
}
