package dev.tidemark.source.postgres.read;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.blob.LargeRow;
import dev.tidemark.source.postgres.connection.Wire;
import java.util.function.IntConsumer;

/** As {@link CopyText}, for a line that is not held in memory. */
final class LongLine {
  /** The image of a shorter line fits, though a cell's length takes more bytes than a tab. */
  static final int LEAST_BYTES = LargeRow.SAFE_BYTES - (16 << 10);

  private LongLine() {}

  /** Reads the rest of the message into the row. */
  static void read(Wire wire, LargeRow row, IntConsumer bytesRead) {
    ByteWriter text = new ByteWriter(Wire.BUFFER_BYTES);
    boolean escaped = false;
    boolean isNull = false;
    while (wire.bodyBytesLeft() > 0) {
      Slice part = wire.read(Math.min(wire.bodyBytesLeft(), Wire.BUFFER_BYTES));
      for (int at = part.offset(); at < part.end(); at++) {
        byte next = part.array()[at];
        if (escaped) {
          isNull = next == 'N';
          text.writeByte(CopyText.unescape(next));
        } else if (next == '\t' || next == '\n') {
          if (isNull) {
            row.add(null);
          } else {
            row.append(text.slice());
            row.endCell();
          }
          text.setLength(0);
          isNull = false;
        } else if (next != '\\') {
          text.writeByte(next);
        }
        escaped = !escaped && next == '\\';
      }
      if (!isNull) {
        row.append(text.slice());
      }
      text.setLength(0);
      bytesRead.accept(part.length());
    }
  }
}
