package dev.tidemark.node;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.Bulletin;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.cluster.Roles;
import dev.tidemark.cluster.Signal.Decree;
import dev.tidemark.cluster.Vitals;
import dev.tidemark.config.Config;
import dev.tidemark.coordinator.tables.Newcomers;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.merger.TableEvent;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;
import dev.tidemark.reader.Limits;
import dev.tidemark.reader.Reading;
import dev.tidemark.reader.ReadingPorts;
import dev.tidemark.relay.Relay;
import dev.tidemark.shard.ShardRunner;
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

/** Makes a node do what the decree says. For the control thread. */
final class Duties {
  private static final Logger LOG = LoggerFactory.getLogger(Duties.class);
  static final String RELAY = "relay";

  private final String self;
  private final Config config;
  private final Pipeline pipeline;
  private final Budgets budgets;
  private final Workers workers;
  private final Gates gates;
  private final Reading reading;
  private final Understudy understudy;
  private final Checkup checkup;
  private volatile long leaseEndsMillis;
  private volatile boolean prepared;
  private @Nullable Assignment assignment;
  private @Nullable CoordinatorRoles coordinatorRoles;

  Duties(
      Config config, Pipeline pipeline, Source source, Mailbox mailbox, Consumer<Throwable> onBug) {
    self = mailbox.self();
    this.config = config;
    this.pipeline = pipeline;
    budgets = new Budgets(Runtime.getRuntime().maxMemory(), pipeline.shards());
    workers = new Workers(onBug);
    gates = new Gates(source, self);
    reading =
        new Reading(
            new ReadingPorts(
                gates.readers,
                mailbox,
                pipeline.stagingWriter(),
                pipeline.runs(),
                new PromptProgress(pipeline),
                pipeline.emitted(config.node().spillDirectory()),
                new SecureRandom()),
            new Limits(
                Math.min(config.copy().chunkBytes(), pipeline.largestChunkBytes()),
                budgets.readerBytes(),
                config.node().spillDirectory()),
            config.copy().addedLagMillis());
    understudy = new Understudy(self, pipeline, budgets, config.node().spillDirectory());
    DiskHealth diskHealth =
        new DiskHealth(config.node().spillDirectory(), Thread::startVirtualThread);
    checkup = new Checkup(budgets, workers, gates, reading, diskHealth, pipeline);
  }

  Reading reading() {
    return reading;
  }

  /**
   * @param bulletin present while this node is the coordinator
   */
  void obey(Decree decree, Optional<Bulletin> bulletin, long newLeaseEndsMillis, long nowMillis) {
    Assignment next = decree.assignment();
    leaseEndsMillis = newLeaseEndsMillis;
    prepared = decree.prepared();
    gates.obey(decree, bulletin.isPresent(), newLeaseEndsMillis, nowMillis);
    understudy.consider(decree, nowMillis);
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
            .map(it -> new CoordinatorRoles(self, config, pipeline, gates.coordinator, it))
            .orElse(null);
  }

  private void announce(Assignment next) {
    if (assignment == null || !Roles.of(self, assignment).equals(Roles.of(self, next))) {
      LOG.info("node {} has {}", self, describe(next));
    } else if (!describe(assignment).equals(describe(next))) {
      // Shards move whenever any node comes or goes.
      LOG.debug("node {} has {}", self, describe(next));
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
          new Role(
              RELAY, 0, () -> prepared && gates.relay.hasRoom(), this::relay, gates.relay::abort));
      roles.add(new CatalogWatch(config, pipeline, gates.relay::abort).role());
    }
    if (coordinatorRoles != null) {
      roles.addAll(coordinatorRoles.duties());
    }
    for (int shard : Roles.shards(self, roster)) {
      Refusals refusals = new Refusals(pipeline.name());
      roles.add(
          new Role(
              shardRole(shard),
              0,
              this::leased,
              () -> refusals.run(() -> merger(shard)),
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
            new Newcomers(config, pipeline.catalog(), pipeline.shards(), pipeline::topicFor),
            config.node().spillDirectory());
    return new Run(relay::step, relay::close);
  }

  private ShardRunner merger(int shard) {
    return new ShardRunner(
            shard,
            pipeline.openShard(shard, self),
            reading.planning(shard),
            budgets.shardBytes(),
            config.node().spillDirectory())
        .withListener(Duties::log);
  }

  private static void log(TableEvent event) {
    LoggerFactory.getLogger(TableEvent.class)
        .atLevel(event.warning() ? Level.WARN : Level.INFO)
        .log("{}", event.text());
  }

  Vitals vitals(long nowMillis) {
    if (coordinatorRoles != null) {
      checkup.reportError(coordinatorRoles);
    }
    return checkup.vitals(
        assignment == null ? List.of() : Roles.shards(self, assignment),
        understudy.isCold(nowMillis) || !leased(),
        nowMillis);
  }

  /** Why this node, as coordinator, has failed again and again to reach or set up the source. */
  Optional<RuntimeException> setUpFailure() {
    return coordinatorRoles == null || coordinatorRoles.opened()
        ? Optional.empty()
        : checkup.lastingFailure(coordinatorRoles);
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
    understudy.stop();
    reading.close();
  }

  boolean stopped() {
    return workers.isEmpty() && gates.readers.connections() == 0;
  }
}
