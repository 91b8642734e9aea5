package dev.tidemark.model.table;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.UnaryOperator;

/**
 * Lets equal lists share one instance, and their items too, for as long as any is in use. Thousands
 * of tables can have columns of one enum, and each role describes each table. For any thread.
 */
final class Interner<T> {
  private final Map<List<T>, WeakReference<List<T>>> lists = new WeakHashMap<>();
  private final Map<T, WeakReference<T>> items = new WeakHashMap<>();

  List<T> intern(List<T> list) {
    if (list.isEmpty()) {
      return List.of();
    }
    synchronized (this) {
      return intern(
          lists, list, _ -> list.stream().map(item -> intern(items, item, _ -> item)).toList());
    }
  }

  private static <V> V intern(Map<V, WeakReference<V>> known, V value, UnaryOperator<V> copy) {
    WeakReference<V> found = known.get(value);
    V shared = found == null ? null : found.get();
    if (shared == null) {
      shared = copy.apply(value);
      known.put(shared, new WeakReference<>(shared));
    }
    return shared;
  }
}
