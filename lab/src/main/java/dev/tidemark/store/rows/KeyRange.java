package dev.tidemark.store.rows;

import dev.tidemark.bytes.ByteWriter;
import java.util.Arrays;

/** The keys from {@code from} up to, but without, {@code to}. */
@SuppressWarnings("ArrayRecordComponent")
public record KeyRange(byte[] from, byte[] to) {
  /** The keys that begin with the prefix, which must have some byte below 0xFF. */
  public static KeyRange under(ByteWriter prefix) {
    int length = prefix.length();
    while (prefix.array()[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] to = Arrays.copyOf(prefix.array(), length);
    to[length - 1]++;
    return new KeyRange(prefix.toArray(), to);
  }

  static KeyRange ofStorage(long storage) {
    ByteWriter prefix = new ByteWriter(Long.BYTES);
    prefix.writeLong(storage);
    return under(prefix);
  }

  public KeyRange withFrom(byte[] key) {
    return new KeyRange(key, to);
  }

  public KeyRange withTo(byte[] key) {
    return new KeyRange(from, key);
  }

  boolean isEmpty() {
    return Arrays.compareUnsigned(from, to) >= 0;
  }

  boolean contains(byte[] key) {
    return Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) < 0;
  }
}
