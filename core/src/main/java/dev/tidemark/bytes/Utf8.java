package dev.tidemark.bytes;

/** Checks text without decoding it. */
public final class Utf8 {
  private Utf8() {}

  /** As strict as the JDK's decoder, which also refuses overlong forms and surrogates. */
  public static boolean isValid(Slice text) {
    byte[] bytes = text.array();
    int end = text.end();
    for (int index = text.offset(); index < end; ) {
      int first = bytes[index++];
      if (first >= 0) {
        continue;
      }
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

  /** How many bytes follow the first; negative if the code is no character. */
  private static int continuations(int code) {
    if (code > Character.MAX_CODE_POINT
        || (code >= Character.MIN_SURROGATE && code <= Character.MAX_SURROGATE)) {
      return -1;
    }
    return code < 0x80 ? 0 : code < 0x800 ? 1 : code < 0x10000 ? 2 : 3;
  }
}
