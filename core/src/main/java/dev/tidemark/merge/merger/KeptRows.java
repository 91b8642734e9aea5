package dev.tidemark.merge.merger;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.source.Description;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a lane's rows stay though its table is gone, as {@code on_drop = "keep"} asks.
 *
 * <p>The rows of a table that is gone stay, unless its lane has seen a truncate or a rename whose
 * deletes it still owes. The source remembers neither, so one in a gap cannot be told from a plain
 * drop, and rows that stay are the lesser harm.
 */
final class KeptRows {
  private KeptRows() {}

  static boolean areWanted(LaneState lane) {
    return lane.isKnown() && lane.capture().settings().keepOnDrop();
  }

  /** The log says that the table is dropped. A stopped lane's deletes wait for its operator. */
  static void dropped(LaneState lane, Description.Dropped drop) {
    boolean named = drop.keptAs().contains(lane.placement.table());
    if (named || drop.emptiedAs().contains(lane.placement.table())) {
      Capture old = lane.capture();
      lane.setCapture(
          new Capture(
              old.shape(),
              old.placement(),
              old.settings().withKeepOnDrop(named),
              old.chunkColumns(),
              old.hashes()));
    }
    boolean keeps = lane.capture().settings().keepOnDrop();
    lane.standing.incomplete = keeps && lane.state() != TableState.LIVE;
    if (keeps && !lane.standing.disowned) {
      leave(lane);
    } else if (!(keeps && lane.awaitsOperator())) {
      lane.tryToEmpty();
    }
  }

  /** The log says that the table is truncated, whether or not the lane follows it. */
  static void truncated(LaneState lane) {
    lane.standing.disowned |= lane.isWritten() && lane.state() != TableState.RETIRED;
    lane.unreported |= lane.standing.disowned;
  }

  /** A lane that has not followed its table to the drop may lack its last changes. */
  static void retiring(LaneState lane, Mark.Retire retire) {
    lane.standing.incomplete |=
        isKeptDrop(retire)
            && lane.state() != TableState.RETIRED
            && lane.state() != TableState.LIVE
            && !lane.following.isVacant();
    // The lane is about to forget the drop, and its deletes may take more than one attempt.
    lane.standing.disowned |=
        isLeftOutInOrder(lane, retire) && lane.following.stoppedAtADrop() && !areWanted(lane);
  }

  /**
   * After a loss the rows stay even if the table seems renamed, as its id may be another's. A
   * rename that the lane has seen counts after a loss in Kafka, which leaves ids as they are.
   */
  static boolean outlast(LaneState lane, Mark.Retire retire) {
    if (!retire.dropped()) {
      return !(lane.standing.disowned && (isKeptDrop(retire) || isLeftOutInOrder(lane, retire)));
    }
    if (retire.keptUnlessRenamed()
        && lane.standing.restored
        && lane.isKnown()
        && !lane.canTruncate()) {
      return true;
    }
    boolean certain = lane.standing.disowned && lane.refusedMillis != 0;
    return lane.owesTruncate && areWanted(lane) && !certain;
  }

  /** What a report must say of the rows that stay, if anything. */
  static @Nullable String caveat(LaneState lane) {
    return lane.state() == TableState.RETIRED && lane.standing.incomplete
        ? RowStanding.INCOMPLETE
        : null;
  }

  /** Whether this is the start of another table, after the lane's own was dropped and kept. */
  static boolean precede(LaneState lane, Mark.Start start) {
    return start.replacesDropped()
        && lane.isKnown()
        && (areWanted(lane) || start.capture().settings().keepOnDrop())
        && !lane.standing.disowned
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
   * next start repairs or truncates them.
   */
  static boolean outlastAChange(LaneState lane) {
    return areWanted(lane) && !lane.standing.disowned;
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

  /** Whether the config now leaves out a lane that can still make the deletes that it owes. */
  private static boolean isLeftOutInOrder(LaneState lane, Mark.Retire retire) {
    return !retire.dropped()
        && retire.listedAfter() == null
        && lane.state() != TableState.RETIRED
        && !lane.awaitsOperator()
        && !lane.standing.restored;
  }

  private static boolean isKeptDrop(Mark.Retire retire) {
    return !retire.dropped() && retire.listedAfter() != null;
  }
}
