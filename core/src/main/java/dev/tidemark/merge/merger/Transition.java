package dev.tidemark.merge.merger;

import static dev.tidemark.model.progress.TableState.COPYING;
import static dev.tidemark.model.progress.TableState.FAILED;
import static dev.tidemark.model.progress.TableState.LIVE;
import static dev.tidemark.model.progress.TableState.PENDING;
import static dev.tidemark.model.progress.TableState.REPAIRING;
import static dev.tidemark.model.progress.TableState.RETIRED;

import dev.tidemark.model.progress.TableState;
import java.util.List;

/** Every legal move of a lane: the state that it leads to, and then those that it may leave. */
@SuppressWarnings("ImmutableEnumChecker")
enum Transition {
  /** A start, when no rows have been emitted. */
  COPY(COPYING, TableState.values()),

  /** A start or a retirement, when there are rows to correct or to delete. */
  REPAIR(REPAIRING, TableState.values()),

  /** The last chunk has been emitted. */
  COMPLETE(LIVE, COPYING, REPAIRING),

  /** The source has emptied the table, so nothing is left to copy. */
  EMPTY(LIVE, COPYING, LIVE),

  /** Something has cast doubt on the output, which stands still until the next start. */
  FREEZE(PENDING, PENDING, COPYING, REPAIRING, LIVE),

  /** An operator has asked for a new start. This is the one move that lifts any failure. */
  RESNAPSHOT(PENDING, PENDING, COPYING, REPAIRING, LIVE, FAILED),

  /** A new table has taken the name. */
  CREATE(PENDING, FAILED, RETIRED),

  /** Its topic may have lost the deletes that emptied it, so it must be retired once more. */
  REOPEN(PENDING, RETIRED),

  /** A retired name can fail too, when a table that cannot be captured takes it. */
  FAIL(FAILED, TableState.values()),

  RETIRE(RETIRED, TableState.values());

  private final TableState target;
  private final List<TableState> origins;

  Transition(TableState target, TableState... origins) {
    this.target = target;
    this.origins = List.of(origins);
  }

  boolean leaves(TableState state) {
    return origins.contains(state);
  }

  /** Any move that is not listed here is a bug, and stops the node before it can emit more. */
  TableState from(TableState state) {
    if (!leaves(state)) {
      throw new IllegalStateException("a lane that is %s cannot %s".formatted(state, this));
    }
    return target;
  }
}
