package dev.tidemark.cluster;

import dev.tidemark.cluster.ClusterMessage.Claim;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.NodeReport.Fitness;
import dev.tidemark.cluster.NodeReport.Reach;
import dev.tidemark.source.Source;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of a coordinator: it assigns roles to the live nodes, and publishes the cluster state.
 */
final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final long CLUSTER_STATE_MILLIS = 200;
  private static final int DEPUTIES = 4;

  /** Long enough for the others to notice too, if the source itself is down. */
  private static final long CUT_OFF_MILLIS = 600;

  /**
   * A new cluster's shards are given out once no node has arrived for three beats, so that they
   * need not move again. Setting the source up takes about as long, and goes on meanwhile.
   */
  private static final long ARRIVAL_GAP_MILLIS = 3 * Membership.BUSY_BEAT_MILLIS;

  private static final long LONGEST_GATHERING_MILLIS = 3000;

  private final String self;
  private final long term;
  private final Quotas quotas;
  private final LivenessTracker livenessTracker;
  private final Consumer<ClusterMessage> publisher;
  private final Balancer balancer;
  private final ConnectionBudget connections;
  private final ProbePermit permit = new ProbePermit();
  private final CoordinatorState coordinatorState;
  private final PendingDisconnects pendingDisconnects;
  private final long gatheringEndsMillis;
  private boolean gathering;
  private Fitness fittest = Fitness.FIT;
  private long number;
  private long nextClusterStateMillis;
  private long notLostMillis;
  private boolean resigned;
  private boolean announcedReady;

  Leader(
      String self,
      long term,
      Quotas quotas,
      LivenessTracker livenessTracker,
      @Nullable ClusterState inherited,
      Consumer<ClusterMessage> publisher,
      long nowMillis) {
    this.self = self;
    this.term = term;
    this.quotas = quotas;
    this.livenessTracker = livenessTracker;
    this.publisher = publisher;
    Assignment old = inherited == null ? null : inherited.assignment();
    balancer = new Balancer(self, quotas.shards(), old, nowMillis);
    connections = new ConnectionBudget(inherited);
    int readers = connections.granted().values().stream().mapToInt(Integer::intValue).sum();
    coordinatorState =
        new CoordinatorState(
            inherited != null && inherited.prepared(), quotas.firstConnectionLimit(readers));

    pendingDisconnects = coordinatorState.pendingDisconnects();
    nextClusterStateMillis = nowMillis;
    notLostMillis = nowMillis;
    gathering = old == null || old.mergers().isEmpty();
    gatheringEndsMillis = nowMillis + LONGEST_GATHERING_MILLIS;
    livenessTracker.presume(self, 0);
    if (inherited != null) {
      inherit(inherited, nowMillis);
    }
  }

  private void inherit(ClusterState clusterState, long nowMillis) {
    Assignment old = clusterState.assignment();
    number = clusterState.number();
    fittest = clusterState.fittest();
    if (clusterState.heir() == null) {
      livenessTracker.presume(old.coordinator(), Election.SILENCE_MILLIS);
      pendingDisconnects.mayConnect(old.coordinator());
    }
    old.holders().forEach(node -> livenessTracker.presume(node, 0));
    clusterState.draining().keySet().forEach(node -> livenessTracker.presume(node, 0));
    livenessTracker.setBusy(old.holders());
    pendingDisconnects.mayConnect(old.relay());
    clusterState.dismissed().forEach(node -> pendingDisconnects.add(node, nowMillis));
    coordinatorState.setHeadroom(clusterState.headroom());
  }

  void setShards(int shards) {
    balancer.setShards(shards);
  }

  long term() {
    return term;
  }

  CoordinatorState coordinatorState() {
    return coordinatorState;
  }

  /** Whether it has named a successor, and only waits to hear that. */
  boolean resigned() {
    return resigned;
  }

  /** Has the next step publish the cluster state at once. */
  void hurry() {
    nextClusterStateMillis = Long.MIN_VALUE;
  }

  void step(Reach reach, long nowMillis) {
    if (resigned) {
      return;
    }
    for (String node : livenessTracker.expire()) {
      LOG.info("node {} has fallen silent", node);
      pendingDisconnects.died(node, connections.mayHold(node), nowMillis);
      if (node.equals(balancer.relay()) || balancer.mergers().contains(node)) {
        hurry();
      }
    }
    if (reach != Reach.LOST) {
      notLostMillis = nowMillis;
    }
    // A new coordinator and a new relay each need the one spare connection. So no relay may start
    // until this coordinator has set the source up and its predecessor's connections are gone.
    boolean ready = !gathering && coordinatorState.prepared() && coordinatorState.settled();
    if (nowMillis >= nextClusterStateMillis || ready != announcedReady) {
      announcedReady = ready;
      nextClusterStateMillis = nowMillis + CLUSTER_STATE_MILLIS;
      clusterState(reach, nowMillis);
    }
  }

  private void clusterState(Reach reach, long nowMillis) {
    List<LiveNode> nodes = livenessTracker.nodes();
    number++;
    Assignment assignment = assign(nodes, reach, nowMillis);
    List<LiveNode> successors = successors(nodes);
    boolean leaving = nodes.stream().anyMatch(node -> node.id().equals(self) && !node.staying());
    boolean cutOff = nowMillis - notLostMillis >= CUT_OFF_MILLIS;
    boolean isolated = nodes.stream().anyMatch(node -> node.id().equals(self) && isIsolated(node));
    String heir =
        successors.stream()
            .filter(node ->
                leaving
                    || (cutOff && node.reach() == Reach.REACHED)
                    || (isolated && !isIsolated(node) && node.reach() != Reach.LOST))
            .map(LiveNode::id)
            .findFirst()
            .orElse(null);
    String prober = permit.holder(nodes, reach == Reach.LOST, nowMillis);
    if (prober != null) {
      pendingDisconnects.mayConnect(prober);
    }
    publisher.accept(
        new ClusterState(
            term,
            number,
            assignment,
            successors.stream().limit(DEPUTIES).map(LiveNode::id).toList(),
            heir,
            nodes.size(),
            fittest,
            connections.draining(),
            pendingDisconnects.nodes(),
            prober,
            announcedReady,
            coordinatorState.headroom(),
            coordinatorState.failover(),
            coordinatorState.error()));
    if (heir != null) {
      resigned = true;
      publisher.accept(new Claim(term + 1, heir, number));
    }
  }

  private static boolean isIsolated(LiveNode node) {
    return node.fitness() == Fitness.ISOLATED;
  }

  private Assignment assign(List<LiveNode> nodes, Reach reach, long nowMillis) {
    boolean sourceIsUp = reach == Reach.REACHED || reach == Reach.UNKNOWN;
    pendingDisconnects.review(nodes, self, sourceIsUp, nowMillis);
    coordinatorState.setReadBytesPerSecond(ReadShares.byServer(nodes));
    List<LiveNode> workers = workers(nodes);
    if (gathering) {
      balancer.startOver(workers, sourceIsUp, nowMillis);
      gathering =
          livenessTracker.lastArrivalMillis() > nowMillis - ARRIVAL_GAP_MILLIS
              && nowMillis < gatheringEndsMillis;
    } else {
      balancer.balance(workers, sourceIsUp, nowMillis);
    }
    int limit = Source.readerConnections(coordinatorState.connectionLimit());
    int room = Math.max(0, limit - coordinatorState.borrowedConnections());
    connections.plan(workers, room, sourceIsUp, balancer::load);
    connections.grant(nodes, limit, number, pendingDisconnects.nodes().isEmpty());
    pendingDisconnects.mayConnect(balancer.relay());

    // The commands share the other half.
    int commands = coordinatorState.readingCommands();
    long allowed = Math.ceilDiv(quotas.readBytesPerSecond(), commands > 0 ? 2 : 1);
    long cap =
        LongStream.of(allowed, coordinatorState.brakeOnAll())
            .filter(rate -> rate > 0)
            .min()
            .orElse(0);
    Map<String, Integer> readers = connections.granted();
    long capEach = ReadShares.perReader(cap, nodes, readers, LiveNode::readRate);
    Map<String, Long> serverCaps = coordinatorState.brakes();
    serverCaps.replaceAll((server, rate) ->
        ReadShares.perReader(rate, nodes, readers, node -> node.readRate(server)));
    List<String> mergers = gathering ? List.of() : balancer.mergers();
    Assignment assignment =
        new Assignment(self, balancer.relay(), mergers, readers, capEach, serverCaps, commands);
    livenessTracker.setBusy(assignment.holders());
    return assignment;
  }

  /** The nodes that may hold work. Until all have been heard, the predecessor's standard holds. */
  private List<LiveNode> workers(List<LiveNode> nodes) {
    List<LiveNode> staying = nodes.stream().filter(LiveNode::staying).toList();
    if (staying.stream().allMatch(node -> node.beat() != null)) {
      fittest =
          staying.stream().map(LiveNode::fitness).min(Comparator.naturalOrder()).orElse(fittest);
    }
    // The change that a relay had no room for would be too large for a merger of that size too.
    int outgrown =
        staying.stream().filter(LiveNode::isOutgrown).mapToInt(LiveNode::size).max().orElse(-1);
    return Balancer.preferring(
        staying.stream().filter(node -> node.fitness().compareTo(fittest) <= 0).toList(),
        node -> node.size() > outgrown);
  }

  /** The relay comes last, so that one death rarely takes both roles. */
  private List<LiveNode> successors(List<LiveNode> nodes) {
    return nodes.stream()
        .filter(node -> node.available() && !node.id().equals(self))
        .sorted(
            Comparator.<LiveNode, Boolean>comparing(node -> node.reach() == Reach.LOST)
                .thenComparing(LiveNode::fitness)
                .thenComparing(node -> node.id().equals(balancer.relay()))
                .thenComparing(node -> balancer.load(node.id()) > 0)
                .thenComparing(LiveNode::id))
        .toList();
  }
}
