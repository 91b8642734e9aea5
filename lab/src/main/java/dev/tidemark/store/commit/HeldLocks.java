package dev.tidemark.store.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** One transaction's locks. */
final class HeldLocks {
  private final Locks locks;
  private final Map<Object, Long> mine = new HashMap<>();
  private final List<Long> owned = new ArrayList<>();

  HeldLocks(Locks locks) {
    this.locks = locks;
  }

  /** Reserves so many copies of something, and returns how many others have reserved. */
  long reserve(Object key, long count) {
    long own = mine.merge(key, count, Long::sum);
    return locks.add(key, count) - own;
  }

  /** Reserves something of which there is only one. */
  void lock(Object key) {
    if (reserve(key, 1) > 0) {
      throw new Conflict();
    }
  }

  /** Keeps the table's definition and storage as they are. */
  void share(long relation) {
    Long key = relation;
    if (!mine.containsKey(key) && !owned.contains(key)) {
      reserve(key, 1);
      if (locks.owners().containsKey(key)) {
        throw new Conflict();
      }
    }
  }

  /** Keeps new writers off the table, and waits until those before are visible. */
  void own(long relation) throws InterruptedException {
    if (owned.contains(relation)) {
      return;
    }
    if (locks.owners().putIfAbsent(relation, this) != null) {
      throw new Conflict();
    }
    owned.add(relation);
    // Two owners may each hold a share of the other's table, so one gives way in time.
    long deadlineNanos =
        System.nanoTime() + ThreadLocalRandom.current().nextLong(1_000_000_000L, 2_000_000_000L);
    while (locks.total(relation) > mine.getOrDefault(relation, 0L)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new Conflict();
      }
      locks.pause();
    }
  }

  boolean isEmpty() {
    return mine.isEmpty() && owned.isEmpty();
  }

  void release() {
    mine.forEach((key, count) -> locks.add(key, -count));
    owned.forEach(locks.owners()::remove);
    mine.clear();
    owned.clear();
  }
}
