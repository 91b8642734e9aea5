package dev.tidemark.client;

import java.util.Set;

/**
 * What a subscription reads.
 *
 * @param tables empty for all
 */
record Selection(Set<String> tables, Mode mode) {
  enum Mode {
    ROWS,
    HISTORY,
    EVENTS,
    EVENTS_FROM_NOW
  }

  boolean includes(String table) {
    return tables.isEmpty() || tables.contains(table);
  }

  boolean wantsEvents() {
    return mode == Mode.EVENTS || mode == Mode.EVENTS_FROM_NOW;
  }

  boolean wantsHistory() {
    return mode == Mode.HISTORY;
  }

  /** Whether it also needs the records that add up to nothing. */
  boolean wantsEveryRecord() {
    return mode != Mode.ROWS;
  }
}
