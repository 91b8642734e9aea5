package dev.tidemark.source.postgres.read;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.blob.LargeRow;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the messages of one binary COPY into images. That format spares the server a quarter of its
 * work. See journal/row-cost.md.
 *
 * <pre>
 * message = header, in the first only | cells: 2 bytes, or -1 at the end | cell*
 * cell    = length: 4 bytes, or -1 for NULL | value
 * </pre>
 */
final class CopyBinary {
  private static final int SIGNATURE_AND_FLAGS_BYTES = 15;

  private final Wire wire;
  private final BinaryType[] types;
  private final TableName table;
  private final SourceOptions options;
  private final ByteWriter printed = new ByteWriter(64);
  private ByteWriter image = new ByteWriter(1024);
  private boolean begun;

  CopyBinary(Wire wire, List<BinaryType> types, TableName table, SourceOptions options) {
    this.wire = wire;
    this.types = types.toArray(BinaryType[]::new);
    this.table = table;
    this.options = options;
  }

  /** Reads a message's body. The image is valid until the next call, and null after the last. */
  @Nullable Slice next() {
    if (!begun) {
      begun = true;
      wire.skip(SIGNATURE_AND_FLAGS_BYTES);
      wire.skip(wire.readInt());
    }
    int cells = wire.readShort();
    if (cells == -1) {
      return null;
    } else if (cells != types.length) {
      throw new SourceException("a row of " + table + " has " + cells + " cells");
    }
    Slice row = row();
    if (image.array().length > Wire.BUFFER_BYTES) {
      image = new ByteWriter(1024);
    }
    return row;
  }

  private Slice row() {
    image.setLength(0);
    int kept = 0;
    for (int column = 0; column < types.length; column++) {
      int length = wire.readInt();
      if (length < 0) {
        image.writeByte(0);
        continue;
      }
      int plain = print(column, length);
      if (image.length() + printed.length() + plain >= LongLine.LEAST_BYTES) {
        return largeRow(column, plain);
      }
      image.writeVarLong(printed.length() + plain + 1L);
      if (plain == 0) {
        image.write(printed.array(), 0, printed.length());
      } else {
        wire.copy(plain, image);
      }
      kept = image.length();
    }
    return new Slice(image.array(), 0, kept);
  }

  /** Goes on from inside this column, of which {@code plain} bytes are left. */
  private Slice largeRow(int from, int plain) {
    try (LargeRow row = new LargeRow(options.spillDirectory(), image.slice())) {
      endCell(row, plain);
      for (int column = from + 1; column < types.length; column++) {
        int length = wire.readInt();
        if (length < 0) {
          row.add(null);
        } else {
          endCell(row, print(column, length));
        }
      }
      return row.image(table, options.blobs());
    }
  }

  private int print(int column, int length) {
    printed.setLength(0);
    int plain = types[column].print(wire, length, printed);
    if (plain < 0 || (plain > 0 && printed.length() > 0)) {
      throw new SourceException("a column of " + table + " changed its type as its read began");
    }
    return plain;
  }

  private void endCell(LargeRow row, int plain) {
    row.append(printed.slice());
    for (int left = plain; left > 0; left -= Wire.BUFFER_BYTES) {
      row.append(wire.read(Math.min(left, Wire.BUFFER_BYTES)));
    }
    row.endCell();
  }
}
