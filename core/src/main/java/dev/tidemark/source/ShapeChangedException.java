package dev.tidemark.source;

import dev.tidemark.model.table.TableName;

/**
 * The table is gone, or its name, relation, layout, key or labels differ from the shape asked for.
 */
public final class ShapeChangedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean onlyNewLabels;

  public ShapeChangedException(TableName table) {
    this(table, false);
  }

  public ShapeChangedException(TableName table, boolean onlyNewLabels) {
    super(table + " has changed shape");
    this.onlyNewLabels = onlyNewLabels;
  }

  /** Whether the one difference is that an enum has more labels. */
  public boolean hasOnlyNewLabels() {
    return onlyNewLabels;
  }
}
