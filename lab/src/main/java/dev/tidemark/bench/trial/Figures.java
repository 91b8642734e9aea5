package dev.tidemark.bench.trial;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.load.Percentiles;
import org.jspecify.annotations.Nullable;

/**
 * What a trial measured, from the start of the first node until every table was live.
 *
 * @param rows in the output at that moment
 * @param bytesPerRow received by the nodes' and the brokers' machines
 * @param writers absent if the source was idle
 * @param repairSeconds from a request to read all tables again until they were live, if asked for
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Figures(
    double seconds,
    long rows,
    long rowsPerSecond,
    long bytesPerRow,
    CpuSeconds cpuSecondsPerMillionRows,
    @Nullable Writers writers,
    @Nullable Double repairSeconds) {

  Figures beside(Writers measured) {
    return new Figures(
        seconds,
        rows,
        rowsPerSecond,
        bytesPerRow,
        cpuSecondsPerMillionRows,
        measured,
        repairSeconds);
  }

  Figures repairedIn(double measured) {
    return new Figures(
        seconds, rows, rowsPerSecond, bytesPerRow, cpuSecondsPerMillionRows, writers, measured);
  }

  /** User and system time. */
  public record CpuSeconds(double nodes, double brokers, double source) {}

  /**
   * The application's side.
   *
   * @param worstLagMillis from a commit until the progress topic said that it was out
   * @param before a control period with no node running
   * @param after a control period in which the nodes only follow
   */
  public record Writers(long worstLagMillis, Period before, Period during, Period after) {}

  /**
   * The writes of a stretch of time.
   *
   * @param typicalP99Millis the median of each second's p99, which a few stalls do not move
   * @param checkpoints how many the source finished; each stalls its writers, with no copy too
   */
  public record Period(
      double seconds,
      long writesPerSecond,
      Percentiles latency,
      double typicalP99Millis,
      int checkpoints) {}
}
