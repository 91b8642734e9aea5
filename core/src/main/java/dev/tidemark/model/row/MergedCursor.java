package dev.tidemark.model.row;

import dev.tidemark.bytes.Slice;
import java.util.List;

/** The sum of several cursors. It copies no image. */
final class MergedCursor implements RowCursor {
  /** A binary heap of the inputs that have a row; the root holds the current one. */
  private final RowCursor[] heap;

  private final long[] hashes;
  private int size;
  private boolean started;
  private long count;

  /** The inputs must not have been moved yet. */
  public MergedCursor(List<RowCursor> inputs) {
    heap = new RowCursor[inputs.size()];
    hashes = new long[inputs.size()];
    for (RowCursor input : inputs) {
      if (input.next()) {
        hashes[size] = input.hash();
        heap[size++] = input;
      }
    }
    for (int index = size / 2 - 1; index >= 0; index--) {
      sink(index);
    }
  }

  @Override
  public boolean next() {
    do {
      if (started && size > 0) {
        advance(0);
      }
      started = true;
      if (size == 0) {
        return false;
      }
      count = heap[0].count();
      // A row that equals the root's is the least of its subtree, so it shows up as a child.
      for (int child = 1; child <= 2; child++) {
        while (child < size && compare(0, child) == 0) {
          count += heap[child].count();
          advance(child);
          child = 1;
        }
      }
    } while (count == 0);
    return true;
  }

  @Override
  public long hash() {
    return hashes[0];
  }

  @Override
  public Slice image() {
    return heap[0].image();
  }

  @Override
  public long count() {
    return count;
  }

  private void advance(int index) {
    if (heap[index].next()) {
      hashes[index] = heap[index].hash();
    } else {
      swap(index, --size);
    }
    sink(index);
  }

  private void sink(int from) {
    int index = from;
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && compare(child + 1, child) < 0) {
        child++;
      }
      if (compare(index, child) <= 0) {
        return;
      }
      swap(index, child);
      index = child;
    }
  }

  private int compare(int left, int right) {
    int order = Long.compare(hashes[left], hashes[right]);
    return order != 0 ? order : heap[left].image().compareTo(heap[right].image());
  }

  private void swap(int left, int right) {
    RowCursor cursor = heap[left];
    heap[left] = heap[right];
    heap[right] = cursor;
    long hash = hashes[left];
    hashes[left] = hashes[right];
    hashes[right] = hash;
  }
}
