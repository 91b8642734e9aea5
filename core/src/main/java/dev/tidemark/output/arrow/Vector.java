package dev.tidemark.output.arrow;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.ImageBuilder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One column of a batch, as Arrow lays it out: a bit for each row that is not null, then 64-bit
 * numbers, or bits, or 32-bit offsets into the bytes of the strings. Rows are set in rising order,
 * and a row that is passed over is null.
 */
final class Vector {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final byte[] EMPTY = new byte[0];

  private final Field.Type type;
  private final int rows;
  private final byte[] present;
  private final byte[] values;
  private byte[] text = EMPTY;
  private int textBytes;
  private int presentRows;
  private int endedRows;

  Vector(Field.Type type, int rows) {
    this.type = type;
    this.rows = rows;
    present = new byte[bitmapBytes(rows)];
    values =
        switch (type) {
          case INT64 -> new byte[Long.BYTES * rows];
          case UTF8 -> new byte[Integer.BYTES * (rows + 1)];
          case BOOL -> new byte[bitmapBytes(rows)];
          case STRUCT -> EMPTY;
        };
  }

  private Vector(Field.Type type, int rows, Iterator<byte[]> buffers) {
    this.type = type;
    this.rows = rows;
    present = buffers.next();
    values = type.buffers > 1 ? buffers.next() : EMPTY;
    text = type.buffers > 2 ? buffers.next() : EMPTY;
  }

  /** Reads a batch's body, with a vector for each of the {@link Field#flatten flattened} fields. */
  static Vector[] readAll(List<Field> fields, Messages.Layout layout, ByteReader in) {
    Iterator<byte[]> buffers = Bodies.read(in.read(layout.bodyBytes()), layout).iterator();
    Vector[] vectors = new Vector[fields.size()];
    Arrays.setAll(vectors, index -> new Vector(fields.get(index).type(), layout.rows(), buffers));
    return vectors;
  }

  void setPresent(int row) {
    setBit(present, row);
    presentRows++;
  }

  void setLong(int row, long value) {
    setPresent(row);
    LONG.set(values, Long.BYTES * row, value);
  }

  void setBool(int row, boolean value) {
    setPresent(row);
    if (value) {
      setBit(values, row);
    }
  }

  void setText(int row, byte[] source, int start, int length) {
    setPresent(row);
    endRows(row);
    if (length > text.length - textBytes) {
      // Room for the remaining rows at the average so far, within reason.
      long needed = (long) textBytes + length;
      long expected = needed * rows / (row + 1) * 9 / 8;
      text = Arrays.copyOf(text, Math.toIntExact(Math.min(expected, 2 * needed + (128 << 10))));
    }
    System.arraycopy(source, start, text, textBytes, length);
    textBytes += length;
    INT.set(values, Integer.BYTES * ++endedRows, textBytes);
  }

  /** Sets the source's text for a value of any type. */
  void setCell(int row, byte[] source, int start, int length) {
    if (type == Field.Type.UTF8) {
      setText(row, source, start, length);
    } else if (type == Field.Type.INT64) {
      setLong(row, Decimal.parse(source, start, length));
    } else {
      setBool(row, source[start] == 't');
    }
  }

  int nullCount() {
    return rows - presentRows;
  }

  /** Adds its buffers. The bits are left out if no row is null. */
  void finish(List<Slice> buffers) {
    buffers.add(Slice.of(nullCount() == 0 ? EMPTY : present));
    if (type != Field.Type.STRUCT) {
      buffers.add(Slice.of(values));
    }
    if (type == Field.Type.UTF8) {
      if (textBytes > 0) {
        endRows(rows);
      }
      buffers.add(new Slice(text, 0, textBytes));
    }
  }

  boolean isPresent(int row) {
    return present.length == 0 || bit(present, row);
  }

  long longAt(int row) {
    return (long) LONG.get(values, Long.BYTES * row);
  }

  boolean boolAt(int row) {
    return bit(values, row);
  }

  Slice textAt(int row) {
    int start = (int) INT.get(values, Integer.BYTES * row);
    int end = (int) INT.get(values, Integer.BYTES * (row + 1));
    Objects.checkFromToIndex(start, end, text.length);
    return new Slice(text, start, end - start);
  }

  /** The source's text for the value, valid until {@code scratch} is next used. */
  @Nullable Slice cellAt(int row, ByteWriter scratch) {
    if (!isPresent(row)) {
      return null;
    }
    if (type == Field.Type.INT64) {
      scratch.setLength(0);
      Decimal.write(scratch, longAt(row));
      return scratch.slice();
    }
    return type == Field.Type.UTF8 ? textAt(row) : ImageBuilder.text(bit(values, row));
  }

  /** Gives the null rows below this one their empty strings. */
  private void endRows(int row) {
    while (endedRows < row) {
      INT.set(values, Integer.BYTES * ++endedRows, textBytes);
    }
  }

  private static int bitmapBytes(int rows) {
    return (rows + Byte.SIZE - 1) / Byte.SIZE;
  }

  private static void setBit(byte[] bits, int row) {
    bits[row >>> 3] |= (byte) (1 << (row & 7));
  }

  private static boolean bit(byte[] bits, int row) {
    return (bits[row >>> 3] & (1 << (row & 7))) != 0;
  }
}
