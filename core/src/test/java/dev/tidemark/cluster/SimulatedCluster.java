package dev.tidemark.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.NodeReport.Fitness;
import dev.tidemark.cluster.NodeReport.Reach;
import dev.tidemark.source.ConnectionLimit;
import dev.tidemark.source.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Real {@link Membership}s over two simulated logs and a simulated clock. After every tick it
 * checks that the readers keep to their limit.
 */
final class SimulatedCluster {
  private static final int TICK_MILLIS = 10;

  final Quotas quotas;
  final List<Peer> peers = new ArrayList<>();
  final List<ClusterMessage> leadLog = new ArrayList<>();
  final List<String> disconnected = new ArrayList<>();
  boolean leadLogWorks = true;
  boolean beatLogWorks = true;
  boolean sourceWorks = true;
  long nowMillis;

  /** What a coordinator finds the limit to be, and the highest that it has lately been. */
  int connectionLimit;

  int highestLimit;
  boolean coordinatorKnowsLimit = true;

  private final List<ClusterMessage> beatLog = new ArrayList<>();
  private final Random random;

  /** One node, whose clock has an origin of its own. */
  final class Peer {
    final String id = Long.toHexString(random.nextLong());
    final String machine;
    final Membership membership;
    final Map<Integer, Integer> shardLoads = new TreeMap<>();
    boolean running = true;
    boolean reachesKafka = true;
    boolean reachesSource = true;
    int readerCapacity = 8;
    Fitness fitness = Fitness.FIT;
    boolean cold;
    int lateMicros = 200;
    long readBytesPerSecond;
    Map<String, ReadRate> serverRates = Map.of();
    boolean capped;
    int sessions;
    long written;
    long read;

    private final long originMillis = random.nextInt(1_000_000_000);
    private final Deque<ClusterMessage> outbox = new ArrayDeque<>();
    private int leadOffset = Math.max(0, leadLog.size() - 50);
    private int beatOffset;
    private int probes;
    private boolean probed;
    private long triedMillis = -10_000;
    private boolean answered;

    Peer(String machine) {
      this.machine = machine;
      NodeIdentity who = new NodeIdentity(id, machine, 1, null);
      membership = new Membership(who, quotas, outbox::add, random, clock());
    }

    private long clock() {
      return originMillis + nowMillis;
    }

    private void tick() {
      if (reachesKafka) {
        while (leadLogWorks && leadOffset < leadLog.size()) {
          hear(leadLog.get(leadOffset++));
        }
        while (beatLogWorks && membership.wantsBeats() && beatOffset < beatLog.size()) {
          hear(beatLog.get(beatOffset++));
        }
      }
      membership.clusterState().ifPresent(this::obey);
      if (!membership.wantsBeats()) {
        beatOffset = beatLog.size();
      }
      membership.step(vitals(), clock());
      // A message may be held up, but those of one node stay in order.
      while (!outbox.isEmpty() && random.nextInt(4) > 0) {
        write(outbox.removeFirst());
      }
    }

    private void hear(ClusterMessage message) {
      read++;
      membership.hear(message, clock());
    }

    private void write(ClusterMessage message) {
      written++;
      if (reachesKafka && (message instanceof Beat ? beatLogWorks : leadLogWorks)) {
        (message instanceof Beat ? beatLog : leadLog).add(message);
      }
    }

    private void obey(ClusterState clusterState) {
      Assignment assignment = clusterState.assignment();
      int readerCount = assignment.readers().getOrDefault(id, 0);
      boolean connects = reachesSource && sourceWorks;
      boolean leased = clock() < membership.leaseEndsMillis();
      if (sessions < readerCount && leased && connects) {
        sessions++;
      } else if (sessions > readerCount && random.nextInt(50) == 0) {
        sessions--;
      }
      boolean probe = id.equals(clusterState.prober()) && !probed;
      probed = id.equals(clusterState.prober());
      probes += probe ? 1 : 0;
      if (probe
          || readerCount > 0
          || id.equals(assignment.relay())
          || membership.coordinatorState().isPresent()) {
        triedMillis = nowMillis;
        answered = connects;
      }
      if (connects && coordinatorKnowsLimit) {
        membership.coordinatorState().ifPresent(state -> state.setConnectionLimit(connectionLimit));
      }
      if (connects) {
        membership
            .coordinatorState()
            .ifPresent(coordinatorState ->
                coordinatorState.pendingDisconnects().carryOut(this::disconnect, clock()));
      }
    }

    private void disconnect(String node) {
      disconnected.add(node);
      peer(node).sessions = 0;
    }

    NodeReport vitals() {
      Reach reach = nowMillis - triedMillis < 1000 ? Reach.REACHED : Reach.UNKNOWN;
      boolean lost = triedMillis >= 0 && !answered;
      return new NodeReport(
          lost ? Reach.LOST : reach,
          probes,
          sessions,
          readerCapacity,
          readBytesPerSecond,
          capped,
          serverRates,
          Map.copyOf(shardLoads),
          0,
          fitness,
          cold,
          null,
          null,
          new Effort(0, 0, lateMicros));
    }
  }

  SimulatedCluster(long seed, int nodes, Quotas quotas) {
    this.quotas = quotas;
    connectionLimit = ConnectionLimit.least(quotas.connections());
    highestLimit = connectionLimit;
    random = new Random(seed);
    for (int node = 0; node < nodes; node++) {
      add();
    }
  }

  Peer add() {
    return add("host");
  }

  Peer add(String machine) {
    peers.add(new Peer(machine));
    return peers.getLast();
  }

  Peer peer(String id) {
    return peers.stream().filter(peer -> peer.id.equals(id)).findFirst().orElseThrow();
  }

  void run(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += TICK_MILLIS) {
      int sessions = 0;
      for (Peer peer : peers) {
        if (peer.running) {
          peer.tick();
        }
        sessions += peer.sessions;
      }
      assertThat(sessions)
          .as("readers' connections")
          .isLessThanOrEqualTo(Source.readerConnections(highestLimit));
    }
  }

  /** Returns the simulated time until the assignment has the property. */
  long millisUntil(Predicate<Assignment> property) {
    long startMillis = nowMillis;
    while (!property.test(assignment())) {
      assertThat(nowMillis - startMillis).as("time waited").isLessThan(60_000);
      run(TICK_MILLIS);
    }
    return nowMillis - startMillis;
  }

  /** The latest cluster state of the highest term. */
  ClusterState clusterState() {
    return clusterStates().max(Comparator.comparingLong(ClusterState::term)).orElseThrow();
  }

  /** All that have been published. */
  Stream<Assignment> assignments() {
    return clusterStates().map(ClusterState::assignment);
  }

  /** The latest comes first. */
  private Stream<ClusterState> clusterStates() {
    return leadLog.reversed().stream()
        .flatMap(message ->
            message instanceof ClusterState clusterState
                ? Stream.of(clusterState)
                : Stream.empty());
  }

  Assignment assignment() {
    return clusterState().assignment();
  }
}
