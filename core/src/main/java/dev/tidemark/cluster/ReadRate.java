package dev.tidemark.cluster;

/**
 * How fast a node reads under one cap.
 *
 * @param capped whether that cap holds it back
 */
public record ReadRate(long bytesPerSecond, boolean capped) {
  public static final ReadRate NONE = new ReadRate(0, false);
}
