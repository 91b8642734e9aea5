package dev.tidemark.checker;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing list of primitive longs. */
final class Longs {
  private static final long[] EMPTY = {};

  private long[] values = EMPTY;
  private int size;

  void add(long value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, Math.max(16, size + size / 2));
    }
    values[size++] = value;
  }

  long get(int index) {
    return values[index];
  }

  int size() {
    return size;
  }

  /** Keeps a small array for reuse and lets a large one go. */
  void clear() {
    size = 0;
    values = values.length > 256 ? EMPTY : values;
  }

  void truncate(int newSize) {
    size = newSize;
  }

  void sort() {
    Arrays.sort(values, 0, size);
  }

  /** Where a value is in a rising list, or a negative number. */
  int search(long value) {
    return Arrays.binarySearch(values, 0, size, value);
  }

  ByteBuffer toBytes() {
    ByteBuffer bytes = ByteBuffer.allocate(size * Long.BYTES);
    bytes.asLongBuffer().put(values, 0, size);
    return bytes;
  }
}
