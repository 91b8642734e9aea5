package dev.tidemark.bytes;

/** Checks text without decoding it. */
public final class Utf8 {
  private static final long TOP_BITS = 0x8080808080808080L;

  private Utf8() {}

  /** As strict as the JDK's decoder, which also refuses overlong forms and surrogates. */
  public static boolean isValid(Slice text) {
    byte[] bytes = text.array();
    int end = text.end();
    for (int index = skipAscii(bytes, text.offset(), end);
        index < end;
        index = skipAscii(bytes, index, end)) {
      int first = bytes[index++];
      int more = Integer.numberOfLeadingZeros(~first << 24) - 1;
      if (more < 1 || more > 3 || more > end - index) {
        return false;
      }
      int code = first & (0x3F >> more);
      for (int last = index + more; index < last; index++) {
        if ((bytes[index] & 0xC0) != 0x80) {
          return false;
        }
        code = (code << 6) | (bytes[index] & 0x3F);
      }
      if (more != continuations(code)) {
        return false;
      }
    }
    return true;
  }

  public static boolean isAscii(Slice text) {
    return skipAscii(text.array(), text.offset(), text.end()) == text.end();
  }

  private static int skipAscii(byte[] bytes, int from, int end) {
    int index = from;
    while (index <= end - Long.BYTES
        && ((long) ByteWriter.LONG.get(bytes, index) & TOP_BITS) == 0) {
      index += Long.BYTES;
    }
    while (index < end && bytes[index] >= 0) {
      index++;
    }
    return index;
  }

  /** How many bytes follow the first; negative if the code is no character. */
  private static int continuations(int code) {
    if (code > Character.MAX_CODE_POINT
        || (code >= Character.MIN_SURROGATE && code <= Character.MAX_SURROGATE)) {
      return -1;
    }
    return code < 0x80 ? 0 : code < 0x800 ? 1 : code < 0x10000 ? 2 : 3;
  }
}
