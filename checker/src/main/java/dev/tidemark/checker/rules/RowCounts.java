package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.RowIdentity;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Each row's count in the source and in the output, in an open-addressed table. */
final class RowCounts {
  private final RowLanes rowLanes;
  private final long[] unequal;
  private long[] rows = new long[16];
  private int[] inSource = new int[16];
  private int[] inOutput = new int[16];
  private short[] lanes = new short[16];
  private boolean[] settled = new boolean[16];
  private int used;
  private boolean anySettled;

  RowCounts(int laneCount, RowLanes rowLanes) {
    this.rowLanes = rowLanes;
    unequal = new long[laneCount + 1];
  }

  /** How many rows of a {@linkplain RowLanes#of lane} have different counts on the two sides. */
  long unequal(int lane) {
    return unequal[lane];
  }

  int inSource(long row) {
    return inSource[find(row)];
  }

  int inOutput(long row) {
    return inOutput[find(row)];
  }

  /** Whether the copy under way has already put this row right. */
  boolean settled(long row) {
    return settled[find(row)];
  }

  void settle(long row) {
    int slot = claim(row);
    settled[slot] = true;
    anySettled = true;
  }

  void unsettleAll() {
    if (anySettled) {
      Arrays.fill(settled, false);
      anySettled = false;
    }
  }

  void addToSource(long row, long count) {
    int slot = claim(row);
    set(slot, inSource[slot] + count, inOutput[slot]);
  }

  void addToOutput(long row, long count, int lane) {
    int slot = claim(row);
    lanes[slot] = (short) lane;
    set(slot, inSource[slot], inOutput[slot] + count);
  }

  void emptySource() {
    for (int slot = 0; slot < rows.length; slot++) {
      set(slot, 0, inOutput[slot]);
    }
  }

  void emptyOutput(int lane) {
    for (int slot = 0; slot < rows.length; slot++) {
      if (lanes[slot] == lane) {
        set(slot, inSource[slot], 0);
      }
    }
  }

  long outputRows() {
    return Arrays.stream(inOutput).asLongStream().sum();
  }

  /** Some row of the lane whose counts differ. There must be one. */
  long anyUnequal(int lane) {
    int slot = 0;
    while (inSource[slot] == inOutput[slot] || rowLanes.of(rows[slot]) != lane) {
      slot++;
    }
    return rows[slot];
  }

  private void set(int slot, long source, long output) {
    if ((source == output) != (inSource[slot] == inOutput[slot])) {
      unequal[rowLanes.of(rows[slot])] += source == output ? -1 : 1;
    }
    inSource[slot] = Math.toIntExact(source);
    inOutput[slot] = Math.toIntExact(output);
  }

  /** The row's slot, or the free one, all zeros, where it would go. */
  private int find(long row) {
    int slot = (int) Math.unsignedMultiplyHigh(row, rows.length);
    while (rows[slot] != row && rows[slot] != RowIdentity.NONE) {
      slot = slot + 1 == rows.length ? 0 : slot + 1;
    }
    return slot;
  }

  private int claim(long row) {
    int slot = find(row);
    if (rows[slot] == row) {
      return slot;
    }
    if (used >= rows.length - rows.length / 4) {
      rebuild();
      slot = find(row);
    }
    rows[slot] = row;
    used++;
    return slot;
  }

  /** Leaves out rows that both sides have lost, so that updates do not make the table grow. */
  private void rebuild() {
    long[] oldRows = rows;
    int[] oldSource = inSource;
    int[] oldOutput = inOutput;
    short[] oldLanes = lanes;
    boolean[] oldSettled = settled;
    IntPredicate kept = old -> oldSource[old] != 0 || oldOutput[old] != 0 || oldSettled[old];
    used = (int) IntStream.range(0, oldRows.length).filter(kept).count();
    int capacity = Math.max(16, used * 2);
    rows = new long[capacity];
    inSource = new int[capacity];
    inOutput = new int[capacity];
    lanes = new short[capacity];
    settled = new boolean[capacity];
    for (int old = 0; old < oldRows.length; old++) {
      if (kept.test(old)) {
        int slot = find(oldRows[old]);
        rows[slot] = oldRows[old];
        inSource[slot] = oldSource[old];
        inOutput[slot] = oldOutput[old];
        lanes[slot] = oldLanes[old];
        settled[slot] = oldSettled[old];
      }
    }
  }
}
