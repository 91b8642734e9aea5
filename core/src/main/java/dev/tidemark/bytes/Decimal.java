package dev.tidemark.bytes;

import java.util.stream.LongStream;

/** Whole numbers as ASCII digits, with no string in between. */
public final class Decimal {
  private static final int MAX_BYTES = 20;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();

  private Decimal() {}

  public static int length(long value) {
    if (value < 0) {
      return value == Long.MIN_VALUE ? MAX_BYTES : 1 + length(-value);
    }
    // 1233 / 4096 is just under log10(2), so the guess is the length or one less.
    int guess = ((Long.SIZE - Long.numberOfLeadingZeros(value | 1)) * 1233) >>> 12;
    return (value | 1) < POWERS_OF_TEN[guess] ? guess : guess + 1;
  }

  public static void write(ByteWriter out, long value) {
    byte[] target = out.reserve(MAX_BYTES);
    int end = out.length() + length(value);
    int at = end;
    // Counting below zero needs no special case for the least value.
    long negative = value < 0 ? value : -value;
    while (negative <= -10) {
      long rest = negative / 100;
      int pair = (int) (rest * 100 - negative);
      target[--at] = (byte) ('0' + pair % 10);
      target[--at] = (byte) ('0' + pair / 10);
      negative = rest;
    }
    if (negative != 0 || value == 0) {
      target[--at] = (byte) ('0' - negative);
    }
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
