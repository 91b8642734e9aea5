package dev.tidemark.checker.evidence;

import java.util.List;
import java.util.Map;

/**
 * What the source says of a table's captured columns.
 *
 * @param key the primary key; empty if there is none
 * @param types each column's type, by PostgreSQL's name for it, in the table's order
 */
public record Columns(List<String> key, Map<String, String> types) {
  /** For a table that the source has not listed. */
  public static final Columns UNKNOWN = new Columns(List.of(), Map.of());
}
