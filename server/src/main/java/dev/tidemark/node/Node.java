package dev.tidemark.node;

import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterMessage;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.cluster.MailboxMessage;
import dev.tidemark.cluster.Membership;
import dev.tidemark.cluster.NodeIdentity;
import dev.tidemark.cluster.NodeReport;
import dev.tidemark.cluster.Quotas;
import dev.tidemark.cluster.coordinator.FirstShards;
import dev.tidemark.config.Config;
import dev.tidemark.copy.CopyService;
import dev.tidemark.failure.Polling;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.kafka.ControlTopics;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node. The thread that calls {@link #run} becomes its control thread. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long HANDOVER_MILLIS = 700;

  /**
   * A relay works on until its successor has connected, which takes longer than the cluster state.
   */
  private static final long RELAY_HANDOVER_MILLIS = 1500;

  private static final Duration WIND_DOWN = Duration.ofSeconds(1);

  private final NodeIdentity identity;
  private final KafkaWait kafkaWait;
  private final ControlTopics control;
  private final RoleSupervisor roleSupervisor;
  private final Membership membership;
  private final Inbox inbox = new Inbox();
  private final WakeUpGauge wakeUps = new WakeUpGauge();
  private final StartUpCheck startUpCheck;
  private volatile Optional<Assignment> assignment = Optional.empty();
  private volatile @Nullable String error;
  private volatile long leaseEndsMillis;
  private boolean joined;
  private volatile boolean leaving;
  private volatile @Nullable Throwable bug;

  /**
   * A node's view of itself.
   *
   * @param coordinatorSilentMillis how long ago it last heard a coordinator
   */
  public record Health(
      List<String> roles,
      @Nullable String error,
      long coordinatorSilentMillis,
      int activeReads,
      long rowsRead,
      long bytesRead) {}

  /**
   * Checks the surroundings and creates the pipeline's topics.
   *
   * @param http the URL of this node's status page, if it serves one
   */
  public Node(Config config, Pipeline pipeline, Source source, @Nullable String http) {
    // The first roles are given out by what it has measured.
    wakeUps.start();
    Preflight.checkCompression();
    Preflight.checkSpillDirectory(config.node().spillDirectory());
    BooleanSupplier reachedBefore = () -> Preflight.hasReached(pipeline, source);
    Preflight.checkSource(source, reachedBefore);
    kafkaWait = new KafkaWait(pipeline);
    // A pipeline of an earlier release is refused here, before anything has been written to it.
    kafkaWait.run(pipeline::binding);
    if (!config.shardsAreSet()) {
      kafkaWait.run(() -> pipeline.chooseShards(() -> firstShards(config, pipeline, source)));
    }
    // First, as the number of shards cannot be lowered once the topics exist.
    int asked = config.shardsAreSet() ? config.shards() : 0;
    kafkaWait.run(() ->
        new MemoryBudgets(Runtime.getRuntime().maxMemory(), Math.max(asked, pipeline.shards()))
            .check());
    kafkaWait.run(pipeline::create);
    kafkaWait.run(() -> Preflight.checkFixedSettings(config, pipeline));
    SecureRandom random = new SecureRandom();
    String id = HexFormat.of().toHexDigits(random.nextLong(), 12);
    identity = new NodeIdentity(id, hostName(), ProcessHandle.current().pid(), http);
    control = kafkaWait.get(() -> new ControlTopics(pipeline, id));
    roleSupervisor =
        kafkaWait.get(
            () -> new RoleSupervisor(config, pipeline, source, inbox, wakeUps, this::fail));
    Quotas quotas =
        new Quotas(
            pipeline.shards(),
            config.source().maxConnections(),
            config.source().maxReadBytesPerSecond());
    long startedMillis = Clock.nowMillis();
    startUpCheck = new StartUpCheck(reachedBefore, startedMillis);
    membership = new Membership(identity, quotas, control::say, random, startedMillis);
    leaseEndsMillis = startedMillis + Membership.LEASE_MILLIS;
  }

  /** A source that cannot be asked is the coordinator's to report, which also adds shards later. */
  private static int firstShards(Config config, Pipeline pipeline, Source source) {
    try (Session session = source.connect(Source.COMMAND)) {
      return FirstShards.calledFor(
          config, session, MemoryBudgets.shardsThatFit(), pipeline::brokerCount);
    } catch (SourceException e) {
      LOG.debug("the source was not asked for its size", e);
      return config.shards();
    }
  }

  private static String hostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      return "unknown";
    }
  }

  /** Works until {@link #leave} is called and the roles are handed over, or until a bug shows. */
  public void run() {
    kafkaWait.run(() -> control.join(inbox));
    joined = true;
    LOG.info("node {} is running", identity.id());
    while (!leaving) {
      turn();
      startUpCheck.check(roleSupervisor::setUpFailure, Clock.nowMillis());
    }
    membership.leave();
    roleSupervisor.leave();
    long leftMillis = Clock.nowMillis();
    do {
      turn();
    } while (!alone() && isHandingOver(Clock.nowMillis() - leftMillis));
  }

  private boolean isHandingOver(long elapsedMillis) {
    return roles().isEmpty()
        ? roleSupervisor.relaying() && elapsedMillis < RELAY_HANDOVER_MILLIS
        : elapsedMillis < HANDOVER_MILLIS;
  }

  private void turn() {
    Throwable failure = bug;
    if (failure != null) {
      throw new IllegalStateException("stopped by a bug: " + failure, failure);
    }
    long nowMillis = Clock.nowMillis();
    ClusterState clusterState = membership.clusterState().orElse(null);
    if (clusterState != null) {
      assignment = Optional.of(clusterState.assignment());
      leaseEndsMillis = membership.leaseEndsMillis();
      roleSupervisor.obey(clusterState, membership.coordinatorState(), leaseEndsMillis, nowMillis);
    }
    NodeReport vitals = roleSupervisor.vitals(nowMillis);
    String sourceError =
        vitals.reach() == NodeReport.Reach.LOST ? "this node cannot reach the source" : null;
    error = control.trouble().orElse(vitals.error() != null ? vitals.error() : sourceError);
    membership.setShards(roleSupervisor.mergedShards());
    membership.step(vitals, nowMillis);
    // A read may go on after the node has lost its share of readers, and must still hear from its
    // planner.
    control.listen(membership.wantsBeats(), !roles().isEmpty() || vitals.readerSessions() > 0);
    control.poll(leaving ? 5 : membership.waitMillis(nowMillis), inbox);
  }

  private List<String> roles() {
    return assignment.map(roster -> roster.rolesOf(identity.id())).orElse(List.of());
  }

  private boolean alone() {
    return membership.clusterState().map(clusterState -> clusterState.nodes() <= 1).orElse(true);
  }

  /** Makes {@link #run} hand over and return. May be called from any thread. */
  public void leave() {
    leaving = true;
    control.wake();
  }

  /** Makes {@link #run} throw. May be called from any thread. */
  public void fail(Throwable failure) {
    bug = failure;
    control.wake();
    LOG.error("a bug in {}", Thread.currentThread().getName(), failure);
  }

  /** May be called from any thread. */
  public Health health() {
    CopyService reading = roleSupervisor.reading();
    return new Health(
        roles(),
        roleSupervisor.halt().map(Halt::sentence).orElse(error),
        Clock.nowMillis() - (leaseEndsMillis - Membership.LEASE_MILLIS),
        reading.activeReads(),
        reading.rowsRead(),
        reading.bytesRead());
  }

  /** Stops the roles, and tells the cluster if they all ended in time. */
  @Override
  public void close() {
    wakeUps.close();
    try (control) {
      roleSupervisor.stop();
      // A node that was refused says nothing, as its first word would end those of an earlier
      // release.
      if (Polling.until(WIND_DOWN, Duration.ofMillis(10), roleSupervisor::stopped) && joined) {
        membership.depart(roleSupervisor.vitals(Clock.nowMillis()), Clock.nowMillis());
      }
    }
  }

  private final class Inbox implements Mailbox, ControlTopics.Listener {
    @Override
    public String self() {
      return identity.id();
    }

    @Override
    public void send(String node, int shard, byte[] message) {
      if (node.equals(self())) {
        roleSupervisor.reading().deliver(node, shard, message);
      } else {
        control.post(node, new MailboxMessage(self(), shard, Slice.of(message)));
      }
    }

    @Override
    public Optional<Assignment> assignment() {
      return assignment;
    }

    @Override
    public void hear(ClusterMessage message) {
      if (joined
          && message instanceof ClusterState clusterState
          && !clusterState.assignment().coordinator().equals(self())) {
        startUpCheck.end();
      }
      membership.hear(message, Clock.nowMillis());
    }

    @Override
    public void deliver(MailboxMessage letter) {
      roleSupervisor.reading().deliver(letter.from(), letter.shard(), letter.body().toArray());
    }
  }
}
