package dev.tidemark.cluster;

/**
 * How hard a node has worked in the last few seconds, in thousandths.
 *
 * @param cpu of all its cores
 * @param reading of one connection's time; all its readers' time in the source is added up
 */
public record Effort(int cpu, int reading) {
  public static final Effort NONE = new Effort(0, 0);
}
