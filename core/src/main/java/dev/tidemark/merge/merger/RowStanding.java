package dev.tidemark.merge.merger;

import dev.tidemark.model.progress.TableState;

/** What {@link KeptRows} must know of a lane's emitted rows, should their table be dropped. */
final class RowStanding {
  /** The error of a retired lane that is {@link #incomplete}. */
  static final String INCOMPLETE =
      "it was dropped while it was not live, so the rows that its topic keeps may be incomplete or out of date; look in early for changes that awaited a copy";

  /** Whether their table was truncated or left its name, and they still await their deletes. */
  boolean disowned;

  /** Whether the table was dropped and kept while they were not known to equal it. */
  boolean incomplete;

  /** Whether the source was restored while they owed no deletes, so their id may be another's. */
  boolean restored;

  RowStanding(SavedLane saved) {
    disowned = saved.disowned();
    incomplete = saved.incomplete();
    restored = saved.restored();
  }

  /** The lane has made a move to this state. */
  void moved(TableState state, boolean written) {
    disowned &= written && state != TableState.LIVE && state != TableState.RETIRED;
  }
}
