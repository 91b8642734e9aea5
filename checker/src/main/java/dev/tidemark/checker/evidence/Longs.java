package dev.tidemark.checker.evidence;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing list of primitive longs. */
public final class Longs {
  private static final long[] EMPTY = {};

  private long[] values = EMPTY;
  private int size;

  public void add(long value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, Math.max(16, size + size / 2));
    }
    values[size++] = value;
  }

  public long get(int index) {
    return values[index];
  }

  public int size() {
    return size;
  }

  /** Keeps a small array for reuse and lets a large one go. */
  public void clear() {
    size = 0;
    values = values.length > 256 ? EMPTY : values;
  }

  public void truncate(int newSize) {
    size = newSize;
  }

  public void sort() {
    Arrays.sort(values, 0, size);
  }

  /** Where a value is in a rising list, or a negative number. */
  public int search(long value) {
    return Arrays.binarySearch(values, 0, size, value);
  }

  ByteBuffer toBytes() {
    ByteBuffer bytes = ByteBuffer.allocate(size * Long.BYTES);
    bytes.asLongBuffer().put(values, 0, size);
    return bytes;
  }
}
