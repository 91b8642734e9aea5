package dev.tidemark.model.chunk;

import java.util.List;

/**
 * The rows whose chunk columns are at least {@code from} and below {@code to}. A bound has the
 * source's text for each chunk column; an empty bound is open. NULL lies below every value, so it
 * belongs to the range whose {@code from} is open.
 */
public record Range(List<String> from, List<String> to) {
  public static final Range ALL = new Range(List.of(), List.of());
}
