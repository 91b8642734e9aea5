package dev.tidemark.control;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.Ask;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.recovery.Bases;
import java.util.List;

/** The ways to have a table read again. A failed table's error ends with the one that it needs. */
public enum Remedy {
  /** Emits any difference. */
  REPAIR,
  /** Emits every row again. */
  FRESH,
  /** As that, for sinks that hold none of its rows. */
  EMPTIED;

  boolean isFresh() {
    return this == FRESH || this == EMPTIED;
  }

  /** Throws if a lane would only ignore it. */
  Mark mark(Placement table, ProgressView progress, long seqBase) {
    long reportedPos = progress.pos(table);
    List<LaneProgress> lanes = progress.lanes(table);
    if (this != EMPTIED && Ask.EMPTIED.isMadeBy(lanes)) {
      throw new IllegalStateException(
          table.table()
              + " has rows downstream that cannot be deleted; empty it in every sink, and then add --fresh --emptied");
    }
    if (isFresh()) {
      // A table that has failed may have used any seq. And only by its jump does a lane know a
      // repeat of the word that the sinks are empty.
      boolean jumps =
          this == EMPTIED || lanes.stream().anyMatch(lane -> lane.state() == TableState.FAILED);
      return Bases.freshCopy(table, reportedPos, lanes, jumps ? seqBase : 0, this == EMPTIED);
    }
    if (lanes.stream().anyMatch(lane -> lane.parked() != null)) {
      throw new IllegalStateException(
          table.table()
              + " has records that its topic refuses; mend that as status says, or add --fresh to give them up");
    }
    if (Ask.FRESH.isMadeBy(lanes)) {
      String why =
          lanes.stream().anyMatch(LaneProgress::closed)
              ? " has rows of an earlier table in its topic; save any that you need, as they are deleted if you add --fresh"
              : " cannot be repaired from its topic; add --fresh";
      throw new IllegalStateException(table.table() + why);
    }
    return new Mark.Resnapshot(table);
  }
}
