package dev.tidemark.mirror;

import java.util.HashSet;
import java.util.Set;

/**
 * Knows which new tables may be loaded straight into the target. Such a load has no savepoint, as
 * that would end its {@code COPY}, so one refused value fails the whole transaction. The rows of
 * that transaction's loads are then read again, and wait as text like any other changes.
 */
final class FirstLoads {
  private final Set<String> uncommitted = new HashSet<>();
  private final Set<String> givenUp = new HashSet<>();

  /** Returns false if its rows must wait as text. */
  boolean begin(String table) {
    if (givenUp.contains(table)) {
      return false;
    }
    uncommitted.add(table);
    return true;
  }

  /** The transaction has ended with no refusal. */
  void end() {
    uncommitted.clear();
  }

  /** The target has refused something. Returns false if that cannot have been a load. */
  boolean giveUp() {
    boolean any = givenUp.addAll(uncommitted);
    end();
    return any;
  }
}
