package dev.tidemark.bytes;

import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. */
public final class ByteReader {
  private final byte[] array;
  private final int end;
  private int position;

  public ByteReader(Slice slice) {
    array = slice.array();
    position = slice.offset();
    end = slice.end();
  }

  public boolean hasMore() {
    return position < end;
  }

  /** The index in the slice's array of the next byte. */
  public int position() {
    return position;
  }

  public int readByte() {
    return array[advance(1)] & 0xFF;
  }

  public int readInt() {
    return (int) ByteWriter.INT.get(array, advance(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG.get(array, advance(Long.BYTES));
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new DamagedDataException("a number is longer than 64 bits");
  }

  public long readSignedVarLong() {
    long zigzag = readVarLong();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public Slice read(long count) {
    return new Slice(array, advance(count), (int) count);
  }

  public @Nullable Slice readSized() {
    long size = readVarLong();
    return size == 0 ? null : read(size - 1);
  }

  public Slice rest() {
    return read(end - position);
  }

  private int advance(long count) {
    if (count < 0 || count > end - position) {
      throw new DamagedDataException("a field runs past the end of its record");
    }
    int start = position;
    position += (int) count;
    return start;
  }
}
