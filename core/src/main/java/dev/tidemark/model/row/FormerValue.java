package dev.tidemark.model.row;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import org.jspecify.annotations.Nullable;

/**
 * A value that was emitted under a type which its column no longer has. As a cell it equals none of
 * the source's, which have no zero byte, so a repair replaces its row.
 *
 * <pre>
 * cell = 0 | "was:" | type | 0 | text
 * </pre>
 */
public record FormerValue(String type, Slice text) {
  private static final Slice PREFIX = Slice.utf8("\0was:");

  /** What a sink may have kept of an earlier column of that name. A record has NULL for it. */
  public static final FormerValue UNKNOWN = new FormerValue("unknown", Slice.utf8(""));

  /** Null for any other cell. */
  public static @Nullable FormerValue in(Slice cell) {
    byte[] bytes = cell.array();
    if (cell.length() <= PREFIX.length()
        || !new Slice(bytes, cell.offset(), PREFIX.length()).equals(PREFIX)) {
      return null;
    }

    int start = cell.offset() + PREFIX.length();
    int end = start;
    while (bytes[end] != 0) {
      end++;
    }
    return new FormerValue(
        new Slice(bytes, start, end - start).text(),
        new Slice(bytes, end + 1, cell.end() - end - 1));
  }

  /** The image as a record has it, with each former value's bare text. Digests are of that. */
  public static Slice unmarked(Slice image) {
    ByteWriter bare = new ByteWriter(image.length());
    int kept = 0;
    for (Slice cell : Image.cells(image)) {
      FormerValue value = cell == null ? null : in(cell);
      Slice text = value == null ? cell : value.equals(UNKNOWN) ? null : value.text;
      bare.writeSized(text);
      kept = text == null ? kept : bare.length();
    }
    return new Slice(bare.array(), 0, kept);
  }

  public Slice cell() {
    ByteWriter cell = new ByteWriter(PREFIX.length() + type.length() + text.length() + 1);
    cell.write(PREFIX);
    cell.write(Slice.utf8(type));
    cell.writeByte(0);
    cell.write(text);
    return cell.slice();
  }
}
