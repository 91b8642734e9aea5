package dev.tidemark.model.chunk;

import dev.tidemark.model.table.Column;

/** A value has no place in its column's order, so the shape is out of date. */
public final class UnorderedValueException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnorderedValueException(Column column) {
    super("a value of column " + column.name() + " cannot be ordered as " + column.order());
  }
}
