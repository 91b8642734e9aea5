package dev.tidemark.source.postgres.read;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.source.postgres.connection.Wire;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Turns a line of COPY's text format into an {@link Image}. Cells are separated by tabs, NULL is
 * {@code \N}, and a backslash escapes itself and six control characters.
 */
public final class CopyText {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;

  private final int columns;
  private final ByteWriter usual = new ByteWriter(1024);

  public CopyText(int columns) {
    this.columns = columns;
  }

  /** Overwrites the line, which ends with a newline. The image is valid until the next call. */
  public Slice image(Slice line) {
    byte[] text = line.array();
    int end = line.end() - 1;
    int position = line.offset();
    int kept = 0;
    ByteWriter image = line.length() > Wire.BUFFER_BYTES ? new ByteWriter(0) : usual;
    image.setLength(0);
    for (int column = 0; column < columns; column++) {
      int start = position;
      position = nextSpecial(text, position, end);
      int filled = position;
      if (position == start && position < end && text[start] == '\\' && text[start + 1] == 'N') {
        image.writeByte(0);
        position += 3;
        continue;
      }
      while (position < end && text[position] == '\\') {
        text[filled++] = unescape(text[position + 1]);
        int plain = position + 2;
        position = nextSpecial(text, plain, end);
        System.arraycopy(text, plain, text, filled, position - plain);
        filled += position - plain;
      }
      image.writeVarLong(filled - start + 1L);
      image.write(text, start, filled - start);
      kept = image.length();
      position++;
    }
    return new Slice(image.array(), 0, kept);
  }

  /** Finds the next tab or backslash, eight bytes at a time. */
  private static int nextSpecial(byte[] text, int from, int end) {
    int position = from;
    for (; position < end && position <= text.length - Long.BYTES; position += Long.BYTES) {
      long word = (long) WORD.get(text, position);
      long hits = zeroBytes(word ^ ONES * '\t') | zeroBytes(word ^ ONES * '\\');
      if (hits != 0) {
        return Math.min(end, position + (Long.numberOfTrailingZeros(hits) >> 3));
      }
    }
    while (position < end && text[position] != '\t' && text[position] != '\\') {
      position++;
    }
    return Math.min(end, position);
  }

  /** Sets the top bit of the lowest zero byte, and of no byte below it. */
  private static long zeroBytes(long word) {
    return (word - ONES) & ~word & (ONES << 7);
  }

  static byte unescape(byte escaped) {
    return switch (escaped) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0B;
      default -> escaped;
    };
  }
}
