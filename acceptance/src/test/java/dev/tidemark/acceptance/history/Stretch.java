package dev.tidemark.acceptance.history;

/** Positions or times, with both ends. */
public record Stretch(long from, long to) {
  public boolean holds(long point) {
    return from <= point && point <= to;
  }
}
