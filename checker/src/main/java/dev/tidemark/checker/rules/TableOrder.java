package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.SourceChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sorted by their numbers, one position's events in all of a table's lanes must be in the source's
 * order.
 */
final class TableOrder {
  private record Half(long row, boolean added) {}

  private final boolean required;
  private final List<Half> happened = new ArrayList<>();
  private final List<Received> told = new ArrayList<>();

  /** Unless they are {@code required}, a position may lack all numbers, as before an upgrade. */
  TableOrder(boolean required) {
    this.required = required;
  }

  void happened(SourceChange change) {
    add(happened, change.before(), change.after());
  }

  void told(Received record) {
    told.add(record);
  }

  /** Other rules judge which events there are, so any may be missing here. */
  void check(long pos, Consumer<String> broken) {
    told.sort(Comparator.comparingLong(Received::number));
    if (told.isEmpty() || (!required && told.getLast().number() == 0)) {
      return;
    }

    List<Half> halves = new ArrayList<>();
    long previous = 0;
    for (Received record : told) {
      if (record.number() == previous) {
        broken.accept("an event at pos " + pos + " has no number of its own");
        return;
      }
      previous = record.number();
      add(halves, record.before(), record.after());
    }

    int matched = 0;
    for (Half half : happened) {
      matched += matched < halves.size() && halves.get(matched).equals(half) ? 1 : 0;
    }
    if (matched < halves.size()) {
      broken.accept("the numbers at pos " + pos + " do not give the source's order");
    }
  }

  void clear() {
    happened.clear();
    told.clear();
  }

  private static void add(List<Half> halves, long before, long after) {
    if (before != RowIdentity.NONE) {
      halves.add(new Half(before, false));
    }
    if (after != RowIdentity.NONE) {
      halves.add(new Half(after, true));
    }
  }
}
