package dev.tidemark.output.debezium;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonValue;
import java.util.Base64;

/**
 * Writes decimals like {@code -12.50} straight from their bytes, if they fit 64 bits.
 *
 * @param general gives the same bytes, and takes whatever is unusual or cannot be read back
 */
record UsualDecimals(JsonValue general, int scale) implements JsonValue {
  private static final int MOST_BYTES = 18;

  @Override
  public boolean write(ByteWriter out, byte[] text, int start, int end) {
    int first = start < end && text[start] == '-' ? start + 1 : start;
    int point = scale == 0 ? end : end - scale - 1;
    boolean usual =
        scale >= 0
            && end - first <= MOST_BYTES
            && point > first
            && (text[first] != '0' || point == first + 1);
    long unscaled = 0;
    for (int at = first; usual && at < end; at++) {
      if (at == point) {
        usual = text[at] == '.';
      } else {
        usual = text[at] >= '0' && text[at] <= '9';
        unscaled = unscaled * 10 + text[at] - '0';
      }
    }
    if (!usual || (first > start && unscaled == 0)) {
      return general.write(out, text, start, end);
    }
    out.writeByte('"');
    out.write(Slice.of(Base64.getEncoder().encode(bytesOf(first > start ? -unscaled : unscaled))));
    out.writeByte('"');
    return true;
  }

  @Override
  public Slice read(JsonScanner in) {
    return general.read(in);
  }

  /** The shortest two's complement, highest byte first. */
  private static byte[] bytesOf(long number) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(number < 0 ? ~number : number);
    byte[] bytes = new byte[bits / Byte.SIZE + 1];
    for (int index = 0; index < bytes.length; index++) {
      bytes[bytes.length - 1 - index] = (byte) (number >> (Byte.SIZE * index));
    }
    return bytes;
  }
}
