package dev.tidemark.config;

import dev.tidemark.table.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Patterns over {@code schema.table}, in which {@code *} stands for any run of characters. */
public final class TablePatterns {
  private final List<String> patterns;
  private final Set<String> plain = new HashSet<>();
  private final List<Pattern> wild = new ArrayList<>();

  public TablePatterns(List<String> patterns) {
    this.patterns = List.copyOf(patterns);
    for (String pattern : patterns) {
      if (pattern.contains("*")) {
        String expression =
            Arrays.stream(pattern.split("\\*+", -1))
                .map(Pattern::quote)
                .collect(Collectors.joining(".*"));
        wild.add(Pattern.compile(expression, Pattern.DOTALL));
      } else {
        plain.add(pattern);
      }
    }
  }

  public List<String> patterns() {
    return patterns;
  }

  public boolean matches(TableName table) {
    String name = table.toString();
    return plain.contains(name) || wild.stream().anyMatch(each -> each.matcher(name).matches());
  }

  @Override
  public String toString() {
    return patterns.toString();
  }
}
