package dev.tidemark.source;

import dev.tidemark.model.table.TableName;

/**
 * The table is gone, or its name, relation, layout, key or labels differ from the shape asked for.
 */
public final class ShapeChangedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ShapeChangedException(TableName table) {
    super(table + " has changed shape");
  }
}
