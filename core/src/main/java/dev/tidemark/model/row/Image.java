package dev.tidemark.model.row;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a row: one cell per captured column, each the source's UTF-8 text for the value.
 *
 * <pre>
 * cell = varint(length + 1) text   |   0 for NULL
 * </pre>
 *
 * Trailing NULL cells are left out, so adding a column with no default changes no image. A row of
 * only NULLs is the empty image.
 */
public final class Image {
  /** The largest image that is captured. */
  public static final int MAX_BYTES = 32 << 20;

  private Image() {}

  public static Slice of(List<@Nullable String> values) {
    ByteWriter out = new ByteWriter(64);
    int kept = 0;
    for (String value : values) {
      out.writeSized(value == null ? null : Slice.utf8(value));
      kept = value == null ? kept : out.length();
    }
    return new Slice(out.array(), 0, kept);
  }

  public static List<@Nullable String> values(Slice image, int columns) {
    List<@Nullable String> values = new ArrayList<>(columns);
    ByteReader in = new ByteReader(image);
    while (values.size() < columns) {
      Slice cell = in.hasMore() ? in.readSized() : null;
      values.add(cell == null ? null : cell.text());
    }
    return values;
  }

  /** Without the trailing NULLs. */
  public static List<@Nullable Slice> cells(Slice image) {
    List<@Nullable Slice> cells = new ArrayList<>();
    for (ByteReader in = new ByteReader(image); in.hasMore(); ) {
      cells.add(in.readSized());
    }
    return cells;
  }

  public static @Nullable Slice cell(Slice image, int column) {
    ByteReader in = new ByteReader(image);
    for (int index = 0; in.hasMore(); index++) {
      Slice cell = in.readSized();
      if (index == column) {
        return cell;
      }
    }
    return null;
  }
}
