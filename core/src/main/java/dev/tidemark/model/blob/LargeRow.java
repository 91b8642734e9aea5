package dev.tidemark.model.blob;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.TableName;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers on disk a row that may be too large, as an image or as JSON, and makes its image. In such
 * a row the large values become {@link Blob}s. That depends on nothing but the row, so the log and
 * a read give the same image.
 */
public final class LargeRow implements AutoCloseable {
  /**
   * Values above the first of these that lets the row fit become blobs. No index can hold a value
   * above the first, and a row's 1,600 columns fit under the second. Part of the format.
   */
  private static final List<Long> LIMITS = List.of(Long.MAX_VALUE, 1L << 20, 8L << 10);

  /** An image of this size needs no blob, whatever it holds. */
  public static final int SAFE_BYTES = (int) (JsonSize.MAX_BYTES / JsonSize.ESCAPE_BYTES);

  /** Its text is in the file, in the pieces of a blob. */
  private record Cell(SpillFile file, long offset, Blob blob, long jsonBytes) {
    void forEachPiece(ObjIntConsumer<Slice> pieces) {
      SpillFile.Blocks blocks = file.blocksFrom(offset);
      for (int index = 0; index < blob.pieces(); index++) {
        pieces.accept(blocks.next(), index);
      }
    }
  }

  private final SpillFile file;
  private final List<@Nullable Cell> cells = new ArrayList<>();
  private final MessageDigest sha256 = newDigest();
  private final ByteWriter piece = new ByteWriter(Blob.PIECE_BYTES);
  private long cellOffset;
  private long cellBytes;
  private long cellJsonBytes;

  /** It begins with the cells of this image, trailing NULLs included. */
  public LargeRow(Path spillDirectory, Slice firstCells) {
    file = new SpillFile(spillDirectory);
    Image.cells(firstCells).forEach(this::add);
  }

  /** Whether the row has a blob, or could come to need one by new columns with short values. */
  public static boolean isNearlyOne(Slice image) {
    if (image.length() > SAFE_BYTES / 2) {
      return true;
    }
    // Every emitted row comes here, so its cells are passed over in place.
    byte[] bytes = image.array();
    for (int at = image.offset(); at < image.end() - Blob.LEAST_REFERENCE_BYTES; ) {
      int size = 0;
      for (int shift = 0; ; shift += 7) {
        byte next = bytes[at++];
        size |= (next & 0x7F) << shift;
        if (next >= 0) {
          break;
        }
      }
      if (size > Blob.LEAST_REFERENCE_BYTES && bytes[at] == 0) {
        return true;
      }
      at += Math.max(0, size - 1);
    }
    return false;
  }

  public void add(@Nullable Slice text) {
    if (text == null) {
      cells.add(null);
    } else {
      append(text);
      endCell();
    }
  }

  /** Adds a cell of another row, which must stay open as long as this one. */
  public void addCellOf(LargeRow other, int column) {
    cells.add(other.cells.get(column));
  }

  /** Adds to the text of the next cell, until {@link #endCell}. */
  public void append(Slice text) {
    cellBytes += text.length();
    cellJsonBytes += JsonSize.of(text);
    sha256.update(text.array(), text.offset(), text.length());
    for (int at = text.offset(); at < text.end(); ) {
      int step = Math.min(text.end() - at, Blob.PIECE_BYTES - piece.length());
      piece.write(text.array(), at, step);
      at += step;
      if (piece.length() == Blob.PIECE_BYTES) {
        endPiece();
      }
    }
  }

  public void endCell() {
    endPiece();
    Blob blob = new Blob(HexFormat.of().formatHex(sha256.digest()), cellBytes);
    cells.add(new Cell(file, cellOffset, blob, cellJsonBytes));
    cellOffset = file.size();
    cellBytes = 0;
    cellJsonBytes = 0;
  }

  /** First hands over the pieces of the blobs that the image refers to. */
  public Slice image(TableName table, Consumer<Blob.Piece> pieces) {
    int kept = cells.size();
    while (kept > 0 && cells.get(kept - 1) == null) {
      kept--;
    }
    List<@Nullable Cell> row = cells.subList(0, kept);
    long limit = LIMITS.stream().filter(one -> fits(row, one)).findFirst().orElseThrow();
    ByteWriter image = new ByteWriter((int) bytes(row, limit) + Long.SIZE);
    for (Cell cell : row) {
      if (cell == null) {
        image.writeSized(null);
      } else if (cell.blob().bytes() > limit) {
        image.writeSized(cell.blob().reference());
        cell.forEachPiece(
            (bytes, index) -> pieces.accept(new Blob.Piece(table, cell.blob(), index, bytes)));
      } else {
        image.writeVarLong(cell.blob().bytes() + 1);
        cell.forEachPiece((bytes, _) -> image.write(bytes));
      }
    }
    return image.slice();
  }

  @Override
  public void close() {
    file.close();
  }

  private void endPiece() {
    if (piece.length() > 0) {
      file.append(piece.slice());
      piece.setLength(0);
    }
  }

  private static boolean fits(List<@Nullable Cell> row, long limit) {
    long jsonBytes =
        row.stream()
            .filter(Objects::nonNull)
            .mapToLong(cell ->
                cell.blob().bytes() > limit
                    ? JsonSize.of(cell.blob().reference())
                    : cell.jsonBytes())
            .sum();
    return bytes(row, limit) <= Image.MAX_BYTES && jsonBytes <= JsonSize.MAX_BYTES;
  }

  /** Of the image in which the values above this limit are blobs. */
  private static long bytes(List<@Nullable Cell> row, long limit) {
    long total = 0;
    for (Cell cell : row) {
      long text =
          cell == null
              ? -1
              : cell.blob().bytes() > limit
                  ? cell.blob().reference().length()
                  : cell.blob().bytes();
      int lengthBits = Long.SIZE - Long.numberOfLeadingZeros(text + 1);
      total += Math.max(1, Math.ceilDiv(lengthBits, 7)) + Math.max(0, text);
    }
    return total;
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
