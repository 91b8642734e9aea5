package dev.tidemark.output.json;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes JSON strings from UTF-8 bytes. Only quotes, backslashes and controls are escaped. */
public final class JsonText {
  public static final Slice NULL = Slice.utf8("null");
  public static final Slice TRUE = Slice.utf8("true");
  public static final Slice FALSE = Slice.utf8("false");

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long TOPS = 0x8080808080808080L;
  private static final Slice CONTROL = Slice.utf8("u00");

  private static final int STEP_BYTES = 64 << 10;

  private JsonText() {}

  public static String quote(String text) {
    ByteWriter out = new ByteWriter(text.length() + 2);
    write(out, Slice.utf8(text));
    return out.slice().text();
  }

  public static void write(ByteWriter out, Slice text) {
    write(out, text.array(), text.offset(), text.end());
  }

  public static void write(ByteWriter out, byte[] text, int start, int end) {
    out.writeByte('"');
    for (int at = start; at < end; out.shed()) {
      int stop = Math.min(end, at + STEP_BYTES);
      int special = nextSpecial(text, at, stop);
      out.write(text, at, special - at);
      at = special;
      if (special < stop) {
        escape(out, text[at++]);
      }
    }
    out.writeByte('"');
  }

  /** The first quote, backslash or control from {@code start} on, or {@code end}. */
  public static int nextSpecial(byte[] text, int start, int end) {
    int at = start;
    // Eight bytes at a time, also past the end while inside the array. A borrow can flag a wrong
    // byte only above a right one, so the lowest flag is always true.
    for (; at < end && at <= text.length - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORD.get(text, at);
      long below =
          (word - ONES * ' ') | ((word ^ (ONES * '"')) - ONES) | ((word ^ (ONES * '\\')) - ONES);
      long flags = below & ~word & TOPS;
      if (flags != 0) {
        return Math.min(end, at + (Long.numberOfTrailingZeros(flags) >>> 3));
      }
    }
    for (; at < end; at++) {
      int next = text[at] & 0xFF;
      if (next < ' ' || next == '"' || next == '\\') {
        return at;
      }
    }
    return end;
  }

  private static void escape(ByteWriter out, int special) {
    out.writeByte('\\');
    switch (special) {
      case '"', '\\' -> out.writeByte(special);
      case '\n' -> out.writeByte('n');
      case '\r' -> out.writeByte('r');
      case '\t' -> out.writeByte('t');
      default -> {
        out.write(CONTROL);
        out.writeByte(Character.forDigit(special >> 4, 16));
        out.writeByte(Character.forDigit(special & 15, 16));
      }
    }
  }
}
