package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.blob.LargeRow;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.postgres.connection.LogText;
import dev.tidemark.source.postgres.connection.Wire;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One row of a change as it comes off the socket: in memory, or on disk once it is too large. */
final class TupleImage implements AutoCloseable {
  private static final int USUAL_BYTES = 64 << 10;
  private static final int LENGTH_BYTES = 5;

  /** Of one character in UTF-8. */
  private static final int CHARACTER_BYTES = 4;

  private final Wire wire;
  private final LogText text;
  private final Path spillDirectory;

  private ByteWriter image = new ByteWriter(USUAL_BYTES);

  /** Where each cell starts in {@link #image}, and where the last one ends. */
  private int[] starts = new int[64];

  private int cells;
  private int kept;
  private boolean badText;
  private @Nullable LargeRow large;

  TupleImage(Wire wire, LogText text, Path spillDirectory) {
    this.wire = wire;
    this.text = text;
    this.spillDirectory = spillDirectory;
  }

  void addNull() {
    if (large != null) {
      large.add(null);
    } else {
      image.writeByte(0);
      endCell();
    }
  }

  /** Takes a value of this many bytes from the socket. */
  void read(int length) {
    if (!fits(length)) {
      readInParts(length);
    } else if (text instanceof LogText.Converted) {
      image.writeVarLong(length + 1L);
      wire.copy(length, image);
      kept = endCell();
    } else {
      Slice value = text.toUtf8(wire.read(length));
      badText |= value == null;
      add(value);
    }
  }

  /** Adds the cell that the other row has in this place. */
  void addCellOf(TupleImage other, int cell) {
    if (other.large != null) {
      onDisk().addCellOf(other.large, cell);
    } else {
      int from = other.starts[cell];
      add(Image.cell(new Slice(other.image.array(), from, other.starts[cell + 1] - from), 0));
    }
  }

  /** Whether a value had no equivalent in UTF-8. */
  boolean hasBadText() {
    return badText;
  }

  boolean isLarge() {
    return large != null;
  }

  /** Of a row that is not large. Valid until {@link #close}. */
  Slice image() {
    return new Slice(image.array(), 0, kept);
  }

  /** Of a large row, as {@link LargeRow#image}. */
  Slice image(TableName table, Consumer<Blob.Piece> pieces) {
    return onDisk().image(table, pieces);
  }

  /** Makes it ready for the next row. */
  @Override
  public void close() {
    if (large != null) {
      large.close();
      large = null;
    }
    if (image.array().length > 8 * USUAL_BYTES) {
      image = new ByteWriter(USUAL_BYTES);
    }
    image.setLength(0);
    cells = 0;
    kept = 0;
    badText = false;
  }

  private void add(@Nullable Slice value) {
    if (value == null) {
      addNull();
    } else if (fits(value.length())) {
      image.writeSized(value);
      kept = endCell();
    } else {
      onDisk().add(value);
    }
  }

  private boolean fits(int length) {
    return large == null && length <= LargeRow.SAFE_BYTES - LENGTH_BYTES - image.length();
  }

  private int endCell() {
    if (++cells == starts.length) {
      starts = Arrays.copyOf(starts, 2 * cells);
    }
    starts[cells] = image.length();
    return image.length();
  }

  private LargeRow onDisk() {
    if (large == null) {
      large = new LargeRow(spillDirectory, image.slice());
      image = new ByteWriter(USUAL_BYTES);
    }
    return large;
  }

  /** A part is converted by itself, so its last character waits for the next. */
  private void readInParts(int length) {
    LargeRow row = onDisk();
    ByteWriter part = new ByteWriter(USUAL_BYTES + CHARACTER_BYTES);
    for (int left = length; left > 0; ) {
      int step = Math.min(left, USUAL_BYTES);
      wire.copy(step, part);
      left -= step;
      int whole = left == 0 ? part.length() : lastCharacter(part.slice());
      Slice converted = text.toUtf8(new Slice(part.array(), 0, whole));
      if (converted == null) {
        badText = true;
      } else {
        row.append(converted);
      }
      System.arraycopy(part.array(), whole, part.array(), 0, part.length() - whole);
      part.setLength(part.length() - whole);
    }
    row.endCell();
  }

  private static int lastCharacter(Slice part) {
    int at = part.end() - 1;
    while (at > part.end() - CHARACTER_BYTES && (part.array()[at] & 0xC0) == 0x80) {
      at--;
    }
    return at;
  }
}
