package dev.tidemark.model.chunk;

import dev.tidemark.model.table.Column;

/** The source orders a row by a value of which its image has only a reference. */
public final class BlobValueException extends RuntimeException {
  private static final long serialVersionUID = 1;

  BlobValueException(Column column) {
    super(
        "its copy is cut by %s, and one row is so large that this value is a blob; set another chunk_column, and run tidemark resnapshot"
            .formatted(column.name()));
  }
}
