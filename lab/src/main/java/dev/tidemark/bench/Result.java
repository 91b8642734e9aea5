package dev.tidemark.bench;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.checker.Verdict;
import dev.tidemark.load.Percentiles;
import dev.tidemark.load.Report;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The figures of one run. Rates and CPU times cover {@code seconds}.
 *
 * @param neighboursLag of the tables in the shard of a huge transaction, which {@code lag} leaves
 *     out
 * @param secondsWithStartUp adds the time to start the nodes and for them to take up the work
 * @param quarterSeconds when a copy had committed its first row, and one to three quarters of all
 * @param rows that the copied tables held at the start; zero if no copy was timed
 * @param changes written, or drained, during the measurement
 * @param nodeCpuSecondsPerMillion for each million of rows and changes together
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Result(
    String scenario,
    String source,
    int cores,
    long seed,
    Map<String, String> settings,
    Verdict verdict,
    @Nullable Report load,
    @Nullable Percentiles lag,
    @Nullable Percentiles neighboursLag,
    double secondsWithStartUp,
    double seconds,
    List<Double> quarterSeconds,
    Cpu cpuSeconds,
    double nodeCpuSecondsPerMillion,
    long rows,
    long changes,
    long sourceBytesPerSecond,
    long rowsPerSecond,
    long changesPerSecond,
    boolean exact) {
  static Result of(
      Scenario scenario, String source, long seed, Measurement.Figures figures, Verdict verdict) {
    double seconds = figures.seconds();
    return new Result(
        scenario.name(),
        source,
        Runtime.getRuntime().availableProcessors(),
        seed,
        scenario.settings(),
        verdict,
        figures.load(),
        figures.lag(),
        figures.neighboursLag(),
        rounded(seconds + figures.startUpSeconds()),
        rounded(seconds),
        figures.quarterSeconds(),
        figures.cpu(),
        rounded(figures.cpu().nodes() * 1e6 / Math.max(1, figures.rows() + figures.changes())),
        figures.rows(),
        figures.changes(),
        Math.round(figures.bytes() / seconds),
        Math.round(figures.rows() / seconds),
        Math.round(figures.changes() / seconds),
        verdict.exact());
  }

  public String json() {
    return json(this);
  }

  public static String json(Record figures) {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .build()
        .writeValueAsString(figures);
  }

  /** The main figures, for people. */
  public String summary() {
    StringBuilder line = new StringBuilder(scenario).append(": ");
    if (rows > 0) {
      line.append(rowsPerSecond)
          .append(" rows/s, quarters at ")
          .append(quarterSeconds)
          .append(", ");
    }
    if (changes > 0) {
      line.append(changesPerSecond).append(" changes/s, ");
    }
    if (lag != null) {
      line.append("lag ").append(text(lag)).append(", ");
    }
    if (neighboursLag != null) {
      line.append("in the same shard ").append(text(neighboursLag)).append(", ");
    }
    return line
        + "%s s; CPU s: nodes %s, source %s, broker %s; %s"
            .formatted(
                seconds,
                cpuSeconds.nodes(),
                cpuSeconds.source(),
                cpuSeconds.broker(),
                exact ? "exact" : "NOT EXACT " + verdict.findings());
  }

  private static String text(Percentiles lag) {
    return new JsonMapper().writeValueAsString(lag).replace("\"", "");
  }

  public static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
