package dev.tidemark.output;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds images cell by cell, for decoders. */
public final class ImageBuilder {
  private static final Slice TRUE = Slice.utf8("t");
  private static final Slice FALSE = Slice.utf8("f");

  private ByteWriter cells = new ByteWriter(256);
  private int keptBytes;

  public void add(@Nullable Slice text) {
    cells.writeSized(text);
    if (text != null) {
      keptBytes = cells.length();
    }
  }

  public static Slice text(boolean value) {
    return value ? TRUE : FALSE;
  }

  /** Returns the image, without its trailing NULLs, and starts the next. */
  public Slice finish() {
    boolean large = LargeRowLock.isLarge(keptBytes);
    Slice image =
        large
            ? new Slice(cells.array(), 0, keptBytes)
            : Slice.of(Arrays.copyOf(cells.array(), keptBytes));
    cells = large ? new ByteWriter(256) : cells;
    clear();
    return image;
  }

  /** Drops the cells of an image that was not finished, as after a damaged record. */
  public void clear() {
    cells.setLength(0);
    keptBytes = 0;
  }
}
