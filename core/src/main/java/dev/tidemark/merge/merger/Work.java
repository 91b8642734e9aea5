package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.model.progress.TableState;

/**
 * What a lane is doing.
 *
 * <pre>
 * pending ── a start ──► copying ── its last chunk ──► live
 *    ▲                      │                           │
 *    └─────── any doubt ────┴───────────────────────────┘
 * </pre>
 *
 * <p>A lane can fail or retire in any of these, and no doubt takes it out of those two.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
sealed interface Work {
  /** If {@code approved}, an operator has asked for the next start, and accepts what it finds. */
  record Pending(boolean approved) implements Work {}

  /** While {@code repairing}, the topic may have rows that the source lacks. */
  record Copying(boolean repairing) implements Work {}

  record Live() implements Work {}

  /**
   * It follows a table that has only an events topic.
   *
   * @param barrier as {@link Barrier#after} gives it
   */
  record Streaming(long barrier) implements Work, Move {}

  /**
   * Its topic stands still.
   *
   * @param retry whether it ends by itself once the source accepts the table
   * @param relation the one for which it has failed; zero unless a mark has named one
   */
  record Failed(String reason, boolean retry, long relation) implements Work, Move {}

  /**
   * Its table is no longer captured.
   *
   * @param incomplete whether it leaves rows that were not known to equal their table at its drop
   * @param excluded whether the config has left the table out, so that a later mark may yet take
   *     the rows back
   */
  record Retired(boolean incomplete, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean excluded)
      implements Work, Move {}

  /** What can happen to it. */
  sealed interface Move {}

  /** The moves that carry nothing. */
  enum Step implements Move {
    /** Something has cast doubt on the output, which stands still until the next start. */
    FREEZE,
    /** An operator has asked for a new start. */
    APPROVE,
    /** The table that failed or was retired has given way. */
    REOPEN,
    COPY,
    REPAIR,
    /** The output equals the table. */
    COMPLETE
  }

  /** An illegal move is a bug, and stops the node before it can emit more. */
  default Work after(Move move) {
    return switch (move) {
      case Failed failed -> failed;
      case Retired retired -> retired;
      case Streaming streaming -> streaming;
      case Step.FREEZE -> active() ? new Pending(false) : this;
      case Step.APPROVE -> this instanceof Retired ? this : new Pending(true);
      case Step.REOPEN -> this instanceof Pending ? this : new Pending(false);
      case Step.COPY -> new Copying(false);
      case Step.REPAIR -> new Copying(true);
      case Step.COMPLETE -> {
        if (!active()) {
          throw new IllegalStateException("a lane that is " + this + " cannot complete");
        }
        yield new Live();
      }
    };
  }

  default boolean active() {
    return this instanceof Copying || this instanceof Live || this instanceof Streaming;
  }

  default boolean approved() {
    return false;
  }

  default boolean awaitsOperator() {
    return this instanceof Failed failed && !failed.retry();
  }

  default TableState state() {
    return switch (this) {
      case Pending _ -> TableState.PENDING;
      case Copying(boolean repairing) -> repairing ? TableState.REPAIRING : TableState.COPYING;
      case Live _ -> TableState.LIVE;
      case Streaming _ -> TableState.STREAMING;
      case Failed _ -> TableState.FAILED;
      case Retired _ -> TableState.RETIRED;
    };
  }
}
