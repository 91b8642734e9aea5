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

  /**
   * Whether a pattern with {@code *} would match the name if one character were added, dropped or
   * changed, or two were swapped. A digit is never a slip, as it tells one of a series from the
   * next.
   */
  static boolean isOneSlipFrom(String pattern, String name) {
    // The fewest slips between each prefix of the pattern and each of the name, up to two.
    int[][] slips = new int[pattern.length() + 1][name.length() + 1];
    for (int typed = 0; typed <= pattern.length(); typed++) {
      int fewest = 2;
      for (int meant = 0; meant <= name.length(); meant++) {
        slips[typed][meant] = typed + meant == 0 ? 0 : slips(slips, pattern, typed, name, meant);
        fewest = Math.min(fewest, slips[typed][meant]);
      }
      if (fewest > 1) {
        return false;
      }
    }
    return slips[pattern.length()][name.length()] == 1;
  }

  private static int slips(int[][] known, String pattern, int typed, String name, int meant) {
    char got = typed == 0 ? 0 : pattern.charAt(typed - 1);
    char wanted = meant == 0 ? 0 : name.charAt(meant - 1);
    int extra = typed == 0 ? 2 : known[typed - 1][meant] + (got == '*' ? 0 : cost(got));
    int missing = meant == 0 ? 2 : known[typed][meant - 1] + (got == '*' ? 0 : cost(wanted));
    int best = Math.min(extra, missing);
    if (typed > 0 && meant > 0) {
      int change = got == wanted ? 0 : Math.max(cost(got), cost(wanted));
      best = Math.min(best, known[typed - 1][meant - 1] + change);
      if (typed > 1
          && meant > 1
          && got == name.charAt(meant - 2)
          && wanted == pattern.charAt(typed - 2)) {
        best = Math.min(best, known[typed - 2][meant - 2] + change);
      }
    }
    return Math.min(best, 2);
  }

  private static int cost(char slipped) {
    return Character.isDigit(slipped) ? 2 : 1;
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
