package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.output.Change.Origin;

/**
 * What a retire mark does with the rows that a lane has emitted. {@link LaneRetirer} carries it
 * out.
 */
sealed interface RetirePlan {
  /** The rows stay, as the mark says so or an earlier table has left them. */
  record Leave() implements RetirePlan {}

  /**
   * Their table has gone under {@code on_drop = "ignore"}, so they stay even if they were owed.
   *
   * @param whole whether they equal the table as it went
   */
  record Ignore(boolean whole) implements RetirePlan {}

  /** They may be all that a later drop leaves, so they stay until an operator lets them go. */
  record Stop() implements RetirePlan {}

  /** The rows are taken back. */
  record Empty(Origin why) implements RetirePlan {}

  /**
   * All that the choice depends on, besides the mark's cause.
   *
   * @param ofAnEarlierTable whether the rows have closed the name
   * @param hasSeenItGo whether the lane knows of a drop or a detach
   * @param whole whether it was live then, and consumers have had all its records
   * @param owed whether a truncate, a rename or an earlier mark has called for their deletes
   * @param owesARecopy whether the log showed one of those before a history was lost
   * @param needsApproval whether it is to stop before DDL takes rows that it has
   */
  record Facts(
      boolean ignoresDrops,
      boolean ofAnEarlierTable,
      boolean hasSeenItGo,
      boolean whole,
      boolean owed,
      boolean owesARecopy,
      boolean needsApproval) {}

  static RetirePlan of(Facts lane, Cause cause) {
    boolean gone = hasGone(lane, cause);
    if (gone && lane.ignoresDrops() && !lane.ofAnEarlierTable()) {
      return new Ignore(lane.whole());
    }
    if ((!cause.takesRows() || lane.ofAnEarlierTable()) && !lane.owed()) {
      return new Leave();
    }
    boolean isCopiedAgain = cause == Cause.RECOPY || cause == Cause.REJOIN;
    if (isCopiedAgain && lane.ignoresDrops() && lane.needsApproval()) {
      return new Stop();
    }
    return new Empty(Origin.ofRemoval(gone, lane.whole()));
  }

  /** A move may have been decided before a drop that the lane has seen since. */
  private static boolean hasGone(Facts lane, Cause cause) {
    return switch (cause) {
      case EXCLUDED, KEPT -> lane.hasSeenItGo();
      case GONE -> lane.whole() || !lane.owesARecopy();
      case RECOPY -> lane.whole();
      // No rows may stay beside a copy in the same topic.
      case REJOIN -> lane.whole() && !lane.ignoresDrops();
    };
  }
}
