package dev.tidemark.merge.delivery;

import java.util.Map;

/**
 * What earlier owners have left after the last commit, in early and in the topics of started
 * tables. A consumer of uncommitted records may have had it.
 *
 * @param lastPos no record there has a higher position
 */
public record Aborted(long lastPos, Map<Destination, Span> spans) {
  public static final Aborted UNKNOWN = new Aborted(Long.MAX_VALUE, Map.of());

  /** The offsets from {@code from} on, and below {@code end}. */
  public record Span(long from, long end) {}
}
