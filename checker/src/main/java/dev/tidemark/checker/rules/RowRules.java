package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Longs;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.SourceChange;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Holds a table's counts in the output to those in the source, one position at a time.
 *
 * <p>The checker does not know which part of a table is covered, and need not. A record may touch a
 * row only if it is covered, so the row must then equal the source, and go on doing so until that
 * copy ends. A row that no record has touched stays at zero in a first copy, and frozen in a
 * repair. A copy by page covers some copies of a row before others, so until it ends a count need
 * only be no higher than the source's. One that is too low then shows once the table is live.
 */
final class RowRules {
  private final int lanes;
  private final long disturbedPos;
  private final boolean emptiesByDeletes;
  private final Consumer<String> broken;
  private final RowCounts counts;
  private final Longs emitted = new Longs();
  private final Longs written = new Longs();
  private final Parts parts;
  private final BitSet exact = new BitSet();
  private final BitSet wasExact = new BitSet();
  private boolean sourceWasEmptied;
  private boolean differenceReported;
  private long comparisons;

  /**
   * @param disturbedPos below it no repair can have begun, so no row may be stale
   * @param emptiesByDeletes whether deletes may stand in for a truncate, and so leave rows at zero
   */
  RowRules(
      int lanes,
      RowLanes rowLanes,
      long disturbedPos,
      boolean emptiesByDeletes,
      Parts parts,
      Consumer<String> broken) {
    this.parts = parts;
    this.lanes = lanes;
    this.disturbedPos = disturbedPos;
    this.emptiesByDeletes = emptiesByDeletes;
    this.broken = broken;
    counts = new RowCounts(lanes, rowLanes);
  }

  void apply(SourceChange change) {
    if (change.kind() == SourceChange.Kind.TRUNCATE) {
      sourceWasEmptied = true;
      counts.emptySource();
      counts.unsettleAll();
    }
    boolean write = change.kind() == SourceChange.Kind.WRITE;
    addToSource(change.before(), -1, write);
    addToSource(change.after(), 1, write);
  }

  private void addToSource(long row, int count, boolean write) {
    if (row != RowIdentity.NONE) {
      counts.addToSource(row, count);
      if (write) {
        written.add(row);
      }
    }
  }

  /**
   * While DDL is {@code hidden}, changes have images that the output lacks, so counts can go below
   * zero.
   */
  void apply(Received record, int lane, boolean hidden) {
    if (record.exact()) {
      exact.set(lane);
    }
    if (record.isStep()) {
      // It says nothing of the source, where the row may not be copied yet, or await its repair.
      counts.addToOutput(record.before(), -record.count(), lane);
      counts.addToOutput(record.after(), record.count(), lane);
      return;
    }
    parts.note(record);
    if (record.truncates()) {
      counts.emptyOutput(lane);
    }
    if (record.before() != RowIdentity.NONE) {
      counts.addToOutput(record.before(), -record.count(), lane);
      emitted.add(record.before());
      if (counts.inOutput(record.before()) < 0 && !hidden) {
        broken.accept("seq " + record.seq() + " makes a count negative at pos " + record.pos());
      }
    }
    if (record.after() != RowIdentity.NONE) {
      counts.addToOutput(record.after(), record.count(), lane);
      emitted.add(record.after());
    }
  }

  /** What an earlier copy had put right may be stale from now on. */
  void endCopy() {
    counts.unsettleAll();
  }

  /** {@code live} has the lanes that progress calls so at this position. */
  void judge(long pos, BitSet live, boolean copying, boolean byPage, boolean repairing) {
    String claim = exact.isEmpty() ? "live" : "exact";
    exact.or(live);
    if (pos < disturbedPos) {
      exact.or(wasExact);
    }
    wasExact.or(exact);
    if (exact.cardinality() == lanes) {
      // The rows whose lane is not known are in one of them.
      exact.set(lanes);
      parts.finishAll();
    } else if (byPage) {
      requireNoSurplus(emitted, pos);
      if (copying) {
        requireNoSurplus(written, pos);
      }
    } else {
      judgeTouchedRows(pos, copying, copying && !repairing);
    }
    comparisons += exact.isEmpty() ? 0 : 1;
    for (int lane = exact.nextSetBit(0); lane >= 0; lane = exact.nextSetBit(lane + 1)) {
      if (counts.unequal(lane) > 0 && !differenceReported) {
        differenceReported = true;
        broken.accept(
            "%s at pos %d, but %d rows differ; %s"
                .formatted(claim, pos, counts.unequal(lane), describe(counts.anyUnequal(lane))));
      }
    }
  }

  private void judgeTouchedRows(long pos, boolean copying, boolean firstCopy) {
    boolean mayBeEmptied = emptiesByDeletes && sourceWasEmptied;
    for (int index = 0; index < emitted.size(); index++) {
      long row = emitted.get(index);
      long count = counts.inOutput(row);
      long due = counts.inSource(row);
      if (count != due
          && (parts.admit(row, count, due) || (mayBeEmptied && parts.admit(row, count, 0)))) {
        continue;
      }
      if (count != due && firstCopy && parts.isUnfinished(row) && !parts.hasGrown(row)) {
        // A delete takes back a copy that a part has brought.
        requireNoSurplus(row, pos);
      } else if (!(mayBeEmptied && count == 0)) {
        requireEqual(row, pos, "a row was emitted with a wrong count");
        parts.finish(row);
        if (copying) {
          counts.settle(row);
        }
      }
    }
    for (int index = 0; index < written.size(); index++) {
      long row = written.get(index);
      if (parts.isUnfinished(row)) {
        if (firstCopy) {
          requireNoSurplus(row, pos);
        }
      } else if (counts.settled(row) || (pos < disturbedPos && counts.inOutput(row) != 0)) {
        requireEqual(row, pos, "a row that was copied missed a change");
      }
    }
  }

  private void requireNoSurplus(Longs rows, long pos) {
    for (int index = 0; index < rows.size(); index++) {
      requireNoSurplus(rows.get(index), pos);
    }
  }

  private void requireNoSurplus(long row, long pos) {
    if (counts.inOutput(row) > counts.inSource(row)) {
      broken.accept("a copy has too many of a row at pos " + pos + "; " + describe(row));
    }
  }

  private void requireEqual(long row, long pos, String otherwise) {
    if (counts.inSource(row) != counts.inOutput(row)) {
      broken.accept(otherwise + " at pos " + pos + "; " + describe(row));
    }
  }

  private String describe(long row) {
    return "row %016x has %d copies in the source and %d in the output"
        .formatted(row, counts.inSource(row), counts.inOutput(row));
  }

  /** Leaves only the claims of this position to be judged. */
  void forgetTouchedRows() {
    emitted.clear();
    written.clear();
    parts.forgetPosition();
  }

  void forgetPosition() {
    forgetTouchedRows();
    exact.clear();
  }

  Evidence.Totals totals(long events) {
    return new Evidence.Totals(counts.outputRows(), comparisons, events, 0);
  }
}
