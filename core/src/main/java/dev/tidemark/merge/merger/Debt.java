package dev.tidemark.merge.merger;

import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.output.Change.Origin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a lane takes across a lost history: consumers may hold rows of these records. It has
 * nothing of the source's log, and the next start or retire mark settles it.
 *
 * @param capture what its deletes or its truncate are written with, unless a start brings another
 * @param index that of the lane
 * @param last null if no report of the lane is left
 * @param relation that of its rows' table, in the source as it is now; zero if it is not known
 * @param recopy whether the log has shown a rename or a truncate, so that the rows go even under
 *     {@code on_drop = "ignore"}
 */
public record Debt(
    Capture capture,
    int index,
    @Nullable LaneProgress last,
    Abandoned records,
    long relation,
    boolean recopy) {
  public Debt(Capture capture, int index, @Nullable LaneProgress last, Abandoned records) {
    this(capture, index, last, records, 0, false);
  }

  /** For a first lane. */
  public Debt(Capture capture, @Nullable LaneProgress last, Abandoned records) {
    this(capture, 0, last, records);
  }

  /** As {@link LaneProgress#doubted}. */
  public boolean isDoubted() {
    return records.partial() && !capture.settings().format().hasTruncate();
  }

  /** Whether it owes no rows, but only a gap record in the events topic of a table with no copy. */
  public boolean isOnlyAGap() {
    return capture.events() != null
        && capture.events().only()
        && last != null
        && !last.usesItsTopic();
  }

  SavedLane lane(long seqBase) {
    long base = capture.placement().baseAfter(seqBase);
    EventsWriter.Saved events =
        capture.events() == null || index != 0
            ? null
            : new EventsWriter.Saved(
                null, false, new EventsWriter.Lost(capture, base), null, null, 0);
    if (isOnlyAGap()) {
      return SavedLane.blank(capture.placement(), index, LaneOutput.Saved.NEW, events);
    }
    LaneEmitter.Saved emitted =
        last == null
            ? new LaneEmitter.Saved(records.fromSeq() - 1, 0, records.fromSeq(), Digest.EMPTY)
            : new LaneEmitter.Saved(last.seq(), last.earlySeq(), last.firstSeq(), last.digest());
    Count count = new Count.GivenUp(base, records);
    return SavedLane.blank(
        capture.placement(),
        index,
        new LaneOutput.Saved(
            null,
            Rows.NONE,
            count,
            0,
            emitted,
            capture,
            false,
            null,
            last == null ? 1 : last.ownSeq(),
            false,
            recopy ? Origin.RECOPY : null,
            relation,
            List.of()),
        events);
  }
}
