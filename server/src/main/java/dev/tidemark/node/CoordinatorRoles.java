package dev.tidemark.node;

import dev.tidemark.cluster.CoordinatorState;
import dev.tidemark.cluster.coordinator.Brake;
import dev.tidemark.cluster.coordinator.ConnectionSizer;
import dev.tidemark.cluster.coordinator.FirstShards;
import dev.tidemark.cluster.coordinator.Growth;
import dev.tidemark.cluster.coordinator.Heartbeats;
import dev.tidemark.cluster.coordinator.IdleDetector;
import dev.tidemark.cluster.coordinator.RollCaller;
import dev.tidemark.cluster.coordinator.SourceGuard;
import dev.tidemark.cluster.coordinator.StandbyGuard;
import dev.tidemark.cluster.coordinator.Strain;
import dev.tidemark.cluster.coordinator.tables.FirstSight;
import dev.tidemark.cluster.coordinator.tables.ReleaseRepeater;
import dev.tidemark.cluster.coordinator.tables.TableReconciler;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.relay.WrongSourceException;
import dev.tidemark.kafka.KafkaTableTopics;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;
import dev.tidemark.recovery.NewEpoch;
import dev.tidemark.recovery.Restarter;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.StandbyWatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** The coordinator's duties in one term, as roles for workers. */
final class CoordinatorRoles {
  private final String self;
  private final Config config;
  private final Pipeline pipeline;
  private final Gate gate;
  private final CoordinatorState coordinatorState;
  private final Strain strain;
  private final Brake brake;
  private final Restarter restarter;
  private final Growth growth;
  private final FirstShards firstShards;
  private final ConnectionSizer connectionSizer;
  private volatile boolean opened;

  CoordinatorRoles(
      String self, Config config, Pipeline pipeline, Gate gate, CoordinatorState coordinatorState) {
    this.self = self;
    this.config = config;
    restarter = new Restarter(config);
    growth = new Growth(config, self, pipeline, pipeline::prepareShards);
    firstShards =
        new FirstShards(
            config,
            pipeline.catalog(),
            MemoryBudgets.shardsThatFit(),
            pipeline::brokerCount,
            growth::want);
    connectionSizer = new ConnectionSizer(config, coordinatorState);
    this.pipeline = pipeline;
    this.gate = gate;
    this.coordinatorState = coordinatorState;
    strain = new Strain(config.source().maxSlowdownPercent());
    brake = new Brake(Source.PRIMARY, strain);
  }

  CoordinatorState coordinatorState() {
    return coordinatorState;
  }

  /** Whether the source has been set up in this term. */
  boolean opened() {
    return opened;
  }

  /** The guard goes first, so that a dead predecessor's connections make room for the tables'. */
  List<Role> duties() {
    List<Role> roles = new ArrayList<>();
    roles.add(
        new Role("guard", SourceGuard.INTERVAL_MILLIS, gate::hasRoom, this::guard, gate::abort));
    roles.add(
        new Role(
            "tables",
            TableReconciler.INTERVAL_MILLIS,
            () -> gate.hasRoom() && coordinatorState.cleared(),
            this::tables,
            () -> {}));
    gate.standbys(self).forEach((standby, connect) -> roles.add(standbyGuard(standby, connect)));
    return roles;
  }

  /** Each has a thread of its own, as a frozen standby is silent for seconds. */
  private Role standbyGuard(String standby, Supplier<StandbyWatch> connect) {
    return new Role(
        "guard of " + standby,
        StandbyGuard.INTERVAL_MILLIS,
        () -> true,
        () -> {
          StandbyGuard guard = new StandbyGuard(standby, connect, coordinatorState);
          return new Run(guard::step, guard::close);
        },
        () -> {});
  }

  private Run guard() {
    Session session = gate.connect(self);
    IdleDetector activity = new IdleDetector(pipeline.progress(), pipeline.shards());
    RollCaller rollCaller =
        new RollCaller(config::includes, pipeline.progress(), pipeline.shards());
    Heartbeats heartbeats =
        new Heartbeats(session, coordinatorState, strain, activity, rollCaller, System::nanoTime);
    SourceGuard guard = new SourceGuard(session, coordinatorState, strain, brake, heartbeats);
    return new Run(guard::step, guard::close);
  }

  private Run tables() {
    Session session = gate.connect(self);
    try {
      restartIfHalted(session, Clock.nowMillis());
      prepare(session);
      ReleaseRepeater releases =
          new ReleaseRepeater(session, config, pipeline.catalog(), pipeline.progress());
      KafkaTableTopics topics = new KafkaTableTopics(pipeline);
      int shards = pipeline.shardCounts().placed();
      TableReconciler keeper =
          new TableReconciler(
              session, config, shards, pipeline.catalog(), pipeline.progress(), topics);
      FirstSight firstSight = new FirstSight(session, config, pipeline.catalog());
      topics.beginReviews();
      return new Run(
          nowMillis -> {
            restartIfHalted(session, nowMillis);
            growth.step(session, nowMillis);
            releases.step(nowMillis);
            firstSight.step(nowMillis);
            connectionSizer.step(session, nowMillis);
            if (firstShards.allow(shards, session, nowMillis)) {
              keeper.step(
                  nowMillis, this::restFromPublishing, coordinatorState::setStartingBytesPerSecond);
            }
          },
          () -> {
            coordinatorState.setStartingBytesPerSecond(0);
            topics.close();
            keeper.close();
          });
    } catch (RuntimeException e) {
      session.close();
      throw e;
    }
  }

  private void restartIfHalted(Session session, long nowMillis) {
    if (config.restartsLostHistory()) {
      restarter.step(
          new NewEpoch(config, pipeline, session, gate.address(), System::currentTimeMillis),
          nowMillis);
    }
  }

  private void restFromPublishing(Duration step) {
    LockSupport.parkNanos(coordinatorState.publishingPace().restAfter(step).toNanos());
  }

  /** Nothing is created in a database that the pipeline does not belong to. */
  private void prepare(Session session) {
    Catalog.Binding bound = pipeline.catalog().binding().orElse(null);
    boolean prepared = false;
    try {
      if (bound != null && !bound.admits(gate.address(), session.identity())) {
        throw new WrongSourceException(bound.address(), gate.address());
      }
      session.setUp();
      prepared = true;
      opened = true;
    } finally {
      coordinatorState.setPrepared(prepared);
    }
  }
}
