package dev.tidemark.bytes;

import org.jspecify.annotations.Nullable;

/** As {@link ByteReader}, for {@link PackedBytes}. A field stays packed. */
public final class PackedReader {
  private static final int LONGEST_VARINT_BYTES = 10;

  private final PackedBytes bytes;
  private long position;

  public PackedReader(PackedBytes bytes) {
    this.bytes = bytes;
  }

  public long readVarLong() {
    long count = Math.min(LONGEST_VARINT_BYTES, bytes.length() - position);
    ByteReader in = new ByteReader(bytes.range(position, count).whole());
    long value = in.readVarLong();
    position += count - in.rest().length();
    return value;
  }

  public @Nullable PackedBytes readSized() {
    long size = readVarLong();
    return size == 0 ? null : read(size - 1);
  }

  public PackedBytes rest() {
    return read(bytes.length() - position);
  }

  private PackedBytes read(long count) {
    PackedBytes field = bytes.range(position, count);
    position += count;
    return field;
  }
}
