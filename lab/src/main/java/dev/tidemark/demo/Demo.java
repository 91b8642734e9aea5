package dev.tidemark.demo;

import dev.tidemark.audit.Checkers;
import dev.tidemark.checker.Checker;
import dev.tidemark.checker.Verdict;
import dev.tidemark.config.Config;
import dev.tidemark.load.Database;
import dev.tidemark.load.Layout;
import dev.tidemark.load.Load;
import dev.tidemark.load.Outcome;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.load.Traffic;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.status.Status;
import dev.tidemark.status.StatusReader;
import dev.tidemark.status.StatusText;
import dev.tidemark.status.Units;
import dev.tidemark.testbed.SourceServer;
import dev.tidemark.testbed.StoreProcess;
import dev.tidemark.testbed.Testbed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** The demo's steps, in order. */
public final class Demo {
  private static final int NODES = 3;
  private static final int HEAP_MEGABYTES = 256;
  private static final Duration FOLLOWING = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final long FRAME_NANOS = 200_000_000;

  /** Lag that shows the cluster to have recovered. */
  private static final long CAUGHT_UP_MILLIS = 5_000;

  private final Screen screen;
  private final double scale;
  private final List<Table> tables = new ArrayList<>();
  private final StatusText text = new StatusText(6, NODES);

  /** At scale one the hard cases have their full size. */
  public Demo(Screen screen, double scale) {
    this.screen = screen;
    this.scale = scale;
    tables.addAll(Tidewater.tables(Math.max(10, (int) (200 * scale)), (long) (500_000 * scale)));
    tables.addAll(Tidewater.hardCases(scale));
  }

  /** Returns whether the output was exact. */
  public boolean run(Path parent, long seed) {
    try (Testbed testbed = new Testbed(parent, "demo")) {
      screen.say("Starting Kafka and the store in %s", testbed.directory());
      SourceServer store = testbed.start(StoreProcess::new);
      Config config = testbed.configure("demo", "[source]\nurl = \"" + store.url() + "\"\n");
      Load load = new Load(Database.at(store.url()), tables, seed);
      describe(seed);
      testbed.startBrokerDuring(config, load::fill);
      Verdict verdict;
      try (Checker checker =
          Checkers.start(
              config, testbed.directory().resolve("checker"), Checker.Mode.EVERY_POSITION)) {
        checker.followOutput();
        capture(testbed, config, load, checker);
        screen.say(
            "Replaying the store's own log, and comparing the output with it at every position");
        verdict = checker.check(PATIENCE);
      }
      verdict.findings().forEach(finding -> screen.say("%s", finding));
      screen.say("%s", verdict.summary());
      if (verdict.exact()) {
        testbed.succeed();
      }
      return verdict.exact();
    }
  }

  private void describe(long seed) {
    screen.say(
        "Filling %,d tables (%,d keyless) with %,d rows, from seed %d",
        tables.size(),
        tables.stream().filter(table -> table.layout() != Layout.KEYED).count(),
        tables.stream().mapToLong(Table::filledRows).sum(),
        seed);
    List<Table> hard = Tidewater.hardCases(scale);
    screen.say("  %s has %,d identical rows", hard.get(0).name(), hard.get(0).rows());
    screen.say("  %s has %,d rows with one chunk value", hard.get(1).name(), hard.get(1).rows());
    screen.say("  %s takes a fifth of the writes", hard.get(2).name());
  }

  private void capture(Testbed testbed, Config config, Load load, Checker checker) {
    long rate = Math.max(500, Math.round(10_000 * scale));
    screen.say(
        "Writing %,d rows a second, and starting %d nodes with %d MB of heap each",
        rate, NODES, HEAP_MEGABYTES);
    Traffic traffic =
        load.start(
            (double) rate,
            (_, outcome) -> {
              if (outcome instanceof Outcome.Acknowledged acknowledged && acknowledged.rows() > 0) {
                checker.acknowledged(acknowledged.txid());
              }
            });
    try (traffic;
        StatusReader reader = new StatusReader(config)) {
      testbed.cluster().up(testbed.configFile(), NODES, HEAP_MEGABYTES, List.of());
      Status copying =
          watch(
              reader,
              "the copy to begin",
              status -> status.copiedRows() > load.filledRows() / 20 && relay(status).isPresent());
      Status.Node victim = relay(copying).orElseThrow();
      testbed.cluster().nodes().stream()
          .filter(node -> node.pid() == victim.pid())
          .forEach(JavaProcess::kill);
      long killedMillis = System.currentTimeMillis();
      screen.say(
          "Killed %s (%s) with SIGKILL, %,d rows into the copy",
          victim.id(), String.join(", ", victim.roles()), copying.copiedRows());
      watch(reader, "the other nodes to take over", status -> reached(status) > killedMillis);
      screen.say(
          "The other nodes have taken over; output was moving again after %s",
          Units.time(System.currentTimeMillis() - killedMillis));
      watch(
          reader,
          "every table to be live",
          status ->
              status.count("live") == tables.size()
                  && reached(status) > status.timeMillis() - CAUGHT_UP_MILLIS);
      screen.say("Every table is live; following for %d s", FOLLOWING.toSeconds());
      long untilMillis = System.currentTimeMillis() + FOLLOWING.toMillis();
      watch(reader, "the output to keep up", status -> reached(status) > untilMillis);
    }
    screen.say(
        "Stopped after %,d writes in %,d transactions",
        traffic.writes(), traffic.report().transactions());
  }

  private Status watch(StatusReader reader, String what, Predicate<Status> condition) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() - deadline < 0) {
      Status status = reader.read();
      screen.show(text.lines(status));
      for (Status.Table table : status.tables()) {
        if (table.failed()) {
          throw new IllegalStateException(table.name() + " failed: " + table.error());
        }
      }
      if (condition.test(status)) {
        return status;
      }
      LockSupport.parkNanos(FRAME_NANOS);
    }
    throw new IllegalStateException("waited " + PATIENCE.toMinutes() + " minutes for " + what);
  }

  /** The time of day up to which every commit is in the output. */
  private static long reached(Status status) {
    return status.lagMillis() == null ? 0 : status.timeMillis() - status.lagMillis();
  }

  private static Optional<Status.Node> relay(Status status) {
    return status.nodes().stream().filter(node -> node.roles().contains("relay")).findAny();
  }
}
