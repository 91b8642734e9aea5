package dev.tidemark.copy.staging;

import dev.tidemark.bytes.Slice;
import java.util.Arrays;

/**
 * Deals the bytes of a segment's rows out into streams, and gathers them again. No byte is added or
 * changed, so the streams together are as long as the rows.
 *
 * <pre>
 * stream 0      = each row's count and length
 * stream 2c + 1 = the length of each cell of column c
 * stream 2c + 2 = the text of each cell of column c
 * </pre>
 */
final class ColumnStreams {
  private final byte[] rowBytes;
  private int at;

  private ColumnStreams(byte[] rowBytes, int at) {
    this.rowBytes = rowBytes;
    this.at = at;
  }

  /** The length of each stream. */
  static int[] measure(Slice rows) {
    int[] lengths = new int[1];
    ColumnStreams in = new ColumnStreams(rows.array(), rows.offset());
    while (in.at < rows.end()) {
      int start = in.at;
      in.varint();
      int end = in.varint() + in.at;
      lengths[0] += in.at - start;
      for (int stream = 1; in.at < end; stream += 2) {
        if (stream == lengths.length) {
          lengths = Arrays.copyOf(lengths, stream + 2);
        }
        start = in.at;
        int text = Math.max(0, in.varint() - 1);
        lengths[stream] += in.at - start;
        lengths[stream + 1] += text;
        in.at += text;
      }
      if (in.at != end) {
        throw new IllegalArgumentException("a row is not made of cells");
      }
    }
    return lengths;
  }

  /** Puts the streams into {@code dealt}, one after another. */
  static void deal(Slice rows, int[] lengths, byte[] dealt) {
    int[] next = starts(lengths);
    ColumnStreams in = new ColumnStreams(rows.array(), rows.offset());
    while (in.at < rows.end()) {
      in.dealVarint(dealt, next, 0);
      int end = in.dealVarint(dealt, next, 0) + in.at;
      for (int stream = 1; in.at < end; stream += 2) {
        int text = Math.max(0, in.dealVarint(dealt, next, stream) - 1);
        System.arraycopy(in.rowBytes, in.at, dealt, next[stream + 1], text);
        next[stream + 1] += text;
        in.at += text;
      }
    }
  }

  /** Undoes {@link #deal}. */
  static byte[] gather(byte[] dealt, int[] lengths) {
    int[] next = starts(lengths);
    ColumnStreams out = new ColumnStreams(new byte[dealt.length], 0);
    while (out.at < dealt.length) {
      out.gatherVarint(dealt, next, 0);
      int end = out.gatherVarint(dealt, next, 0) + out.at;
      for (int stream = 1; out.at < end; stream += 2) {
        int text = Math.max(0, out.gatherVarint(dealt, next, stream) - 1);
        System.arraycopy(dealt, next[stream + 1], out.rowBytes, out.at, text);
        next[stream + 1] += text;
        out.at += text;
      }
    }
    return out.rowBytes;
  }

  /** The length of a column's text, from its stream of lengths. */
  static int textBytes(Slice lengths) {
    int bytes = 0;
    ColumnStreams in = new ColumnStreams(lengths.array(), lengths.offset());
    while (in.at < lengths.end()) {
      bytes += Math.max(0, in.varint() - 1);
    }
    return bytes;
  }

  private static int[] starts(int[] lengths) {
    int[] starts = new int[lengths.length];
    for (int stream = 1; stream < lengths.length; stream++) {
      starts[stream] = starts[stream - 1] + lengths[stream - 1];
    }
    return starts;
  }

  /** Right for a length. A count may overflow it, but is only passed over. */
  private int varint() {
    int value = rowBytes[at++];
    if (value < 0) {
      value &= 0x7F;
      for (int shift = 7; rowBytes[at - 1] < 0; shift += 7) {
        value |= (rowBytes[at++] & 0x7F) << shift;
      }
    }
    return value;
  }

  private int dealVarint(byte[] dealt, int[] next, int stream) {
    int start = at;
    int value = varint();
    do {
      dealt[next[stream]++] = rowBytes[start++];
    } while (start < at);
    return value;
  }

  private int gatherVarint(byte[] dealt, int[] next, int stream) {
    int end = at;
    do {
      rowBytes[end] = dealt[next[stream]++];
    } while (rowBytes[end++] < 0);
    return varint();
  }
}
