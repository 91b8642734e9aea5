package dev.tidemark.store.protocol;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;

/** Checked reading of the fields that the store's formats share. */
public final class Fields {
  private static final int MAX_SMALL = 1 << 14;

  private Fields() {}

  /** A sized field that may not be null. */
  public static Slice required(ByteReader in) {
    Slice field = in.readSized();
    if (field == null) {
      throw new DamagedDataException("a required field is missing");
    }
    return field;
  }

  /** What {@link #json} reads. */
  public static Slice sealed(Object value) {
    return Slice.of(Envelope.sealJson(Wire.VERSION, value));
  }

  public static <T> T json(Slice sealed, Class<T> type) {
    T value = Envelope.openJson("a store message", Wire.VERSION, sealed, type);
    if (value == null) {
      throw new DamagedDataException("a store message is empty");
    }
    return value;
  }

  /** A column's index, or a count of columns or terms. */
  static int small(ByteReader in) {
    long value = in.readVarLong();
    if (value < 0 || value > MAX_SMALL) {
      throw new DamagedDataException("a count is out of range");
    }
    return (int) value;
  }

  /** The order of these enums' constants is part of the format, and a test holds it fixed. */
  @SuppressWarnings("EnumOrdinal")
  static int code(Enum<?> constant) {
    return constant.ordinal();
  }

  static <T> T constant(ByteReader in, T[] constants) {
    int code = in.readByte();
    if (code >= constants.length) {
      throw new DamagedDataException("a field has an unknown code");
    }
    return constants[code];
  }
}
