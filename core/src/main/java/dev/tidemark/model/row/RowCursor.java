package dev.tidemark.model.row;

import dev.tidemark.bytes.Slice;

/** Walks distinct rows with non-zero counts, in order of hash and then of image bytes. */
public interface RowCursor {
  /** Moves to the next row, the first one included. */
  boolean next();

  long hash();

  /** Valid until the next call of {@link #next}. */
  Slice image();

  long count();
}
