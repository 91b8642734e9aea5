package dev.tidemark.bench.trial;

import dev.tidemark.bench.trial.WriterWatch.Moment;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Watches a trial as its time passes, and logs a line every five seconds. For one thread. */
final class Timeline {
  private static final long LOG_NANOS = Duration.ofSeconds(5).toNanos();
  private static final Duration NAP = Duration.ofMillis(100);

  private final Machines machines;
  private final ProgressWatch progress;
  private final @Nullable WriterWatch writers;
  private final Consumer<String> log;
  private long nodesNanos;
  private long loggedNanos = System.nanoTime();
  private @Nullable Moment logged;
  private Usage nodes = Usage.NONE;
  private Usage brokers;
  private Usage source;
  private long lagMillis;
  private long worstLagMillis;

  Timeline(
      Machines machines,
      ProgressWatch progress,
      @Nullable WriterWatch writers,
      Consumer<String> log) {
    this.machines = machines;
    brokers = machines.brokers();
    source = machines.source();
    this.progress = progress;
    this.writers = writers;
    this.log = log;
    logged = writers == null ? null : writers.now();
  }

  void passWithoutNodes(Duration time) throws InterruptedException {
    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < time.toNanos(); ) {
      Thread.sleep(NAP);
      tick("no nodes");
    }
  }

  /** Watches the nodes for a tenth of a second. */
  ProgressWatch.Sample next() {
    nodesNanos = nodesNanos == 0 ? System.nanoTime() : nodesNanos;
    ProgressWatch.Sample sample = progress.next();
    lagMillis = Math.max(lagMillis, sample.lagMillis());
    worstLagMillis = Math.max(worstLagMillis, lagMillis);
    tick(
        String.format(
            Locale.ROOT,
            "%4.0f s: %d started, %d live, %.1fM rows, lag %d ms",
            (System.nanoTime() - nodesNanos) / 1e9,
            sample.startedTables(),
            sample.liveTables(),
            sample.rows() / 1e6,
            lagMillis));
    return sample;
  }

  long worstLagMillis() {
    return worstLagMillis;
  }

  private void tick(String state) {
    if (writers != null) {
      writers.poll();
    }
    if (System.nanoTime() - loggedNanos >= LOG_NANOS) {
      log.accept(state + describeCores() + describeWriters());
      loggedNanos = System.nanoTime();
      lagMillis = 0;
    }
  }

  private String describeCores() {
    double seconds = (System.nanoTime() - loggedNanos) / 1e9;
    List<Usage> before = List.of(nodes, brokers, source);
    nodes = nodesNanos == 0 ? Usage.NONE : machines.nodes();
    brokers = machines.brokers();
    source = machines.source();
    return String.format(
        Locale.ROOT,
        "; cores of nodes %.1f, brokers %.1f, source %.1f",
        nodes.since(before.get(0)).cpuSeconds() / seconds,
        brokers.since(before.get(1)).cpuSeconds() / seconds,
        source.since(before.get(2)).cpuSeconds() / seconds);
  }

  private String describeWriters() {
    if (writers == null || logged == null) {
      return "";
    }
    Figures.Period period = writers.between(logged, writers.polled());
    logged = writers.polled();
    return "; writers' p50 %s, p99 %s ms%s"
        .formatted(
            period.latency().p50Millis(),
            period.latency().p99Millis(),
            period.checkpoints() > 0 ? "; checkpoint" : "");
  }
}
