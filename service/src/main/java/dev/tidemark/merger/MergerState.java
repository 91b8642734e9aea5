package dev.tidemark.merger;

import dev.tidemark.journal.Entry;
import java.util.List;

/**
 * A merger between two transactions, less its windows' changes, which are read from the journal
 * again.
 *
 * @param orphaned whether state or journal was once lost, so that a new table's topic may hold
 *     records
 */
public record MergerState(
    int epoch,
    Entry.Begin transaction,
    long changes,
    long emitted,
    boolean paused,
    boolean orphaned,
    List<LaneState.Saved> lanes) {

  public static final MergerState EMPTY =
      new MergerState(0, new Entry.Begin(0, 0, 0), 0, 0, false, false, List.of());
}
