package dev.tidemark.node;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.NodeReport.Fitness;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.merge.shard.ShardRunner;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rehearses takeovers on mirrors of other nodes' shards. A JVM takes seconds over its first one and
 * a tenth of that over the next, and a real shard would stand still meanwhile.
 *
 * <p>In a crowd only the deputies rehearse, which are nodes without work if there are any. So the
 * others stay small, and a few warm ones stand by. For the control thread.
 */
final class TakeoverWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(TakeoverWarmUp.class);
  private static final int TAKEOVERS = 3;
  private static final long LONGEST_REPLAY_MILLIS = 2000;
  private static final long EMIT_MILLIS = 800;
  private static final long IDLE_MILLIS = 300;

  /** Also the longest that a rehearsal keeps shards from this node. */
  private static final long RETRY_MILLIS = 10_000;

  private final String self;
  private final Pipeline pipeline;
  private final MemoryBudgets budgets;
  private final Path spillDirectory;
  private @Nullable Thread thread;
  private long retryMillis = Long.MIN_VALUE;
  private volatile boolean cold;
  private volatile boolean merging;
  private volatile boolean done;
  private volatile boolean stopped;

  TakeoverWarmUp(String self, Pipeline pipeline, MemoryBudgets budgets, Path spillDirectory) {
    this.self = self;
    this.pipeline = pipeline;
    this.budgets = budgets;
    this.spillDirectory = spillDirectory;
    done = budgets.fitness() != Fitness.FIT;
    cold = !done;
  }

  boolean isCold(long nowMillis) {
    return cold && (thread == null || nowMillis < retryMillis);
  }

  /** Begins to rehearse, if this node is likely to be given a shard. */
  void consider(ClusterState clusterState, long nowMillis) {
    merging = clusterState.assignment().mergers().contains(self);
    if (merging) {
      cold = false;
    }
    boolean likely =
        merging
            || clusterState.deputies().contains(self)
            || clusterState.nodes() <= 2 * budgets.shards();
    if (!done
        && likely
        && clusterState.nodes() > 1
        && nowMillis >= retryMillis
        && (thread == null || !thread.isAlive())) {
      retryMillis = nowMillis + RETRY_MILLIS;
      thread = Thread.ofPlatform().name("warm-up").daemon().start(this::rehearse);
    }
  }

  /** Does not wait. */
  void stop() {
    stopped = true;
  }

  private void rehearse() {
    boolean goOn = true;
    for (int round = 0; round < TAKEOVERS && goOn && !stopped; round++) {
      try {
        goOn = takeOver(Math.floorMod(self.hashCode() + round, budgets.shards()));
        done = true;
      } catch (RuntimeException e) {
        // A new pipeline has no checkpoint yet, and an owner may trim what its mirror needs.
        LOG.debug("a rehearsal failed", e);
      }
    }
    cold = false;
  }

  /** Returns whether another is worth while. A node's own shards keep the merge itself warm. */
  private boolean takeOver(int shard) {
    // A real takeover reads the catalog's routes, and so does a new relay, so they are loaded now.
    pipeline.catalog().routes();
    try (ShardRunner runner =
        new ShardRunner(
            shard,
            pipeline.mirrorShard(shard),
            (_, _, _, _) -> {},
            budgets.shardBytes(),
            spillDirectory)) {
      long emittedBefore = runner.emitted();
      play(runner, LONGEST_REPLAY_MILLIS, runner::isAtRest);
      play(runner, IDLE_MILLIS, () -> runner.emitted() > emittedBefore);
      boolean busy = merging || runner.emitted() > emittedBefore;
      play(runner, EMIT_MILLIS, () -> !busy);
      return busy;
    }
  }

  private void play(ShardRunner runner, long longestMillis, BooleanSupplier enough) {
    long deadlineMillis = Clock.nowMillis() + longestMillis;
    while (!merging && !stopped && !enough.getAsBoolean() && Clock.nowMillis() < deadlineMillis) {
      LargeRowLock.step(() -> {
        runner.step(Clock.nowMillis());
        return runner;
      });
    }
  }
}
