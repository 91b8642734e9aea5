package dev.tidemark.store.commit;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** What all transactions have reserved: copies of rows, names, and shares of tables. */
public final class Locks {
  private final Map<Object, Long> reserved = new ConcurrentHashMap<>(1 << 16);
  private final Map<Long, HeldLocks> owners = new ConcurrentHashMap<>();

  /**
   * Waits until no truncate or change of definition is under way on the table. Otherwise a read
   * could begin after one is logged and yet not see it.
   */
  public void awaitUnowned(long relation) throws InterruptedException {
    while (owners.containsKey(relation)) {
      pause();
    }
  }

  /** Returns the total that is now reserved. */
  long add(Object key, long count) {
    Long total = reserved.merge(key, count, (old, more) -> old + more == 0 ? null : old + more);
    return total == null ? 0 : total;
  }

  long total(Object key) {
    return reserved.getOrDefault(key, 0L);
  }

  Map<Long, HeldLocks> owners() {
    return owners;
  }

  /** Waits for the next commits to become visible, or for a time that differs between rivals. */
  @SuppressWarnings("WaitNotInLoop")
  synchronized void pause() throws InterruptedException {
    wait(ThreadLocalRandom.current().nextLong(1, 8));
  }

  synchronized void wake() {
    notifyAll();
  }
}
