package dev.tidemark.merge.merger;

import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import org.jspecify.annotations.Nullable;

/**
 * All that a lane takes across a lost history: consumers may hold rows of these records. It has
 * nothing of the source's log, and the next start or retire mark settles it.
 *
 * @param capture what its deletes or its truncate are written with, unless a start brings another
 * @param last null if no report of the lane is left
 * @param arriving whether its table has moved here, and has yet to start
 */
public record Debt(
    Capture capture, @Nullable LaneProgress last, Abandoned records, boolean arriving) {
  /** More than the deletes of the placement that it has left, which count from the same base. */
  private static final long LEAVING_SEQS = 10_000_000_000L;

  SavedLane lane(long seqBase) {
    LaneEmitter.Saved emitted =
        last == null
            ? new LaneEmitter.Saved(records.fromSeq() - 1, 0, records.fromSeq(), Digest.EMPTY)
            : new LaneEmitter.Saved(last.seq(), last.earlySeq(), last.firstSeq(), last.digest());
    Count count = new Count.GivenUp(seqBase + (arriving ? LEAVING_SEQS : 0), records);
    return SavedLane.blank(
        capture.placement(),
        new LaneOutput.Saved(null, Rows.NONE, count, 0, emitted, capture, false));
  }
}
