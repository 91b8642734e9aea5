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
import dev.tidemark.reader.Ports;
import dev.tidemark.reader.Reading;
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
  private final Staff staff;
  private final Lifeline lifeline;
  private final Gate relayGate;
  private final Gate secondGate;
  private final Gate officeGate;
  private final Gate readerGate;
  private final Reading reading;
  private volatile long leaseEndsMillis;
  private volatile boolean prepared;
  private @Nullable Assignment assignment;
  private @Nullable Office office;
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
    staff = new Staff(onBug);
    lifeline = new Lifeline(source, self);
    relayGate = lifeline.newGate(Lifeline.PROOF_LASTS_MILLIS);
    secondGate = lifeline.newGate(Lifeline.PROOF_LASTS_MILLIS);
    officeGate = lifeline.newGate(Lifeline.PROOF_LASTS_MILLIS);
    readerGate = lifeline.newGate(QUIET_READ_MILLIS);
    reading =
        new Reading(
            new Ports(
                readerGate,
                mailbox,
                pipeline.stagingWriter(),
                pipeline.runs(),
                new LazyProgress(pipeline),
                pipeline.emitted(),
                new SecureRandom()),
            new Limits(
                config.copy().chunkBytes(), budgets.readerBytes(), config.node().spillDirectory()));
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
    secondGate.allow(bulletin.isPresent() ? 1 : 0, newLeaseEndsMillis);
    officeGate.allow(bulletin.isPresent() ? OFFICE_CONNECTIONS : 0, newLeaseEndsMillis);
    readerGate.allow(slots, newLeaseEndsMillis);
    if (slots == 0 && lifeline.reach(nowMillis) == Reach.LOST) {
      // These reads would hang, and their tasks would seem to be running.
      readerGate.abort();
    }
    boolean permitted = self.equals(decree.prober()) && nowMillis < newLeaseEndsMillis;
    if (permitted && !mayProbe) {
      lifeline.probe(nowMillis);
    }
    mayProbe = permitted;
    boolean newTerm = !bulletin.equals(Optional.ofNullable(office).map(Office::bulletin));
    if (newTerm) {
      changeOffice(bulletin);
    }
    if (newTerm || !next.equals(assignment)) {
      announce(next);
      assignment = next;
      reading.assign(next);
      staff.employ(roles(next));
    }
  }

  private void changeOffice(Optional<Bulletin> bulletin) {
    if (office != null) {
      office.duties().forEach(duty -> staff.dismiss(duty.name()));
    }
    office = bulletin.map(it -> new Office(self, config, pipeline, officeGate, it)).orElse(null);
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
    }
    if (office != null) {
      roles.addAll(office.duties());
      // The balancer keeps the first relay away from the coordinator.
      roles.add(
          new Role(
              RELAY + Source.SECOND,
              0,
              () -> prepared && secondGate.hasRoom() && wantsTwoRelays(),
              this::secondRelay,
              secondGate::abort));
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
    Relay relay = new Relay(relayGate, self, pipeline.journalWriter(), pipeline.catalog());
    return new Run(relay::step, relay::close);
  }

  /** The trial switches the second relay on and off with a file. */
  private boolean wantsTwoRelays() {
    return java.nio.file.Files.exists(config.node().spillDirectory().resolve("two-relays"));
  }

  private Run secondRelay() {
    Relay relay =
        new Relay(secondGate, self + Source.SECOND, pipeline.journalWriter(), pipeline.catalog());
    return new Run(
        nowMillis -> {
          if (nowMillis % 16 == 0 && !wantsTwoRelays()) {
            throw new dev.tidemark.source.SourceException("the second relay is switched off");
          }
          relay.step(nowMillis);
        },
        relay::close);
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
    for (Worker worker : staff.atWork()) {
      error = error != null ? error : worker.error();
      Trouble trouble = worker.trouble();
      if (trouble != null
          && trouble.failures() >= FAILURES_UNTIL_STUCK
          && trouble.cause() instanceof UncheckedIOException) {
        stuckUntilMillis = nowMillis + STUCK_MILLIS;
      }
    }
    if (office != null) {
      office.bulletin().setError(officeError(office));
    }
    if (reading.rowsRead() != rowsRead) {
      // A long scan is one call, and must not be doubted while its rows arrive.
      rowsRead = reading.rowsRead();
      lifeline.answered();
    }
    int probes = lifeline.probes(nowMillis);
    return new Vitals(
        lifeline.reach(nowMillis),
        probes,
        readerGate.connections(),
        budgets.readerCapacity(),
        shardLoads,
        relayLoad,
        nowMillis < stuckUntilMillis ? Fitness.STUCK : budgets.fitness(),
        error);
  }

  private @Nullable String officeError(Office held) {
    return held.duties().reversed().stream()
        .flatMap(duty -> staff.worker(duty.name()).map(Worker::error).stream())
        .findFirst()
        .orElse(null);
  }

  private void sample(long intervalMillis) {
    Map<Integer, Integer> loads = new TreeMap<>();
    for (int shard : assignment == null ? List.<Integer>of() : Roles.shards(self, assignment)) {
      staff
          .worker(shardRole(shard))
          .ifPresent(it -> loads.put(shard, it.sampleLoad(intervalMillis)));
    }
    shardLoads = loads;
    relayLoad = staff.worker(RELAY).map(it -> it.sampleLoad(intervalMillis)).orElse(0);
  }

  /** Why this node, as coordinator, has failed again and again to set the source up. */
  Optional<RuntimeException> setUpFailure() {
    return staff
        .worker(Office.TABLES)
        .filter(_ -> office != null && !office.opened())
        .map(Worker::trouble)
        .filter(trouble -> trouble.failures() >= FAILURES_UNTIL_STUCK)
        .map(Trouble::cause)
        .filter(cause -> !(cause instanceof PipelineException));
  }

  /** Begins to stop every role. */
  void stop() {
    readerGate.allow(0, 0);
    readerGate.abort();
    staff.employ(List.of());
    reading.close();
  }

  boolean stopped() {
    return staff.isEmpty() && readerGate.connections() == 0;
  }
}
