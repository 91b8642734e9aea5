package dev.tidemark.acceptance.promises;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** A multiset with signed counts. */
final class Bag<T> {
  private final Map<T, Long> counts = new HashMap<>();

  /** Adding null does nothing, which suits the missing half of a change. */
  void add(T item, long count) {
    if (item != null && counts.merge(item, count, Long::sum) == 0) {
      counts.remove(item);
    }
  }

  long count(T item) {
    return item == null ? 0 : counts.getOrDefault(item, 0L);
  }

  Set<T> items() {
    return counts.keySet();
  }

  boolean isEmpty() {
    return counts.isEmpty();
  }

  @Override
  public String toString() {
    return counts.size() + " distinct, such as " + counts.entrySet().stream().limit(2).toList();
  }
}
