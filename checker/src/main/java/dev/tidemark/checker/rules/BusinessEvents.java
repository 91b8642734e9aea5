package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Longs;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.SourceChange;
import java.util.function.Consumer;

/**
 * Matches one position's business changes in the source with those in the table and early topics.
 */
final class BusinessEvents {
  private final boolean byHalves;
  private final Longs happened = new Longs();
  private final Longs told = new Longs();
  private final TableOrder order;
  private long owedAndTold;

  /** With {@code byHalves}, an update matches a delete and an insert, as it must across lanes. */
  BusinessEvents(boolean byHalves, TableOrder order) {
    this.order = order;
    this.byHalves = byHalves;
  }

  void happened(SourceChange change) {
    if (byHalves) {
      order.happened(change);
    }
    add(happened, change.before(), change.after(), change.commit());
  }

  void told(Received record) {
    if (byHalves) {
      order.told(record);
    }
    for (long copy = 0; copy < record.count(); copy++) {
      add(told, record.before(), record.after(), record.commit());
    }
  }

  private void add(Longs events, long before, long after, long commit) {
    if (byHalves && before != RowIdentity.NONE && after != RowIdentity.NONE) {
      add(events, before, RowIdentity.NONE, commit);
      add(events, RowIdentity.NONE, after, commit);
    } else {
      events.add(RowIdentity.mix(RowIdentity.mix(before, after), commit));
    }
  }

  /**
   * Events may be missing unless {@code owed}, but none may ever be invented or repeated. Returns
   * whether any is missing.
   */
  boolean check(long pos, boolean owed, Consumer<String> broken) {
    happened.sort();
    told.sort();
    int matched = 0;
    for (int source = 0, output = 0; source < happened.size() && output < told.size(); ) {
      int sign = Long.compare(happened.get(source), told.get(output));
      matched += sign == 0 ? 1 : 0;
      source += sign <= 0 ? 1 : 0;
      output += sign >= 0 ? 1 : 0;
    }
    owedAndTold += owed ? matched : 0;
    if (matched < told.size()) {
      broken.accept(
          "%d business events at pos %d are invented, altered or repeated"
              .formatted(told.size() - matched, pos));
    } else if (owed && matched < happened.size()) {
      broken.accept(
          "%d of the %d changes at pos %d are in neither the table's topic nor early"
              .formatted(happened.size() - matched, happened.size(), pos));
    } else {
      order.check(pos, broken);
    }
    return matched < happened.size();
  }

  long owedAndTold() {
    return owedAndTold;
  }

  void clear() {
    happened.clear();
    told.clear();
    order.clear();
  }
}
