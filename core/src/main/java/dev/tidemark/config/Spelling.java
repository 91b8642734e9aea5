package dev.tidemark.config;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/** Finds what a user may have meant. */
public final class Spelling {
  /** The cost of a typed character that stands for any run of characters. */
  private static final int WILDCARD = 0;

  private Spelling() {}

  /** {@code "; did you mean X?"} for the nearest candidate, or nothing if none is near. */
  public static String suggestion(String typed, Collection<String> candidates) {
    String lower = typed.toLowerCase(Locale.ROOT);
    int limit = Math.max(2, typed.length() / 3);
    Function<String, Integer> distance =
        word -> distance(lower, word.toLowerCase(Locale.ROOT), _ -> 1, limit);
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
    IntUnaryOperator cost = letter -> letter == '*' ? WILDCARD : Character.isDigit(letter) ? 2 : 1;
    return distance(pattern, name, cost, 1) == 1;
  }

  /**
   * The edit distance, with a swap of neighbours as one edit, or any number above {@code limit} if
   * it is more than that. {@code cost} prices an edit of each character.
   */
  private static int distance(String typed, String meant, IntUnaryOperator cost, int limit) {
    // The distance between each prefix of the one and each prefix of the other.
    int[][] edits = new int[typed.length() + 1][meant.length() + 1];
    for (int row = 0; row <= typed.length(); row++) {
      int fewest = limit + 1;
      for (int column = 0; column <= meant.length(); column++) {
        edits[row][column] = row + column == 0 ? 0 : edits(edits, typed, row, meant, column, cost);
        fewest = Math.min(fewest, edits[row][column]);
      }
      if (fewest > limit) {
        return fewest;
      }
    }
    return edits[typed.length()][meant.length()];
  }

  private static int edits(
      int[][] known, String typed, int row, String meant, int column, IntUnaryOperator cost) {
    char got = row == 0 ? 0 : typed.charAt(row - 1);
    char wanted = column == 0 ? 0 : meant.charAt(column - 1);
    int drop = cost.applyAsInt(got);
    int add = drop == WILDCARD ? 0 : Math.max(1, cost.applyAsInt(wanted));
    int best = Integer.MAX_VALUE;
    if (row > 0) {
      best = known[row - 1][column] + drop;
    }
    if (column > 0) {
      best = Math.min(best, known[row][column - 1] + add);
    }
    if (row > 0 && column > 0) {
      int change = got == wanted ? 0 : Math.max(drop, add);
      best = Math.min(best, known[row - 1][column - 1] + change);
      if (row > 1
          && column > 1
          && got == meant.charAt(column - 2)
          && wanted == typed.charAt(row - 2)) {
        best = Math.min(best, known[row - 2][column - 2] + Math.max(1, change));
      }
    }
    return best;
  }
}
