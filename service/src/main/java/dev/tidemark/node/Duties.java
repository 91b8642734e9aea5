package dev.tidemark.node;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.Bulletin;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.cluster.Roles;
import dev.tidemark.cluster.Signal.Decree;
import dev.tidemark.cluster.Vitals;
import dev.tidemark.cluster.Vitals.Fitness;
import dev.tidemark.cluster.Vitals.Reach;
import dev.tidemark.config.Config;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.PipelineException;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;
import dev.tidemark.node.Worker.Trouble;
import dev.tidemark.reader.Limits;
import dev.tidemark.reader.Reading;
import dev.tidemark.reader.ReadingPorts;
import dev.tidemark.relay.Relay;
import dev.tidemark.shard.ShardRunner;
import dev.tidemark.source.Source;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a node do what the decree says, and reports how that goes. For the control thread. */
final class Duties {
  private static final Logger LOG = LoggerFactory.getLogger(Duties.class);
  private static final String RELAY = "relay";
  private static final int OFFICE_CONNECTIONS = 3;
  private static final long QUIET_READ_MILLIS = 5000;
  private static final long LOAD_INTERVAL_MILLIS = 1000;
  private static final int FAILURES_UNTIL_STUCK = 3;
  private static final long STUCK_MILLIS = 60_000;

  private final String self;
  private final Config config;
  private final Pipeline pipeline;
  private final Budgets budgets;
  private final Workers workers;
  private final SourceHealth sourceHealth;
  private final Gate relayGate;
  private final Gate coordinatorGate;
  private final Gate readerGate;
  private final Reading reading;
  private volatile long leaseEndsMillis;
  private volatile boolean prepared;
  private @Nullable Assignment assignment;
  private @Nullable CoordinatorRoles coordinatorRoles;
  private boolean mayProbe;
  private Map<Integer, Integer> shardLoads = Map.of();
  private int relayLoad;
  private long sampledMillis;
  private long rowsRead;
  private long stuckUntilMillis;

  Duties(
      Config config, Pipeline pipeline, Source source, Mailbox mailbox, Consumer<Throwable> onBug) {
    self = mailbox.self();
    this.config = config;
    this.pipeline = pipeline;
    budgets = new Budgets(Runtime.getRuntime().maxMemory(), pipeline.shards());
    workers = new Workers(onBug);
    sourceHealth = new SourceHealth(source, self);
    relayGate = sourceHealth.newGate(SourceHealth.PROOF_LASTS_MILLIS);
    coordinatorGate = sourceHealth.newGate(SourceHealth.PROOF_LASTS_MILLIS);
    readerGate = sourceHealth.newGate(QUIET_READ_MILLIS);
    reading =
        new Reading(
            new ReadingPorts(
                readerGate,
                mailbox,
                pipeline.stagingWriter(),
                pipeline.runs(),
                new LazyProgress(pipeline),
                pipeline.emitted(config.node().spillDirectory()),
                new SecureRandom()),
            new Limits(
                config.copy().chunkBytes(), budgets.readerBytes(), config.node().spillDirectory()),
            config.copy().addedLagMillis());
  }

  Reading reading() {
    return reading;
  }

  /**
   * @param bulletin present while this node is the coordinator
   */
  void obey(Decree decree, Optional<Bulletin> bulletin, long newLeaseEndsMillis, long nowMillis) {
    Assignment next = decree.assignment();
    int slots = next.readers().getOrDefault(self, 0);
    leaseEndsMillis = newLeaseEndsMillis;
    prepared = decree.prepared();
    relayGate.allow(next.relay().equals(self) ? 1 : 0, newLeaseEndsMillis);
    coordinatorGate.allow(bulletin.isPresent() ? OFFICE_CONNECTIONS : 0, newLeaseEndsMillis);
    readerGate.allow(slots, newLeaseEndsMillis);
    if (slots == 0 && sourceHealth.reach(nowMillis) == Reach.LOST) {
      // These reads would hang, and their tasks would seem to be running.
      readerGate.abort();
    }
    boolean permitted = self.equals(decree.prober()) && nowMillis < newLeaseEndsMillis;
    if (permitted && !mayProbe) {
      sourceHealth.probe(nowMillis);
    }
    mayProbe = permitted;
    boolean newTerm =
        !bulletin.equals(Optional.ofNullable(coordinatorRoles).map(CoordinatorRoles::bulletin));
    if (newTerm) {
      changeOffice(bulletin);
    }
    if (newTerm || !next.equals(assignment)) {
      announce(next);
      assignment = next;
      reading.assign(next);
      workers.employ(roles(next));
    }
  }

  private void changeOffice(Optional<Bulletin> bulletin) {
    if (coordinatorRoles != null) {
      coordinatorRoles.duties().forEach(duty -> workers.dismiss(duty.name()));
    }
    coordinatorRoles =
        bulletin
            .map(it -> new CoordinatorRoles(self, config, pipeline, coordinatorGate, it))
            .orElse(null);
  }

  private void announce(Assignment next) {
    if (assignment == null || !describe(assignment).equals(describe(next))) {
      LOG.info("node {} has {}", self, describe(next));
    }
  }

  private String describe(Assignment roster) {
    List<String> roles = Roles.of(self, roster);
    List<Integer> shards = Roles.shards(self, roster);
    return roles.isEmpty()
        ? "no role"
        : "roles " + roles + (shards.isEmpty() ? "" : " and shards " + shards);
  }

  private List<Role> roles(Assignment roster) {
    List<Role> roles = new ArrayList<>();
    if (roster.relay().equals(self)) {
      roles.add(
          new Role(RELAY, 0, () -> prepared && relayGate.hasRoom(), this::relay, relayGate::abort));
      roles.add(new CatalogWatch(config, pipeline, relayGate::abort).role());
    }
    if (coordinatorRoles != null) {
      roles.addAll(coordinatorRoles.duties());
    }
    for (int shard : Roles.shards(self, roster)) {
      roles.add(new Role(shardRole(shard), 0, this::leased, () -> merger(shard), () -> {}));
    }
    return roles;
  }

  /** A node that may have been replaced must not start over, as that would fence its successor. */
  private boolean leased() {
    return Clock.nowMillis() < leaseEndsMillis;
  }

  private static String shardRole(int shard) {
    return "shard-" + shard;
  }

  private Run relay() {
    Relay relay =
        new Relay(
            relayGate,
            self,
            pipeline.journalWriter(),
            pipeline.catalog(),
            config.node().spillDirectory());
    return new Run(relay::step, relay::close);
  }

  private Run merger(int shard) {
    ShardRunner runner =
        new ShardRunner(
            shard,
            pipeline.openShard(shard, self),
            reading.planning(shard),
            budgets.shardBytes(),
            config.node().spillDirectory());
    return new Run(runner::step, runner::close);
  }

  Vitals vitals(long nowMillis) {
    if (nowMillis - sampledMillis >= LOAD_INTERVAL_MILLIS) {
      sample(nowMillis - sampledMillis);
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
    if (coordinatorRoles != null) {
      coordinatorRoles.bulletin().setError(coordinatorError(coordinatorRoles));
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

  private @Nullable String coordinatorError(CoordinatorRoles held) {
    return held.duties().reversed().stream()
        .flatMap(duty -> workers.worker(duty.name()).map(Worker::error).stream())
        .findFirst()
        .orElse(null);
  }

  private void sample(long intervalMillis) {
    Map<Integer, Integer> loads = new TreeMap<>();
    for (int shard : assignment == null ? List.<Integer>of() : Roles.shards(self, assignment)) {
      workers
          .worker(shardRole(shard))
          .ifPresent(it -> loads.put(shard, it.sampleLoad(intervalMillis)));
    }
    shardLoads = loads;
    relayLoad = workers.worker(RELAY).map(it -> it.sampleLoad(intervalMillis)).orElse(0);
  }

  /** Why this node, as coordinator, has failed again and again to reach or set up the source. */
  Optional<RuntimeException> setUpFailure() {
    if (coordinatorRoles == null || coordinatorRoles.opened()) {
      return Optional.empty();
    }
    return coordinatorRoles.duties().stream()
        .flatMap(duty -> workers.worker(duty.name()).map(Worker::trouble).stream())
        .filter(trouble -> trouble.failures() >= FAILURES_UNTIL_STUCK)
        .map(Trouble::cause)
        .filter(cause -> !(cause instanceof PipelineException))
        .findFirst();
  }

  /** Begins to stop every role. */
  void stop() {
    readerGate.allow(0, 0);
    readerGate.abort();
    workers.employ(List.of());
    reading.close();
  }

  boolean stopped() {
    return workers.isEmpty() && readerGate.connections() == 0;
  }
}
