package dev.tidemark.bench.trial;

import static dev.tidemark.bench.Result.rounded;

import dev.tidemark.checker.Checker;
import dev.tidemark.checker.Verdict;
import dev.tidemark.load.Client;
import dev.tidemark.load.Database;
import dev.tidemark.load.Load;
import dev.tidemark.load.Percentiles;
import dev.tidemark.load.Table;
import dev.tidemark.load.Traffic;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One run. It fills the tables that the source lacks, times their copy, and checks the output. */
public final class Trial {
  private static final Duration PATIENCE = Duration.ofHours(1);
  private static final long LOG_NANOS = Duration.ofSeconds(5).toNanos();

  private final Machines machines;
  private final Database database;
  private final Load load;
  private final Consumer<String> log;
  private @Nullable Traffic traffic;
  private long worstLagMillis;

  /** The writers' running counts. */
  private record Moment(long nanos, long writes, Histogram latencyMicros) {
    Figures.Period since(Moment earlier) {
      double seconds = (nanos - earlier.nanos) / 1e9;
      Histogram micros = latencyMicros.copy();
      micros.subtract(earlier.latencyMicros);
      return new Figures.Period(
          rounded(seconds),
          Math.round((writes - earlier.writes) / seconds),
          Percentiles.of(micros));
    }
  }

  public Trial(Machines machines, List<Table> tables, long seed, Consumer<String> log) {
    this.machines = machines;
    this.log = log;
    database = Database.at(machines.config().source().url());
    load = new Load(database, tables, seed);
  }

  /** With a rate above zero, writers run throughout, and for {@code control} on each side. */
  public Figures measure(long writesPerSecond, Duration control) throws InterruptedException {
    try (ProgressWatch progress = new ProgressWatch(machines.config())) {
      if (progress.exists()) {
        throw new IllegalStateException(
            "this pipeline has run before; destroy it, or use another name");
      }
      log.accept("filling the tables");
      load.fill();
      try (Client client = database.connect()) {
        client.checkpoint();
      }
      if (writesPerSecond == 0) {
        return timeCopy(progress, control);
      }
      try (Traffic writers = load.start((double) writesPerSecond)) {
        traffic = writers;
        // Writers are slow until they have prepared their statements.
        Thread.sleep(control.dividedBy(2));
        return timeCopy(progress, control);
      }
    }
  }

  /** Compares every table's row count and digest with the source's. */
  public Verdict check() {
    log.accept("checking the output");
    // This mode keeps nothing in its folder.
    try (Checker checker = Checker.start(machines.config(), Path.of(""), Checker.Mode.DIGEST)) {
      Verdict verdict = checker.check(PATIENCE);
      if (verdict.exact()) {
        machines.succeed();
      }
      return verdict;
    }
  }

  private Figures timeCopy(ProgressWatch progress, Duration control) throws InterruptedException {
    Moment warm = now();
    Thread.sleep(traffic == null ? Duration.ZERO : control);
    machines.startNodes(log);
    Moment started = now();
    // The nodes are new, so all their CPU time counts; the network's counters are the machine's.
    Usage nodesBefore = new Usage(0, 0, machines.nodes().receivedBytes());
    Usage brokersBefore = machines.brokers();
    Usage sourceBefore = machines.source();

    long rows = awaitLive(progress, started);
    Moment live = now();
    Usage nodes = machines.nodes().since(nodesBefore);
    Usage brokers = machines.brokers().since(brokersBefore);
    Usage source = machines.source().since(sourceBefore);
    log.accept("all tables are live after " + rounded(nodes.ageSeconds()) + " s");

    while (traffic != null && System.nanoTime() - live.nanos < control.toNanos()) {
      worstLagMillis = Math.max(worstLagMillis, progress.next().lagMillis());
    }
    double millions = Math.max(1, rows) / 1e6;
    return new Figures(
        rounded(nodes.ageSeconds()),
        rows,
        Math.round(rows / nodes.ageSeconds()),
        nodes.plus(brokers).receivedBytes() / Math.max(1, rows),
        new Figures.CpuSeconds(
            rounded(nodes.cpuSeconds() / millions),
            rounded(brokers.cpuSeconds() / millions),
            rounded(source.cpuSeconds() / millions)),
        traffic == null
            ? null
            : new Figures.Writers(
                worstLagMillis, started.since(warm), live.since(started), now().since(live)));
  }

  /** Returns the rows that the output then holds. */
  private long awaitLive(ProgressWatch progress, Moment started) {
    Moment logged = started;
    long lagMillis = 0;
    while (System.nanoTime() - started.nanos < PATIENCE.toNanos()) {
      ProgressWatch.Sample sample = progress.next();
      lagMillis = Math.max(lagMillis, sample.lagMillis());
      worstLagMillis = Math.max(worstLagMillis, lagMillis);
      if (sample.liveTables() >= load.tables().size()) {
        return sample.rows();
      }
      if (System.nanoTime() - logged.nanos >= LOG_NANOS) {
        Moment now = now();
        log.accept(describe(sample, lagMillis, now.since(logged)));
        logged = now;
        lagMillis = 0;
      }
    }
    throw new IllegalStateException("not every table was live after " + PATIENCE.toHours() + " h");
  }

  private String describe(ProgressWatch.Sample sample, long lagMillis, Figures.Period writers) {
    String copy =
        String.format(
            Locale.ROOT,
            "%4.0f s: %d live, %.1fM rows",
            machines.nodes().ageSeconds(),
            sample.liveTables(),
            sample.rows() / 1e6);
    return traffic == null
        ? copy
        : "%s, lag %s ms, writers' p99 %s ms"
            .formatted(copy, lagMillis, writers.latency().p99Millis());
  }

  private Moment now() {
    return traffic == null
        ? new Moment(System.nanoTime(), 0, new Histogram(3))
        : new Moment(System.nanoTime(), traffic.writes(), traffic.latencyMicros());
  }
}
