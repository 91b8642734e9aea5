package dev.tidemark.source;

import dev.tidemark.bytes.Slice;
import java.util.function.Consumer;

/** Takes a read's images, and hears of the work that their sizes do not show. */
@FunctionalInterface
public interface RowSink extends Consumer<Slice> {
  static RowSink of(Consumer<Slice> images) {
    return images instanceof RowSink sink ? sink : images::accept;
  }

  /** So much more of a long row has been read. Its image follows, and may be far smaller. */
  default void readAhead(int bytes) {}

  /** So much more of that row's blobs has been stored. */
  default void stored(int bytes) {}
}
