package dev.tidemark.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A growing byte buffer. Fixed-width numbers are big-endian; varints are unsigned LEB128. Rows are
 * built in these, so a write that makes one very large first waits for the {@link LargeRowLock}.
 */
public final class ByteWriter {
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private static final int SHED_BYTES = 1 << 20;

  private final @Nullable Consumer<Slice> overflow;
  private byte[] array;
  private int length;

  public ByteWriter(int capacityBytes) {
    this(capacityBytes, null);
  }

  /** {@code overflow} is given what it {@linkplain #shed sheds}, valid only during the call. */
  public ByteWriter(int capacityBytes, @Nullable Consumer<Slice> overflow) {
    this.overflow = overflow;
    LargeRowLock.acquireIfLarge(capacityBytes);
    array = new byte[capacityBytes];
  }

  /** The backing array, valid until the next write. */
  public byte[] array() {
    return array;
  }

  public int length() {
    return length;
  }

  /** Cuts the content, or takes in bytes written straight to {@link #reserve reserved} room. */
  public void setLength(int newLength) {
    length = newLength;
  }

  /** Says that the content so far is final. If it is long, any overflow takes it over. */
  public void shed() {
    if (length >= SHED_BYTES && overflow != null) {
      overflow.accept(slice());
      length = 0;
    }
  }

  /** Makes room for more bytes and returns the backing array. */
  public byte[] reserve(int bytes) {
    if (bytes > array.length - length) {
      grow(Math.addExact(length, bytes));
    }
    return array;
  }

  /** A long value is often followed by a few bytes, which must not cost another copy of it. */
  private void grow(int neededBytes) {
    boolean large = LargeRowLock.isLarge(neededBytes);
    int spareBytes = large ? neededBytes >> 6 : 0;
    int capacityBytes =
        Math.max(Math.addExact(neededBytes, spareBytes), length + (length >> (large ? 3 : 1)));
    LargeRowLock.acquireIfLarge(capacityBytes);
    array = Arrays.copyOf(array, capacityBytes);
  }

  public void writeByte(int value) {
    reserve(1)[length++] = (byte) value;
  }

  public void writeInt(int value) {
    INT.set(reserve(Integer.BYTES), length, value);
    length += Integer.BYTES;
  }

  public void writeLong(long value) {
    LONG.set(reserve(Long.BYTES), length, value);
    length += Long.BYTES;
  }

  public void writeVarLong(long value) {
    byte[] target = reserve(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      target[length++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    target[length++] = (byte) rest;
  }

  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  public void write(byte[] source, int offset, int count) {
    System.arraycopy(source, offset, reserve(count), length, count);
    length += count;
  }

  public void write(Slice slice) {
    write(slice.array(), slice.offset(), slice.length());
  }

  /** Writes a varint of the length plus one, then the bytes; a lone zero stands for null. */
  public void writeSized(@Nullable Slice slice) {
    if (slice == null) {
      writeByte(0);
    } else {
      writeVarLong(slice.length() + 1L);
      write(slice);
    }
  }

  /** A view of the content, valid until the next write. */
  public Slice slice() {
    return new Slice(array, 0, length);
  }

  public byte[] toArray() {
    return Arrays.copyOf(array, length);
  }
}
