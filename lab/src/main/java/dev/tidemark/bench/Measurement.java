package dev.tidemark.bench;

import dev.tidemark.load.Load;
import dev.tidemark.load.Percentiles;
import dev.tidemark.load.Report;
import dev.tidemark.load.Table;
import dev.tidemark.load.Traffic;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.testbed.Testbed;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The timed part of a run, from starting the nodes to stopping the writers. */
final class Measurement implements AutoCloseable {
  private static final Duration WARM_UP = Duration.ofSeconds(5);

  private final Scenario scenario;
  private final Data data;
  private final LocalCluster cluster;
  private final Path configFile;
  private final Watch watch;
  private final Runnable startNodes;
  private final Supplier<Cpu> cpu;
  private @Nullable Traffic traffic;
  private @Nullable LagProbe probe;

  /** The tables that share a shard with a huge transaction. {@link #probe} has the rest. */
  private @Nullable LagProbe neighbours;

  private final List<Double> quarterSeconds = new ArrayList<>();
  private long startUpNanos;

  /** Running counts at one moment. */
  private record Moment(long nanos, Cpu cpu, long writes) {}

  /** What was measured; see {@link Result}. */
  record Figures(
      double seconds,
      double startUpSeconds,
      List<Double> quarterSeconds,
      Cpu cpu,
      long rows,
      long bytes,
      long changes,
      @Nullable Report load,
      @Nullable Percentiles lag,
      @Nullable Percentiles neighboursLag) {}

  Measurement(
      Scenario scenario,
      Data data,
      Testbed testbed,
      Watch watch,
      Runnable startNodes,
      Supplier<Cpu> cpu) {
    this.scenario = scenario;
    this.data = data;
    cluster = testbed.cluster();
    configFile = testbed.configFile();
    this.watch = watch;
    this.startNodes = startNodes;
    this.cpu = cpu;
  }

  Figures run() {
    return switch (scenario.measure()) {
      case COPY -> copy();
      case START -> start();
      case DRAIN -> drain();
      case LAG -> lag();
      case COMMAND -> command();
      case ROOFLINE -> throw new IllegalStateException("the roofline has no nodes");
    };
  }

  @Override
  public void close() {
    probes().forEach(LagProbe::close);
    if (traffic != null) {
      traffic.close();
    }
  }

  private Figures copy() {
    startUp(this::startIdle);
    if (scenario.probes()) {
      warmUp();
    }
    startUp(() -> {
      data.reveal();
      write();
      watch.await(
          "the copy to begin", () -> watch.startedTables() > data.tidewater().tables().size());
    });
    Moment begin = begin();
    timeQuarters(begin);
    awaitAllLive();
    return end(begin, data.big(), 0);
  }

  /** Writes may delete rows, so a copy can end before it reaches a quarter. */
  private void timeQuarters(Moment begin) {
    Set<TableName> big =
        data.bigTables().stream().map(Table::tableName).collect(Collectors.toSet());
    for (int quarter = 0; quarter < 4; quarter++) {
      long rows = data.big().filledRows() * quarter / 4;
      watch.await("rows to be copied", () -> watch.rows(big) > rows || isAllLive());
      quarterSeconds.add(Result.rounded((System.nanoTime() - begin.nanos) / 1e9));
    }
  }

  private Figures start() {
    write();
    startUpUntil("the first copy to begin", () -> watch.startedTables() > 0);
    Moment begin = begin();
    awaitAllLive();
    return end(begin, data.tidewater(), 0);
  }

  private Figures drain() {
    data.reveal();
    startIdle();
    awaitAllLive();
    Set<Long> stopped = cluster.nodes().stream().map(JavaProcess::pid).collect(Collectors.toSet());
    JavaProcess.stopAll(cluster.nodes());
    Traffic backlog = data.write(Load.UNLIMITED);
    try (backlog) {
      Watch.poll("the backlog", () -> backlog.writes() >= scenario.number("changes"), () -> {});
    }
    long writtenMillis = System.currentTimeMillis();
    startUpUntil("a relay", () -> watch.hasRelayBesides(stopped));
    Moment begin = begin();
    watch.await("the backlog to drain", () -> watch.passed(writtenMillis));
    return end(begin, null, backlog.writes());
  }

  private Figures lag() {
    data.reveal();
    startUp(this::startIdle);
    awaitAllLive();
    warmUp();
    Moment begin = begin();
    if (scenario.number("huge") > 0) {
      data.big().add(data.bigTables().getFirst(), scenario.number("huge"));
      long committedMillis = System.currentTimeMillis();
      watch.await("the huge transaction", () -> watch.passed(committedMillis));
    }
    pause(Duration.ofSeconds(scenario.number("seconds")));
    return end(begin, null, 0);
  }

  private Figures command() {
    data.reveal();
    startUp(this::startIdle);
    awaitAllLive();
    write();
    Load main = data.bigTables().isEmpty() ? data.tidewater() : data.big();
    Table first = (data.bigTables().isEmpty() ? main.tables() : data.bigTables()).getFirst();
    Moment begin = begin();
    scenario.command().run(configFile, first.tableName());
    return end(begin, main, 0);
  }

  /** Returns once every shard follows the source, and Tidewater's tables are live. */
  private void startIdle() {
    startNodes.run();
    long startedMillis = System.currentTimeMillis();
    watch.await(
        "the nodes to settle",
        () ->
            watch.passed(startedMillis) && watch.liveTables() >= data.tidewater().tables().size());
  }

  /** The nodes may begin work before all of them have been heard, so they are started aside. */
  private void startUpUntil(String what, BooleanSupplier condition) {
    CompletableFuture<Void> starting =
        CompletableFuture.runAsync(startNodes, Thread.ofPlatform().daemon()::start);
    startUp(() ->
        Watch.poll(
            what,
            condition,
            () -> {
              if (starting.isDone()) {
                starting.join();
                watch.requireHealth();
              }
            }));
  }

  private void startUp(Runnable step) {
    long before = System.nanoTime();
    step.run();
    startUpNanos += System.nanoTime() - before;
  }

  private void awaitAllLive() {
    watch.await("every table to be live", this::isAllLive);
  }

  private boolean isAllLive() {
    return watch.liveTables() >= data.tidewater().tables().size() + data.bigTables().size();
  }

  private void warmUp() {
    List<Placement> tables = new ArrayList<>();
    watch.pipeline().catalog().routes().forEach(route -> tables.add(route.placement()));
    if (scenario.number("huge") > 0) {
      TableName name = data.bigTables().getFirst().tableName();
      Placement huge =
          tables.stream().filter(one -> one.table().equals(name)).findAny().orElseThrow();
      tables.remove(huge);
      List<Placement> near =
          tables.stream()
              .filter(one -> !Collections.disjoint(one.shards(), huge.shards()))
              .toList();
      tables.removeAll(near);
      neighbours = new LagProbe(watch.pipeline(), near, 1);
    }
    probe = new LagProbe(watch.pipeline(), tables, scenario.number("consumers"));
    write();
    pause(WARM_UP);
  }

  private void write() {
    if (traffic == null && scenario.number("rate") > 0) {
      traffic = data.write(scenario.number("rate"));
    }
  }

  private void pause(Duration duration) {
    long deadline = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - deadline < 0) {
      watch.requireHealth();
      LockSupport.parkNanos(Math.min(deadline - System.nanoTime(), 1_000_000_000));
    }
  }

  private Moment begin() {
    probes().forEach(LagProbe::begin);
    return now();
  }

  private Figures end(Moment begin, @Nullable Load copied, long drained) {
    Moment end = now();
    probes().forEach(LagProbe::end);
    if (traffic != null) {
      traffic.close();
    }
    long stoppedMillis = System.currentTimeMillis();
    watch.await("the output to catch up", () -> watch.passed(stoppedMillis));
    watch.requireHealth();
    return new Figures(
        (end.nanos - begin.nanos) / 1e9,
        startUpNanos / 1e9,
        List.copyOf(quarterSeconds),
        end.cpu.minus(begin.cpu),
        copied == null ? 0 : copied.filledRows(),
        copied == null ? 0 : copied.filledBytes(),
        drained + end.writes - begin.writes,
        traffic == null ? null : traffic.report(),
        probe == null ? null : probe.finish(),
        neighbours == null ? null : neighbours.finish());
  }

  private Stream<LagProbe> probes() {
    return Stream.concat(Stream.ofNullable(probe), Stream.ofNullable(neighbours));
  }

  private Moment now() {
    long writes = traffic == null ? 0 : traffic.writes();
    return new Moment(System.nanoTime(), cpu.get(), writes);
  }
}
