package dev.tidemark.output;

import dev.tidemark.bytes.Slice;
import java.util.Arrays;

/** An image cut into its cells, in place. Reused from row to row, so a cell costs no object. */
public final class Cells {
  private final int[] starts;
  private final int[] lengths;
  private byte[] array = new byte[0];

  public Cells(int columns) {
    starts = new int[columns];
    lengths = new int[columns];
  }

  public void split(Slice image) {
    byte[] bytes = image.array();
    int at = image.offset();
    int end = image.end();
    int column = 0;
    for (; at < end && column < starts.length; column++) {
      int size = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = bytes[at++];
        size |= (next & 0x7F) << shift;
        if (next >= 0) {
          break;
        }
      }
      starts[column] = at;
      lengths[column] = size - 1;
      at += Math.max(0, size - 1);
    }
    if (at != end) {
      throw new IllegalStateException("an image does not fit its table's shape");
    }
    Arrays.fill(lengths, column, lengths.length, -1);
    array = bytes;
  }

  public byte[] array() {
    return array;
  }

  public boolean isNull(int column) {
    return lengths[column] < 0;
  }

  public int start(int column) {
    return starts[column];
  }

  public int length(int column) {
    return lengths[column];
  }

  public Slice slice(int column) {
    return new Slice(array, starts[column], lengths[column]);
  }
}
