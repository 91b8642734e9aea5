package dev.tidemark.output.debezium;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonText;
import dev.tidemark.output.json.JsonValue;
import java.util.Base64;
import java.util.HexFormat;

/** A {@code bytea}, whose text is hexadecimal. It is converted in steps, as it may be very long. */
record Base64Bytes() implements JsonValue {
  private static final Slice PREFIX = Slice.utf8("\\x");

  /** Whole groups of three bytes, in either form. */
  private static final int STEP_DIGITS = 12 << 12;

  @Override
  public boolean write(ByteWriter out, byte[] text, int start, int end) {
    int first = Math.min(end, start + PREFIX.length());
    boolean valid = (end - first) % 2 == 0;
    boolean exact = new Slice(text, start, first - start).equals(PREFIX);
    for (int at = first; at < end; at++) {
      valid &= HexFormat.isHexDigit(text[at]);
      exact &= text[at] < 'A' || text[at] > 'F';
    }
    if (!valid) {
      out.write(JsonText.NULL);
      return false;
    }
    out.writeByte('"');
    for (int at = first; at < end; at += STEP_DIGITS) {
      out.write(Slice.of(Base64.getEncoder().encode(HexFormat.of().parseHex(step(text, at, end)))));
      out.shed();
    }
    out.writeByte('"');
    return exact;
  }

  @Override
  public Slice read(JsonScanner in) {
    Slice digits = in.string();
    ByteWriter text = new ByteWriter(digits.length() / 2 * 3 + 2 * PREFIX.length());
    text.write(PREFIX);
    try {
      for (int at = digits.offset(); at < digits.end(); at += STEP_DIGITS) {
        byte[] bytes = Base64.getDecoder().decode(step(digits.array(), at, digits.end()));
        text.write(Slice.utf8(HexFormat.of().formatHex(bytes)));
      }
    } catch (IllegalArgumentException e) {
      throw new DamagedDataException("a record has bytes that are not in Base64");
    }
    return text.slice();
  }

  private static String step(byte[] digits, int at, int end) {
    return new String(digits, at, Math.min(STEP_DIGITS, end - at), ISO_8859_1);
  }
}
