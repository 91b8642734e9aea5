package dev.tidemark.status;

import dev.tidemark.mirror.MirrorProgress;
import dev.tidemark.mirror.TableStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A mirror's progress, as lines of text and as metrics. */
public final class MirrorReport {
  private static final int NAMED_TABLES = 3;

  /**
   * A mirror that loads nothing and is less than this behind speaks only once in {@link #QUIET}.
   */
  private static final Duration CAUGHT_UP = Duration.ofSeconds(5);

  private static final Duration QUIET = Duration.ofMinutes(1);

  private static final List<String> UNDER_WAY = List.of("copying", "repairing");

  private final String pipeline;
  private final Supplier<MirrorProgress> progress;
  private long saidNanos = System.nanoTime();
  private long saidChanges;

  /** The tables that were not exact at the last line, if nothing was under way then. */
  private @Nullable List<String> saidSteadily;

  public MirrorReport(String pipeline, Supplier<MirrorProgress> progress) {
    this.pipeline = pipeline;
    this.progress = progress;
  }

  /** For one thread. Empty if there is nothing worth saying since the last line. */
  public Optional<String> news() {
    MirrorProgress now = progress.get();
    List<String> behind =
        now.tables().entrySet().stream()
            .filter(table -> !table.getValue().exact() && !table.getValue().retired())
            .map(table -> table.getKey() + " (" + table.getValue().state() + ")")
            .toList();
    OptionalLong lag = lagMillis(now);
    boolean isSteady =
        lag.orElse(Long.MAX_VALUE) < CAUGHT_UP.toMillis()
            && now.tables().values().stream().noneMatch(table -> UNDER_WAY.contains(table.state()));
    long nanos = System.nanoTime() - saidNanos;
    if (!now.active() || (isSteady && behind.equals(saidSteadily) && nanos < QUIET.toNanos())) {
      return Optional.empty();
    }
    long exact = now.tables().values().stream().filter(TableStatus::exact).count();
    String line =
        "Exact: %s of %s, %s. Stored %s, %s/s.%s"
            .formatted(
                Units.count(exact),
                Units.count(exact + behind.size(), "table"),
                lag.isPresent() ? Units.time(lag.getAsLong()) + " behind" : "catching up",
                Units.count(now.changes(), "change"),
                Units.count((long) ((now.changes() - saidChanges) * 1e9 / nanos)),
                behind.isEmpty() ? "" : " Not exact: " + firstOf(behind) + ".");
    saidNanos += nanos;
    saidChanges = now.changes();
    saidSteadily = isSteady ? behind : null;
    return Optional.of(line);
  }

  public String metrics() {
    Metrics metrics = new Metrics(pipeline);
    MirrorProgress now = progress.get();
    metrics.addMirror(now, lagMillis(now));
    return metrics.text();
  }

  private static OptionalLong lagMillis(MirrorProgress now) {
    return now.sourceMicros() == 0
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(0, System.currentTimeMillis() - now.sourceMicros() / 1000));
  }

  private static String firstOf(List<String> names) {
    int more = names.size() - NAMED_TABLES;
    return more <= 0
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, NAMED_TABLES)) + " and " + Units.count(more) + " more";
  }
}
