package dev.tidemark.node;

import dev.tidemark.cluster.Vitals;
import dev.tidemark.cluster.Vitals.Fitness;
import dev.tidemark.kafka.PipelineException;
import dev.tidemark.node.Worker.Trouble;
import dev.tidemark.reader.Reading;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Tells how a node's roles are doing: their load, and what keeps failing. For the control thread.
 */
final class Checkup {
  private static final long LOAD_INTERVAL_MILLIS = 1000;
  private static final int FAILURES_UNTIL_STUCK = 3;
  private static final long STUCK_MILLIS = 60_000;

  private final Budgets budgets;
  private final Workers workers;
  private final SourceHealth sourceHealth;
  private final Gate readerGate;
  private final Reading reading;

  private Map<Integer, Integer> shardLoads = Map.of();
  private int relayLoad;
  private long sampledMillis;
  private long rowsRead;
  private long stuckUntilMillis;

  Checkup(
      Budgets budgets,
      Workers workers,
      SourceHealth sourceHealth,
      Gate readerGate,
      Reading reading) {
    this.budgets = budgets;
    this.workers = workers;
    this.sourceHealth = sourceHealth;
    this.readerGate = readerGate;
    this.reading = reading;
  }

  Vitals vitals(List<Integer> shards, long nowMillis) {
    if (nowMillis - sampledMillis >= LOAD_INTERVAL_MILLIS) {
      sample(shards, nowMillis - sampledMillis);
      sampledMillis = nowMillis;
    }
    String error = null;
    for (Worker worker : workers.atWork()) {
      error = error != null ? error : worker.error();
      Trouble trouble = worker.trouble();
      if (trouble != null
          && trouble.failures() >= FAILURES_UNTIL_STUCK
          && trouble.cause() instanceof UncheckedIOException) {
        stuckUntilMillis = nowMillis + STUCK_MILLIS;
      }
    }

    if (reading.rowsRead() != rowsRead) {
      // A long scan is one call, and must not be doubted while its rows arrive.
      rowsRead = reading.rowsRead();
      sourceHealth.answered();
    }
    int probes = sourceHealth.probes(nowMillis);
    return new Vitals(
        sourceHealth.reach(nowMillis),
        probes,
        readerGate.connections(),
        budgets.readerCapacity(),
        shardLoads,
        relayLoad,
        nowMillis < stuckUntilMillis ? Fitness.STUCK : budgets.fitness(),
        error);
  }

  /** Puts the error of the coordinator's last failing duty, if any, on its bulletin. */
  void reportError(CoordinatorRoles held) {
    String error =
        held.duties().reversed().stream()
            .flatMap(duty -> workers.worker(duty.name()).map(Worker::error).stream())
            .findFirst()
            .orElse(null);
    held.bulletin().setError(error);
  }

  /** Why one of the coordinator's duties has failed again and again, unless Kafka is the cause. */
  Optional<RuntimeException> lastingFailure(CoordinatorRoles held) {
    return held.duties().stream()
        .flatMap(duty -> workers.worker(duty.name()).map(Worker::trouble).stream())
        .filter(trouble -> trouble.failures() >= FAILURES_UNTIL_STUCK)
        .map(Trouble::cause)
        .filter(cause -> !(cause instanceof PipelineException))
        .findFirst();
  }

  private void sample(List<Integer> shards, long intervalMillis) {
    Map<Integer, Integer> loads = new TreeMap<>();
    for (int shard : shards) {
      workers
          .worker(Duties.shardRole(shard))
          .ifPresent(it -> loads.put(shard, it.sampleLoad(intervalMillis)));
    }
    shardLoads = loads;
    relayLoad = workers.worker(Duties.RELAY).map(it -> it.sampleLoad(intervalMillis)).orElse(0);
  }
}
