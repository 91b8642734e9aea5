package dev.tidemark.load;

import dev.tidemark.model.table.TableName;

/**
 * A table of the load, in schema {@code public}.
 *
 * @param rows how many rows it starts with; for a pile or a tie, how many of them have one id
 * @param weight its share of the writes, in proportion to the other tables' weights
 */
public record Table(String name, RowShape shape, Layout layout, long rows, double weight) {
  public Table {
    if (rows < 0 || !(weight >= 0)) {
      throw new IllegalArgumentException(
          "the rows and weight of " + name + " must not be negative");
    }
  }

  public TableName tableName() {
    return new TableName("public", name);
  }

  public Table withName(String newName) {
    return new Table(newName, shape, layout, rows, weight);
  }

  /** All the rows that the table starts with. */
  public long filledRows() {
    return layout.crowded() ? rows + rows / 10 : rows;
  }

  /** The id of a pile or a tie. */
  public long crowdedId() {
    return ids() / 2;
  }

  /** The ids of the first rows lie in {@code [0, ids())}. */
  long ids() {
    if (shape == RowShape.GENERATED) {
      // The store numbers them from one.
      return rows + 1;
    }
    return Math.max(1, layout.crowded() ? rows / 10 : layout.repeating() ? rows / 6 : rows);
  }
}
