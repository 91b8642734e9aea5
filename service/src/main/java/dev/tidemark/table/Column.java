package dev.tidemark.table;

import java.util.List;

/**
 * One captured column.
 *
 * @param type the source's name for the type, such as {@code numeric(12,2)}
 * @param labels an enum's labels in the source's order; empty for other types
 */
public record Column(
    String name, String type, Kind kind, Order order, boolean nullable, List<String> labels) {

  /** How a value appears in the output. */
  public enum Kind {
    /** Decimal digits that fit in 64 bits. */
    INTEGER,
    /** {@code t} or {@code f}. */
    BOOLEAN,
    TEXT
  }

  /** A way to order the values' text that agrees exactly with the source's own order. */
  public enum Order {
    /** There is none, so the column cannot bound a chunk. */
    NONE,
    /** Decimal numbers, between {@code -Infinity} and {@code Infinity}, with {@code NaN} on top. */
    NUMBER,
    /** ISO dates and timestamps in UTC, with {@code BC}, long years and the infinities. */
    CALENDAR,
    /** Unsigned bytes of the text. */
    BYTES,
    /** The order of {@link Column#labels}. */
    LABELS
  }
}
