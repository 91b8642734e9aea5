package dev.tidemark.load;

import dev.tidemark.bytes.Slice;

/** A statement that changes at most one row, even if many match. */
public sealed interface Write {
  Table table();

  /** Adds a row, given as an {@link dev.tidemark.model.row.Image}. */
  record Insert(Table table, Slice image) implements Write {}

  /** Sets one integer column of one row in which {@code column} equals {@code value}. */
  record Update(Table table, int column, long value, int setColumn, long setValue)
      implements Write {}

  /** Removes one row in which {@code column} equals {@code value}. */
  record Delete(Table table, int column, long value) implements Write {}
}
