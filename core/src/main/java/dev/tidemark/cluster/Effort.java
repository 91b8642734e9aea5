package dev.tidemark.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * How hard a node has worked in the last few seconds.
 *
 * @param cpu in thousandths of all its cores
 * @param reading in thousandths of one connection's time; all its readers' time in the source is
 *     added up
 * @param lateMicros how late its sleeping threads have woken, on average
 */
public record Effort(
    int cpu, int reading, @JsonInclude(JsonInclude.Include.NON_DEFAULT) int lateMicros) {
  public static final Effort NONE = new Effort(0, 0, 0);
}
