package dev.tidemark.output.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.Slice;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Writes a FlatBuffer, the encoding of Arrow's metadata. It goes front to back: a table is written
 * with blank fields, which are then set, or linked to things written after it.
 *
 * <pre>
 * buffer = offset of the root table: 4 bytes | ...
 * table  = its layout's size, its own size, each field's offset or zero: 2 bytes each
 *          | distance back to that layout: 4 bytes | field*
 * vector = count: 4 bytes | element*
 * </pre>
 */
final class FlatWriter {
  /** Where the link to the root table goes. */
  static final int ROOT = 0;

  private final ByteBuffer bytes;

  /** A table whose fields all take {@code width} bytes. */
  record Table(int start, int width) {
    int field(int index) {
      return start + Integer.BYTES + index * width;
    }
  }

  FlatWriter(int maxBytes) {
    bytes = ByteBuffer.allocate(maxBytes).order(ByteOrder.LITTLE_ENDIAN).position(Integer.BYTES);
  }

  /** {@code absent} is the index of a field to leave out, or -1. */
  Table table(int from, int fields, int width, int absent) {
    alignNext(0, Short.BYTES);
    int layout = bytes.position();
    bytes.putShort((short) (Short.BYTES * (2 + fields)));
    bytes.putShort((short) (Integer.BYTES + fields * width));
    for (int index = 0; index < fields; index++) {
      bytes.putShort((short) (index == absent ? 0 : Integer.BYTES + index * width));
    }
    int start = open(from, width, fields * width);
    bytes.putInt(start, start - layout);
    return new Table(start, width);
  }

  /** Returns where the first element goes. Elements of more than 4 bytes are aligned to 8. */
  int vector(int from, int count, int elementBytes) {
    int start =
        open(from, elementBytes > Integer.BYTES ? Long.BYTES : Integer.BYTES, count * elementBytes);
    bytes.putInt(start, count);
    return start + Integer.BYTES;
  }

  void string(int from, String text) {
    byte[] encoded = text.getBytes(UTF_8);
    bytes.put(vector(from, encoded.length, 1), encoded);
    bytes.put((byte) 0);
  }

  /** Also sets a narrower field, as its bytes come first. */
  void setInt(int at, int value) {
    bytes.putInt(at, value);
  }

  void setLong(int at, long value) {
    bytes.putLong(at, value);
  }

  /** Padded to a multiple of 8 bytes. */
  Slice finish() {
    alignNext(0, Long.BYTES);
    return new Slice(bytes.array(), 0, bytes.position());
  }

  /** Makes room for 4 bytes and aligned content, and links to it. */
  private int open(int from, int alignment, int contentBytes) {
    alignNext(Integer.BYTES, alignment);
    int start = bytes.position();
    bytes.position(start + Integer.BYTES + contentBytes);
    bytes.putInt(from, start - from);
    return start;
  }

  private void alignNext(int skippedBytes, int alignment) {
    bytes.position(bytes.position() + (-(bytes.position() + skippedBytes) & (alignment - 1)));
  }
}
