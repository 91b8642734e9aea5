package dev.tidemark.acceptance.history;

import java.util.List;

/** One statement of a transaction. */
public sealed interface Step {
  Table table();

  /** Whether it changes rows without logging them. */
  default boolean altersRows() {
    return switch (this) {
      case Change _ -> false;
      case AddColumn added -> added.fill() != null;
      case Truncate _, Rewrite _, Swap _ -> true;
    };
  }

  /** An insert has no before, and a delete no after. */
  record Change(Table table, Row before, Row after, int count) implements Step {}

  record Truncate(Table table) implements Step {}

  /** Adds a text column. The fill is its default, or null. */
  record AddColumn(Table table, String name, String fill) implements Step {}

  /** Gives every row this note by DDL that logs no row and leaves the columns as they were. */
  record Rewrite(Table table, String note, Triggers triggers) implements Step {}

  /**
   * The table trades names with another, whose rows it has from then on. A swap has one such step
   * for each name, and the one that {@link #leads} does the work.
   */
  record Swap(Table table, Table other, List<Row> rows) implements Step {
    public boolean leads() {
      return table.compareTo(other) < 0;
    }

    @Override
    public String toString() {
      return table + " becomes " + other;
    }
  }

  /** What becomes of the event triggers for the length of a statement. */
  enum Triggers {
    ON,
    OFF_IN_SESSION,
    DISABLED
  }
}
