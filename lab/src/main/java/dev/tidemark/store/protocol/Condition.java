package dev.tidemark.store.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One term of a predicate. A row matches if it meets every term. */
public record Condition(int column, Comparison comparison, @Nullable String value) {
  /** {@code SAME} compares text, and NULL is the same as NULL. The others never match NULL. */
  public enum Comparison {
    SAME,
    AT_LEAST,
    BELOW
  }

  public static Condition same(int column, @Nullable String value) {
    return new Condition(column, Comparison.SAME, value);
  }

  public static Condition atLeast(int column, String value) {
    return new Condition(column, Comparison.AT_LEAST, value);
  }

  public static Condition below(int column, String value) {
    return new Condition(column, Comparison.BELOW, value);
  }

  /** Matches the copies of one row, given all of its values. The store finds them at once. */
  public static List<Condition> row(List<@Nullable String> values) {
    List<Condition> conditions = new ArrayList<>(values.size());
    for (int column = 0; column < values.size(); column++) {
      conditions.add(same(column, values.get(column)));
    }
    return conditions;
  }
}
