package dev.tidemark.bench;

import dev.tidemark.config.Config;
import dev.tidemark.kafka.ClusterWatch;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Waits for a pipeline's committed progress to reach a point, looking often and cheaply. */
final class Watch implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Duration LOG_EVERY = Duration.ofSeconds(5);
  private static final long POLL_NANOS = 10_000_000;
  private static final int POLLS_PER_HEALTH_CHECK = 50;

  private final Pipeline pipeline;
  private final ClusterWatch nodes;
  private final LocalCluster cluster;
  private final ProgressView progress;
  private final Consumer<String> log;
  private long loggedNanos = System.nanoTime();

  Watch(Config config, LocalCluster cluster, Consumer<String> log) {
    this.log = log;
    this.cluster = cluster;
    pipeline = Pipeline.open(config);
    pipeline.create();
    nodes = ClusterWatch.open(pipeline);
    progress = pipeline.progress();
  }

  Pipeline pipeline() {
    return pipeline;
  }

  /** The tables that are being copied or are live. */
  long startedTables() {
    return lanes()
        .filter(lane -> lane.lane() == 0)
        .filter(lane -> lane.state() == TableState.COPYING || lane.state() == TableState.LIVE)
        .count();
  }

  /** The rows that the committed output of these tables adds up to. */
  long rows(Set<TableName> tables) {
    return lanes()
        .filter(lane -> tables.contains(lane.placement().table()))
        .mapToLong(lane -> lane.digest().rows())
        .sum();
  }

  long liveTables() {
    return lanes()
        .filter(lane -> lane.lane() == 0 && lane.state() == TableState.LIVE)
        .map(LaneProgress::placement)
        .filter(table -> table.lanes() == 1 || isLive(table))
        .count();
  }

  private boolean isLive(Placement table) {
    return progress.lanes(table).stream().filter(lane -> lane.state() == TableState.LIVE).count()
        == table.lanes();
  }

  /** A new pipeline may grow, which a look at the catalog makes this process take in. */
  private int shards() {
    if (progress.shard(0).filter(report -> report.shardCount() > pipeline.shards()).isPresent()) {
      var _ = pipeline.binding();
    }
    return pipeline.shards();
  }

  /** Whether every shard has emitted all that was committed up to this time of day. */
  boolean passed(long epochMillis) {
    return IntStream.range(0, shards())
        .allMatch(shard ->
            progress.shard(shard).map(ShardProgress::commitMicros).orElse(0L) > epochMillis * 1000);
  }

  /** Whether a node other than these has been made the relay. */
  boolean hasRelayBesides(Set<Long> pids) {
    return nodes.view().nodes().stream()
        .anyMatch(node -> node.roles().contains("relay") && !pids.contains(node.pid()));
  }

  /** Fails if a table fails or a node dies meanwhile, as the figures would then mean nothing. */
  void await(String what, BooleanSupplier condition) {
    poll(
        what,
        condition,
        () -> {
          requireHealth();
          logIfDue();
        });
  }

  /** A run that crawls would otherwise look like one that hangs. */
  private void logIfDue() {
    if (System.nanoTime() - loggedNanos >= LOG_EVERY.toNanos()) {
      loggedNanos = System.nanoTime();
      long rows = lanes().mapToLong(LaneProgress::copiedRows).sum();
      long nowMillis = System.currentTimeMillis();
      long lagMillis =
          progress
              .reports(shards())
              .filter(report -> !report.isBlank())
              .mapToLong(report -> nowMillis - report.commitMicros() / 1000)
              .max()
              .orElse(0);
      log.accept(
          "%d tables live, %d rows copied, lag %d ms".formatted(liveTables(), rows, lagMillis));
    }
  }

  static void poll(String what, BooleanSupplier condition, Runnable healthCheck) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (int polls = 1; !condition.getAsBoolean(); polls++) {
      if (polls % POLLS_PER_HEALTH_CHECK == 0) {
        healthCheck.run();
      }
      if (System.nanoTime() - deadline > 0) {
        throw new IllegalStateException("waited " + PATIENCE.toMinutes() + " minutes for " + what);
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  void requireHealth() {
    lanes()
        .filter(lane -> lane.state() == TableState.FAILED)
        .findAny()
        .ifPresent(lane -> {
          throw new IllegalStateException(lane.placement().table() + " failed: " + lane.error());
        });
    // Counted first, because nodes may be starting.
    int started = cluster.size();
    if (cluster.nodes().size() < started) {
      throw new IllegalStateException("a node has died");
    }
  }

  @Override
  public void close() {
    try (pipeline) {
      nodes.close();
    }
  }

  private Stream<LaneProgress> lanes() {
    return IntStream.range(0, shards())
        .boxed()
        .flatMap(shard -> progress.shard(shard).stream())
        .flatMap(report -> report.lanes().stream());
  }
}
