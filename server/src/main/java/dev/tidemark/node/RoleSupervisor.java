package dev.tidemark.node;

import dev.tidemark.bytes.DiskCalls;
import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.CoordinatorState;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.cluster.NodeReport;
import dev.tidemark.cluster.coordinator.tables.NewTablePlacer;
import dev.tidemark.config.Config;
import dev.tidemark.copy.CopyService;
import dev.tidemark.copy.reader.Limits;
import dev.tidemark.copy.reader.ReadingPorts;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.follow.relay.Relay;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.merge.merger.TableEvent;
import dev.tidemark.merge.shard.ShardRunner;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;
import dev.tidemark.source.Source;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Makes a node do what the cluster state says. For the control thread. */
final class RoleSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(RoleSupervisor.class);
  static final String RELAY = "relay";

  private final String self;
  private final Config config;
  private final Pipeline pipeline;
  private final MemoryBudgets budgets;
  private final Workers workers;
  private final Gates gates;
  private final CopyService reading;
  private final TakeoverWarmUp takeoverWarmUp;
  private final RoleHealth roleHealth;
  private final BindingWatch bindingWatch;
  private volatile long leaseEndsMillis;
  private volatile boolean prepared;
  private volatile int relayEpoch;
  private volatile Shards shards;
  private @Nullable Assignment assignment;
  private @Nullable CoordinatorRoles coordinatorRoles;

  RoleSupervisor(
      Config config,
      Pipeline pipeline,
      Source source,
      Mailbox mailbox,
      WakeUpGauge wakeUps,
      Consumer<Throwable> onBug) {
    self = mailbox.self();
    this.config = config;
    this.pipeline = pipeline;
    budgets = new MemoryBudgets(Runtime.getRuntime().maxMemory(), pipeline.shards());
    shards = pipeline.shardCounts();
    workers = new Workers(onBug);
    gates = new Gates(source, self);
    bindingWatch = new BindingWatch(pipeline, gates.relay, () -> relayEpoch, gates.relay::abort);
    reading =
        new CopyService(
            new ReadingPorts(
                gates.readers,
                mailbox,
                pipeline.stagingWriter(),
                pipeline.runs(),
                pipeline.progressSoFar(),
                pipeline.emitted(config.node().spillDirectory()),
                new SecureRandom()),
            new Limits(
                config.copy().chunkBytes(),
                pipeline.largestChunkBytes(),
                budgets.readerBytes(),
                config.node().spillDirectory()),
            config.copy().addedLagMillis());
    takeoverWarmUp = new TakeoverWarmUp(self, pipeline, budgets, config.node().spillDirectory());
    DiskHealth diskHealth =
        new DiskHealth(
            config.node().spillDirectory(), Thread::startVirtualThread, DiskCalls::underWay);
    roleHealth = new RoleHealth(budgets, workers, gates, reading, diskHealth, pipeline, wakeUps);
  }

  Optional<Halt> halt() {
    return bindingWatch.halt();
  }

  int mergedShards() {
    return shards.merged();
  }

  CopyService reading() {
    return reading;
  }

  /**
   * @param coordinatorState present while this node is the coordinator
   */
  void obey(
      ClusterState clusterState,
      Optional<CoordinatorState> coordinatorState,
      long newLeaseEndsMillis,
      long nowMillis) {
    Assignment next = clusterState.assignment();
    leaseEndsMillis = newLeaseEndsMillis;
    prepared = clusterState.prepared();
    gates.obey(clusterState, coordinatorState.isPresent(), newLeaseEndsMillis, nowMillis);
    takeoverWarmUp.consider(clusterState, nowMillis);
    boolean newTerm =
        !coordinatorState.equals(
            Optional.ofNullable(coordinatorRoles).map(CoordinatorRoles::coordinatorState));
    if (newTerm) {
      changeOffice(coordinatorState);
    }
    boolean grown = followGrowth();
    if (newTerm || grown || !next.equals(assignment)) {
      announce(next);
      assignment = next;
      reading.assign(next);
      workers.employ(roles(next));
    }
  }

  /**
   * Ends the roles that were started for fewer shards, and returns whether they must start again.
   */
  private boolean followGrowth() {
    Shards before = shards;
    shards = pipeline.shardCounts();
    if (shards.placed() != before.placed() && coordinatorRoles != null) {
      coordinatorRoles.duties().forEach(duty -> workers.dismiss(duty.name()));
    }
    boolean grown = shards.placed() != before.placed() || shards.journaled() != before.journaled();
    if (grown) {
      workers.dismiss(RELAY);
    }
    return grown;
  }

  private void changeOffice(Optional<CoordinatorState> coordinatorState) {
    if (coordinatorRoles != null) {
      coordinatorRoles.duties().forEach(duty -> workers.dismiss(duty.name()));
    }
    coordinatorRoles =
        coordinatorState
            .map(it -> new CoordinatorRoles(self, config, pipeline, gates.coordinator, it))
            .orElse(null);
  }

  private void announce(Assignment next) {
    if (assignment == null || !assignment.rolesOf(self).equals(next.rolesOf(self))) {
      LOG.info("node {} has {}", self, describe(next));
    } else if (!describe(assignment).equals(describe(next))) {
      // Shards move whenever any node comes or goes.
      LOG.debug("node {} has {}", self, describe(next));
    }
  }

  private String describe(Assignment roster) {
    List<String> roles = roster.rolesOf(self);
    List<Integer> own = roster.shardsOf(self);
    return roles.isEmpty()
        ? "no role"
        : "roles " + roles + (own.isEmpty() ? "" : " and shards " + own);
  }

  private List<Role> roles(Assignment roster) {
    List<Role> roles = new ArrayList<>();
    roles.add(bindingWatch.role());
    if (roster.relay().equals(self)) {
      roles.add(
          new Role(
              RELAY, 0, () -> prepared && gates.relay.hasRoom(), this::relay, gates.relay::abort));
    }
    if (coordinatorRoles != null) {
      roles.addAll(coordinatorRoles.duties());
    }
    for (int shard : roster.shardsOf(self)) {
      roles.add(
          new Role(
              shardRole(shard),
              0,
              this::leased,
              () -> {
                ShardRunner runner = merger(shard);
                return new Run(
                    nowMillis -> {
                      runner.setBudget(shardBytes());
                      runner.step(nowMillis);
                    },
                    () -> runner.finish(Clock::nowMillis),
                    runner::close);
              },
              () -> {}));
    }
    return roles;
  }

  /** A node that may have been replaced must not start over, as that would fence its successor. */
  private boolean leased() {
    return Clock.nowMillis() < leaseEndsMillis;
  }

  static String shardRole(int shard) {
    return "shard-" + shard;
  }

  private Run relay() {
    Relay relay =
        new Relay(
            gates.relay,
            self,
            pipeline.journalWriter(),
            pipeline.catalog(),
            pipeline.progressSoFar(),
            new NewTablePlacer(config, pipeline.catalog(), pipeline.shardCounts().placed()),
            config.node().spillDirectory(),
            new MemoryBudgets(budgets.heapBytes(), pipeline.shardCounts().journaled())
                .splitBytes());
    relayEpoch = relay.epoch();
    return new Run(
        relay::step,
        () -> {
          relayEpoch = 0;
          relay.close();
        });
  }

  private ShardRunner merger(int shard) {
    return ShardRunner.open(
            shard,
            pipeline.catalog(),
            () -> pipeline.openShard(shard, self),
            reading.planning(shard),
            shardBytes(),
            config.node().spillDirectory())
        .withListener(RoleSupervisor::log);
  }

  private long shardBytes() {
    return new MemoryBudgets(budgets.heapBytes(), shards.merged()).shardBytes();
  }

  private static void log(TableEvent event) {
    LoggerFactory.getLogger(TableEvent.class)
        .atLevel(event.warning() ? Level.WARN : Level.INFO)
        .log("{}", event.text());
  }

  NodeReport vitals(long nowMillis) {
    if (coordinatorRoles != null) {
      roleHealth.reportError(coordinatorRoles);
    }
    return roleHealth.vitals(
        assignment == null ? List.of() : assignment.shardsOf(self),
        takeoverWarmUp.isCold(nowMillis) || !leased(),
        nowMillis);
  }

  /** Why this node, as coordinator, has failed again and again to reach or set up the source. */
  Optional<RuntimeException> setUpFailure() {
    return coordinatorRoles == null || coordinatorRoles.opened()
        ? Optional.empty()
        : roleHealth.lastingFailure(coordinatorRoles);
  }

  /** Has the relay work on, whatever is decreed, until a successor takes the log from it. */
  void leave() {
    workers.worker(RELAY).ifPresent(Worker::retire);
  }

  boolean relaying() {
    return workers.worker(RELAY).filter(worker -> !worker.ended()).isPresent();
  }

  /** Begins to stop every role. */
  void stop() {
    gates.readers.allow(0, 0);
    gates.readers.abort();
    workers.atWork().forEach(Worker::stop);
    takeoverWarmUp.stop();
    reading.close();
  }

  boolean stopped() {
    return workers.isEmpty() && gates.readers.connections() == 0;
  }
}
