package dev.tidemark.config;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.function.Function;

/** Finds what a user may have meant. */
public final class Spelling {
  private Spelling() {}

  /** {@code "; did you mean X?"} for the nearest candidate, or nothing if none is near. */
  public static String suggestion(String typed, Collection<String> candidates) {
    String lower = typed.toLowerCase(Locale.ROOT);
    int limit = Math.max(2, typed.length() / 3);
    Function<String, Integer> distance = word -> distance(lower, word.toLowerCase(Locale.ROOT));
    return candidates.stream()
        .filter(word -> distance.apply(word) <= limit)
        .min(Comparator.comparing(distance).thenComparing(Comparator.naturalOrder()))
        .map(word -> "; did you mean " + word + "?")
        .orElse("");
  }

  private static int distance(String left, String right) {
    int[] above = new int[right.length() + 1];
    Arrays.setAll(above, column -> column);
    for (int row = 0; row < left.length(); row++) {
      int[] current = new int[above.length];
      current[0] = row + 1;
      for (int column = 0; column < right.length(); column++) {
        int replace = above[column] + (left.charAt(row) == right.charAt(column) ? 0 : 1);
        current[column + 1] = Math.min(replace, Math.min(above[column + 1], current[column]) + 1);
      }
      above = current;
    }
    return above[right.length()];
  }
}
