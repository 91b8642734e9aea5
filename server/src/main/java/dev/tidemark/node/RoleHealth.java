package dev.tidemark.node;

import dev.tidemark.cluster.Effort;
import dev.tidemark.cluster.NodeReport;
import dev.tidemark.cluster.NodeReport.Fitness;
import dev.tidemark.cluster.ReadRate;
import dev.tidemark.copy.CopyService;
import dev.tidemark.failure.OutgrownException;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.node.Worker.Trouble;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells how a node's roles are doing: their load, and what keeps failing. For the control thread.
 */
final class RoleHealth {
  private static final long LOAD_INTERVAL_MILLIS = 1000;
  private static final int LASTING_FAILURES = 3;

  /** Time for a larger node to relay a change and to merge it. */
  private static final long OUTGROWN_MILLIS = 60_000;

  private final MemoryBudgets budgets;
  private final Workers workers;
  private final Gates gates;
  private final CopyService reading;
  private final DiskHealth diskHealth;
  private final Pipeline pipeline;
  private final WakeUpGauge wakeUps;
  private final CpuGauge cpuGauge = new CpuGauge();

  private Map<Integer, Integer> shardLoads = Map.of();
  private int relayLoad;
  private int cpu;
  private long sampledMillis;
  private long rowsRead;
  private long outgrownUntilMillis = Long.MIN_VALUE;

  RoleHealth(
      MemoryBudgets budgets,
      Workers workers,
      Gates gates,
      CopyService reading,
      DiskHealth diskHealth,
      Pipeline pipeline,
      WakeUpGauge wakeUps) {
    this.wakeUps = wakeUps;
    this.pipeline = pipeline;
    this.budgets = budgets;
    this.workers = workers;
    this.gates = gates;
    this.reading = reading;
    this.diskHealth = diskHealth;
  }

  NodeReport vitals(List<Integer> shards, boolean cold, long nowMillis) {
    if (nowMillis - sampledMillis >= LOAD_INTERVAL_MILLIS) {
      sample(shards, nowMillis - sampledMillis);
      sampledMillis = nowMillis;
    }
    String error = null;
    for (Worker worker : workers.atWork()) {
      error = error != null ? error : worker.error();
      Trouble trouble = worker.trouble();
      if (trouble != null) {
        diskHealth.consider(trouble.cause(), nowMillis);
        if (trouble.cause() instanceof OutgrownException) {
          outgrownUntilMillis = nowMillis + OUTGROWN_MILLIS;
        }
      }
    }
    String diskError = diskHealth.error(nowMillis);
    String brokerError = pipeline.unreachedBroker().orElse(null);
    Fitness fitness = diskError != null ? Fitness.STUCK : budgets.fitness();
    if (fitness == Fitness.FIT && nowMillis < outgrownUntilMillis) {
      fitness = Fitness.OUTGROWN;
    }

    if (reading.rowsRead() != rowsRead) {
      // A long scan is one call, and must not be doubted while its rows arrive.
      rowsRead = reading.rowsRead();
      gates.health.answered();
    }
    int probes = gates.health.probes(nowMillis);
    ReadRate readRate = reading.caps().rate();
    return new NodeReport(
        gates.health.reach(nowMillis),
        probes,
        gates.readers.connections(),
        budgets.readerCapacity(),
        readRate.bytesPerSecond(),
        readRate.capped(),
        reading.caps().serverRates(),
        shardLoads,
        relayLoad,
        brokerError != null ? Fitness.ISOLATED : fitness,
        cold,
        Stream.of(brokerError, error, diskError)
            .filter(Objects::nonNull)
            .findFirst()
            .or(pipeline::trimRefusal)
            .orElse(null),
        reading.lastingFailure().or(gates.health::warning).orElse(null),
        new Effort(cpu, reading.busyThousandths(), wakeUps.lateMicros()));
  }

  /** Puts the error of the coordinator's last failing duty, if any, on its coordinator state. */
  void reportError(CoordinatorRoles held) {
    String error =
        held.duties().reversed().stream()
            .flatMap(duty -> workers.worker(duty.name()).map(Worker::error).stream())
            .findFirst()
            .orElse(null);
    held.coordinatorState().setError(error);
  }

  /** Why one of the coordinator's duties has failed again and again, unless Kafka is the cause. */
  Optional<RuntimeException> lastingFailure(CoordinatorRoles held) {
    return held.duties().stream()
        .flatMap(duty -> workers.worker(duty.name()).map(Worker::trouble).stream())
        .filter(trouble -> trouble.alike() >= LASTING_FAILURES)
        .map(Trouble::cause)
        .filter(cause -> !(cause instanceof PipelineException))
        .findFirst();
  }

  private void sample(List<Integer> shards, long intervalMillis) {
    Map<Integer, Integer> loads = new TreeMap<>();
    for (int shard : shards) {
      workers
          .worker(RoleSupervisor.shardRole(shard))
          .ifPresent(it -> loads.put(shard, it.coreUse().sample(intervalMillis)));
    }
    shardLoads = loads;
    cpu = shards.isEmpty() && reading.busyThousandths() == 0 ? 0 : cpuGauge.sample();
    relayLoad =
        workers
            .worker(RoleSupervisor.RELAY)
            .map(it -> it.coreUse().sample(intervalMillis))
            .orElse(0);
  }
}
