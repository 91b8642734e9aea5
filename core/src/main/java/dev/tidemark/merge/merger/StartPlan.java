package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.table.Capture;
import dev.tidemark.output.Change.Origin;
import dev.tidemark.output.encoding.Codecs;
import org.jspecify.annotations.Nullable;

/**
 * What a start mark does with the rows that a lane has emitted. {@link LaneStarter} carries it out.
 */
sealed interface StartPlan {
  /** The rows are an earlier table's, and only an operator may have them deleted. */
  record Stop() implements StartPlan {}

  /** The rows are taken back, and the table is then copied. */
  record Empty(Origin why) implements StartPlan {}

  /** The rows stand, and only those that differ are emitted. */
  record Repair() implements StartPlan {}

  /** There are no rows. */
  record Copy() implements StartPlan {}

  /**
   * All that the choice depends on.
   *
   * @param emitted the capture of the lane's latest records, as an alteration would leave it; null
   *     only if it has no rows
   * @param hasOwnRows whether the rows are known from this lane, and not only from the table's
   *     others
   * @param goesOn whether records can follow the lane's last one with no truncate or fresh copy
   * @param closed whether an earlier table's rows close the name
   * @param why what any records that empty the lane would say
   */
  record Facts(
      @Nullable Capture emitted,
      Rows rows,
      boolean hasOwnRows,
      boolean goesOn,
      boolean closed,
      Origin why) {}

  static StartPlan of(Facts lane, Capture next) {
    if (lane.closed()) {
      return new Stop();
    }
    if (!lane.goesOn()) {
      return new Empty(lane.why());
    }
    if (lane.rows() == Rows.NONE) {
      return new Copy();
    }
    Capture old = requireNonNull(lane.emitted());
    boolean comparable = lane.why() == Origin.RECOPY && isComparable(old, next);
    // A truncate is cheaper than a repair of rows that are all wrong. Deletes are not, and only a
    // lane with rows of its own has any to emit.
    boolean repairs =
        old.settings().format().hasTruncate()
            ? comparable && lane.rows() == Rows.STANDING
            : comparable || !lane.hasOwnRows();
    return repairs ? new Repair() : new Empty(lane.why());
  }

  /** Whether a row that has not changed would have the same record, in the same lane. */
  private static boolean isComparable(Capture old, Capture next) {
    return next.shape().continues(old.shape())
        && next.hasLanesOf(old)
        && !Codecs.changesValues(old, next)
        && !Codecs.changesKeys(old, next);
  }
}
