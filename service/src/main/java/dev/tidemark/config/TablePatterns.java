package dev.tidemark.config;

import dev.tidemark.table.TableName;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Patterns over {@code schema.table}, in which {@code *} stands for any run of characters. */
public final class TablePatterns {
  private static final Pattern NOISE = Pattern.compile("[\"\\\\\\h\\p{Cf}]");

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

  /** The table's own name if that is listed, or else the longest pattern that it matches. */
  Optional<String> closest(TableName table) {
    String name = table.toString();
    if (plain.contains(name)) {
      return Optional.of(name);
    }
    return wild.entrySet().stream()
        .filter(each -> each.getValue().matcher(name).matches())
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /**
   * A pattern that would match the table if case, spaces and quotes did not count, or if it were
   * read as other tools read theirs: as a list with commas, with SQL's {@code %}, or with a regular
   * expression's {@code \.} and {@code .*}.
   */
  Optional<String> nearMiss(TableName table) {
    String name = loosely(table.toString());
    return patterns.stream()
        .filter(pattern ->
            Arrays.stream(loosely(pattern).split(",", -1))
                .map(TablePatterns::withStars)
                .anyMatch(each ->
                    each.contains("*") ? compile(each).matcher(name).matches() : each.equals(name)))
        .findFirst();
  }

  /** In {@code public.*}, the dot is the schema's. */
  private static String withStars(String pattern) {
    String starred = pattern.replace(".*", "*");
    return (starred.contains(".") ? starred : pattern).replace('%', '*');
  }

  private static String loosely(String name) {
    return NOISE.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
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
