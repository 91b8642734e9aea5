package dev.tidemark.config;

import dev.tidemark.model.table.TableName;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Patterns over {@code schema.table}, in which {@code *} stands for any run of characters. */
public final class TablePatterns {
  private final List<String> patterns;
  private final Set<String> plain = new HashSet<>();
  private final Map<String, Pattern> wild =
      new TreeMap<>(
          Comparator.comparingInt(String::length)
              .reversed()
              .thenComparing(Comparator.naturalOrder()));

  public TablePatterns(List<String> patterns) {
    this.patterns = List.copyOf(patterns);
    for (String pattern : patterns) {
      if (pattern.contains("*")) {
        wild.put(pattern, compile(pattern));
      } else {
        plain.add(pattern);
      }
    }
  }

  public List<String> patterns() {
    return patterns;
  }

  public boolean matches(TableName table) {
    return closest(table).isPresent();
  }

  boolean matches(String name) {
    return closest(name).isPresent();
  }

  /** The table's own name if that is listed, or else the longest pattern that it matches. */
  Optional<String> closest(TableName table) {
    return closest(table.toString());
  }

  private Optional<String> closest(String name) {
    if (plain.contains(name)) {
      return Optional.of(name);
    }
    return wild.entrySet().stream()
        .filter(each -> each.getValue().matcher(name).matches())
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private static Pattern compile(String pattern) {
    return Pattern.compile(
        Arrays.stream(pattern.split("\\*+", -1))
            .map(Pattern::quote)
            .collect(Collectors.joining(".*")),
        Pattern.DOTALL);
  }

  @Override
  public String toString() {
    return patterns.toString();
  }
}
