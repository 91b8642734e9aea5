package dev.tidemark.merge.merger;

import dev.tidemark.model.table.Capture;
import org.jspecify.annotations.Nullable;

/**
 * Where a stored copy ceased to take changes. It ends with the table as it was there, and what has
 * happened since takes effect then.
 *
 * @param entry the first of the transaction at {@code pos} that it does not take
 * @param capture the copy's, which DDL no longer changes
 * @param rows what has become of the copied rows in the source
 * @param work what the lane does afterwards
 * @param freshBase the base of a fresh copy that an operator has asked for meanwhile
 */
record CutOff(
    long pos, long entry, Capture capture, Rows rows, Work work, @Nullable Long freshBase) {
  CutOff after(Rows.Fact fact) {
    return new CutOff(pos, entry, capture, rows.after(fact), work, freshBase);
  }

  CutOff after(Work.Move move) {
    return new CutOff(pos, entry, capture, rows, work.after(move), freshBase);
  }

  CutOff thenAfresh(long base) {
    return new CutOff(
        pos, entry, capture, rows, work, freshBase == null ? base : Math.max(base, freshBase));
  }
}
