package dev.tidemark.acceptance.history;

import java.util.HashMap;
import java.util.Map;

/** A multiset with signed counts. */
public final class Bag<T> {
  private final Map<T, Long> counts = new HashMap<>();

  /** Adding null does nothing, which suits the missing half of a change. */
  public void add(T item, long count) {
    if (item != null && counts.merge(item, count, Long::sum) == 0) {
      counts.remove(item);
    }
  }

  public Map<T, Long> counts() {
    return counts;
  }

  public boolean isEmpty() {
    return counts.isEmpty();
  }

  @Override
  public String toString() {
    return counts.size() + " distinct, such as " + counts.entrySet().stream().limit(2).toList();
  }
}
