package dev.tidemark.bytes;

/** Whole numbers as ASCII digits, with no string in between. */
public final class Decimal {
  private static final int MAX_BYTES = 20;

  private Decimal() {}

  public static int length(long value) {
    int length = value < 0 ? 2 : 1;
    // Counting below zero needs no special case for the least value.
    long negative = value < 0 ? value : -value;
    for (long bound = -10; negative <= bound; bound *= 10) {
      length++;
      if (bound < Long.MIN_VALUE / 10) {
        break;
      }
    }
    return length;
  }

  public static void write(ByteWriter out, long value) {
    byte[] target = out.reserve(MAX_BYTES);
    int end = out.length() + length(value);
    int at = end;
    long negative = value < 0 ? value : -value;
    do {
      long rest = negative / 10;
      target[--at] = (byte) ('0' + (rest * 10 - negative));
      negative = rest;
    } while (negative != 0);
    if (value < 0) {
      target[at - 1] = '-';
    }
    out.setLength(end);
  }

  public static long parse(byte[] array, int offset, int length) {
    boolean minus = length > 0 && array[offset] == '-';
    int end = offset + length;
    int at = minus ? offset + 1 : offset;
    boolean valid = at < end && end - at < MAX_BYTES;
    long value = 0;
    for (; at < end; at++) {
      int digit = array[at] - '0';
      valid &= digit >= 0 && digit <= 9;
      value = value * 10 + digit;
    }
    // Nineteen digits fit in 64 unsigned bits, so an overflow shows in the sign.
    if (!valid || (value < 0 && !(minus && value == Long.MIN_VALUE))) {
      throw new DamagedDataException("a field is not a 64-bit number");
    }
    return minus ? -value : value;
  }

  public static long parse(Slice digits) {
    return parse(digits.array(), digits.offset(), digits.length());
  }
}
