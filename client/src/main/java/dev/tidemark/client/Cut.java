package dev.tidemark.client;

import java.util.Map;
import java.util.OptionalLong;

/**
 * A place where every table has had all its changes up to one position, and none beyond it.
 *
 * @param epoch rises when the source is restored; positions compare only within an epoch
 * @param commitMicros the source's time at {@code pos}
 * @param tables by name
 * @param gapPos the end of the latest stretch of the log in which a table may have come and gone
 *     unseen. It may have had any name that was free then, and has no events.
 */
public record Cut(
    int epoch,
    long pos,
    long commitMicros,
    Map<String, TablePosition> tables,
    OptionalLong gapPos) {
  /** Whether there are tables, and each that is still captured equals the source here. */
  public boolean isExact() {
    return !tables.isEmpty()
        && tables.values().stream()
            .allMatch(table -> table.exact() || table.state() == TablePosition.State.RETIRED);
  }
}
