package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.source.Description;

/**
 * Decides when a lane's rows stay though its table is gone, as {@code on_drop = "keep"} asks.
 *
 * <p>A table that is gone counts as dropped, unless its lane has seen it leave its name first. The
 * source remembers no rename, so one in a gap cannot be told from a drop, and rows that stay are
 * the lesser harm.
 */
final class KeptRows {
  private KeptRows() {}

  static boolean areWanted(LaneState lane) {
    return lane.isKnown() && lane.capture().settings().keepOnDrop();
  }

  /** The log says that the table is dropped. */
  static void dropped(LaneState lane, Description.Dropped drop) {
    boolean named = drop.keptAs().contains(lane.placement.table());
    if (named || drop.emptiedAs().contains(lane.placement.table())) {
      Capture old = lane.capture();
      lane.setCapture(
          new Capture(
              old.shape(),
              old.placement(),
              old.settings().withKeepOnDrop(named),
              old.chunkColumns()));
    }
    if (lane.capture().settings().keepOnDrop()) {
      leave(lane);
    } else {
      lane.tryToEmpty();
    }
  }

  /** Whether this is the start of another table, after the lane's own was dropped and kept. */
  static boolean precede(LaneState lane, Mark.Start start) {
    return start.replacesDropped()
        && lane.isKnown()
        && (areWanted(lane) || start.capture().settings().keepOnDrop())
        && !lane.renamed
        // The mark may go by another lane, which is behind.
        && lane.capture().shape().relation() != start.relation();
  }

  /** With no truncate, a table that took the name would be repaired against these rows. */
  static void leave(LaneState lane) {
    if (lane.isWritten() && !lane.canTruncate()) {
      lane.abandonOutput();
    }
  }

  /**
   * Whether the rows outlast a change that outdates them. A drop may follow, and if none does, the
   * next start repairs or truncates them. Releases before 0.5.0 truncated at once.
   */
  static boolean outlastAChange(LaneState lane) {
    return areWanted(lane) && !lane.renamed && lane.shard.journalIsCurrent;
  }

  /** A table's drop may lie in what was lost, or in the part of another history that is unseen. */
  static boolean outlastALoss(LaneState lane) {
    return lane.canTruncate()
        && lane.emitter.save().digest().rows() != 0
        && (lane.state() == TableState.RETIRED || areWanted(lane));
  }

  /** After a loss such a lane counts from its last report, so each commit of it must have one. */
  static boolean needAReport(LaneState lane) {
    return areWanted(lane) && lane.canTruncate();
  }

  /** Whether a table that is no longer there leaves its rows, though it may have been renamed. */
  static boolean haveOutlastedALoss(LaneState lane) {
    return lane.owesTruncate && areWanted(lane);
  }
}
