package dev.tidemark.bench.trial;

import static dev.tidemark.bench.Result.rounded;

import dev.tidemark.audit.Checkers;
import dev.tidemark.bench.trial.WriterWatch.Moment;
import dev.tidemark.checker.Checker;
import dev.tidemark.checker.Verdict;
import dev.tidemark.load.Client;
import dev.tidemark.load.Database;
import dev.tidemark.load.Load;
import dev.tidemark.load.Table;
import dev.tidemark.load.Traffic;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** One run. It fills the tables that the source lacks, times their copy, and checks the output. */
public final class Trial {
  private static final Duration PATIENCE = Duration.ofHours(1);

  private final Machines machines;
  private final Database database;
  private final Load load;
  private final Consumer<String> log;

  public Trial(Machines machines, List<Table> tables, long seed, Consumer<String> log) {
    this.machines = machines;
    this.log = log;
    database = Database.at(machines.config().source().url());
    load = new Load(database, tables, seed);
  }

  /** With a rate above zero, writers run throughout, and for {@code control} on each side. */
  public Figures measure(long writesPerSecond, Duration control, boolean repair)
      throws InterruptedException {
    try (ProgressWatch progress = new ProgressWatch(machines.config())) {
      if (progress.exists()) {
        throw new IllegalStateException(
            "this pipeline has run before; destroy it, or use another name");
      }
      log.accept("filling the tables");
      load.fill();
      try (Client client = database.connect()) {
        client.checkpoint();
        machines.separate();
        if (writesPerSecond == 0) {
          machines.startNodes(log);
          Figures figures = timeCopy(new Timeline(machines, progress, null, log));
          return repair ? timeRepair(figures) : figures;
        }
        try (Traffic traffic = load.start((double) writesPerSecond)) {
          Figures figures = timeCopyBeside(new WriterWatch(traffic, client), progress, control);
          return repair ? timeRepair(figures) : figures;
        }
      }
    }
  }

  /** Compares every table's row count and digest with the source's. */
  public Verdict check() {
    log.accept("checking the output");
    // This mode keeps nothing in its folder.
    try (Checker checker = Checkers.start(machines.config(), Path.of(""), Checker.Mode.DIGEST)) {
      Verdict verdict = checker.check(PATIENCE);
      if (verdict.exact()) {
        machines.succeed();
      }
      return verdict;
    }
  }

  private Figures timeCopyBeside(WriterWatch writers, ProgressWatch progress, Duration control)
      throws InterruptedException {
    Timeline timeline = new Timeline(machines, progress, writers, log);
    // Writers are slow until they have prepared their statements.
    timeline.passWithoutNodes(control.dividedBy(4));
    Moment warm = writers.now();
    timeline.passWithoutNodes(control);
    machines.startNodes(log);
    Moment started = writers.now();
    Figures figures = timeCopy(timeline);
    Moment live = writers.polled();
    while (System.nanoTime() - live.nanos() < control.toNanos()) {
      timeline.next();
    }
    return figures.beside(
        new Figures.Writers(
            timeline.worstLagMillis(),
            writers.between(warm, started),
            writers.between(started, live),
            writers.between(live, writers.now())));
  }

  private Figures timeCopy(Timeline timeline) {
    // The nodes are new, so all their CPU time counts; the network's counters are the machine's.
    Usage nodesBefore = new Usage(0, 0, machines.nodes().receivedBytes());
    Usage brokersBefore = machines.brokers();
    Usage sourceBefore = machines.source();

    long rows = awaitLive(timeline);
    Usage nodes = machines.nodes().since(nodesBefore);
    Usage brokers = machines.brokers().since(brokersBefore);
    Usage source = machines.source().since(sourceBefore);
    log.accept("all tables are live after " + rounded(nodes.ageSeconds()) + " s");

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
        null,
        null);
  }

  private Figures timeRepair(Figures copy) throws InterruptedException {
    log.accept("repairing all tables");
    return copy.repairedIn(rounded(TimedRepair.seconds(machines.config(), PATIENCE)));
  }

  /** Returns the rows that the output then holds. */
  private long awaitLive(Timeline timeline) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < PATIENCE.toNanos()) {
      ProgressWatch.Sample sample = timeline.next();
      if (sample.liveTables() >= load.tables().size()) {
        return sample.rows();
      }
    }
    throw new IllegalStateException("not every table was live after " + PATIENCE.toHours() + " h");
  }
}
