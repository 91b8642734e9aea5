package dev.tidemark.model.table;

import java.util.List;

/**
 * Everything that nodes must agree on to capture a table.
 *
 * @param chunkColumns the columns whose values bound chunks. Each has an order; if there are
 *     several, none is nullable. If there are none, the table is read in one scan.
 */
public record Capture(
    Shape shape, Placement placement, Settings settings, List<Integer> chunkColumns) {
  public TableName name() {
    return placement.table();
  }
}
