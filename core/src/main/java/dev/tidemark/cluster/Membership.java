package dev.tidemark.cluster;

import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.Claim;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.ClusterMessage.Phase;
import dev.tidemark.cluster.ClusterMessage.Ping;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in the cluster, for one thread. Give it each message that arrives, make the node
 * obey its {@link #clusterState}, and then call {@link #step}, no later than {@link #waitMillis}
 * from now.
 */
public final class Membership {
  /**
   * For this long after hearing a cluster state, a node may start roles and connect to the source.
   */
  public static final long LEASE_MILLIS = 1000;

  static final long BUSY_BEAT_MILLIS = 200;
  static final long IDLE_BEAT_MILLIS = 1000;

  /** Longer than Kafka takes to replace a broker. */
  private static final long DEAF_LEADER_MILLIS = 20_000;

  /** After a pause or a break, the first cluster states to arrive may be old ones. */
  private static final long BACKLOG_MILLIS = 300;

  private final NodeIdentity self;
  private Quotas quotas;
  private final Consumer<ClusterMessage> publisher;
  private final Election election;
  private @Nullable LivenessTracker livenessTracker;
  private @Nullable Leader leader;
  private Phase phase = Phase.RUNNING;
  private @Nullable NodeReport lastVitals;
  private boolean busy;
  private boolean beatNow = true;
  private long lastBeatMillis;
  private long lastCallMillis;
  private long lastClusterStateMillis;
  private long wokeMillis;
  private long leaseEndsMillis;

  /** {@code publisher} writes a message to its log, and may lose it but must not block. */
  public Membership(
      NodeIdentity self,
      Quotas quotas,
      Consumer<ClusterMessage> publisher,
      RandomGenerator random,
      long nowMillis) {
    this.self = self;
    this.quotas = quotas;
    this.publisher = publisher;
    election = new Election(self.id(), publisher, random, nowMillis);
    lastCallMillis = nowMillis;
    lastClusterStateMillis = nowMillis;
    wokeMillis = nowMillis - BACKLOG_MILLIS;
    leaseEndsMillis = nowMillis;
  }

  public void hear(ClusterMessage message, long nowMillis) {
    noticePause(nowMillis);
    switch (message) {
      case ClusterState clusterState -> {
        long before = election.clusterStateNumber();
        if (election.hear(clusterState, nowMillis)) {
          obey(clusterState, before, nowMillis);
        }
      }
      case Claim claim -> election.hear(claim, nowMillis);
      case Ping ping -> election.hear(ping, nowMillis);
      case Beat beat -> {
        if (livenessTracker != null
            && livenessTracker.hear(beat, election.clusterStateNumber(), nowMillis)
            && leader != null) {
          leader.hurry();
        }
      }
    }
  }

  private void obey(ClusterState clusterState, long previousNumber, long nowMillis) {
    boolean wasBusy = busy;
    Assignment assignment = clusterState.assignment();
    // A coordinator that has yet to give out the shards is waiting to hear from every node.
    busy = !assignment.rolesOf(self.id()).isEmpty() || assignment.mergers().isEmpty();
    beatNow |= busy != wasBusy || previousNumber == 0;
    if (nowMillis - lastClusterStateMillis > LEASE_MILLIS + BACKLOG_MILLIS) {
      wokeMillis = nowMillis;
    }
    lastClusterStateMillis = nowMillis;
    if (nowMillis - wokeMillis >= BACKLOG_MILLIS) {
      leaseEndsMillis = nowMillis + LEASE_MILLIS;
    }
  }

  private void noticePause(long nowMillis) {
    if (nowMillis - lastCallMillis > LEASE_MILLIS) {
      wokeMillis = nowMillis;
    }
    lastCallMillis = nowMillis;
  }

  public void step(NodeReport vitals, long nowMillis) {
    noticePause(nowMillis);
    if (!election.leading() && phase == Phase.RUNNING) {
      election.step(nowMillis);
    }
    if (leader != null && (!election.leading() || leader.term() != election.term())) {
      leader = null;
    }
    if (!election.leading() && !election.suspecting()) {
      livenessTracker = null;
    } else if (livenessTracker == null) {
      livenessTracker = new LivenessTracker(self.id(), nowMillis);
      beatNow = true;
    }
    beat(vitals, nowMillis);
    if (livenessTracker != null && election.leading()) {
      lead(livenessTracker, vitals, nowMillis);
    }
  }

  private void beat(NodeReport vitals, long nowMillis) {
    boolean news =
        lastVitals != null
            && (lastVitals.probes() != vitals.probes()
                || lastVitals.cold() != vitals.cold()
                || vitals.worsensFrom(lastVitals));
    if (beatNow || news || nowMillis - lastBeatMillis >= beatMillis(vitals)) {
      beatNow = false;
      lastBeatMillis = nowMillis;
      lastVitals = vitals;
      long heard = election.clusterStateNumber();
      publisher.accept(new Beat(self, nowMillis, heard, phase, vitals));
    }
  }

  private long beatMillis(NodeReport vitals) {
    if (livenessTracker != null) {
      return RoundTripClock.INTERVAL_MILLIS;
    }
    boolean watched = busy || vitals.readerSessions() > 0 || phase != Phase.RUNNING;
    return watched ? BUSY_BEAT_MILLIS : IDLE_BEAT_MILLIS;
  }

  private void lead(LivenessTracker known, NodeReport vitals, long nowMillis) {
    if (leader == null) {
      leader =
          new Leader(
              self.id(),
              election.term(),
              quotas,
              known,
              election.clusterState(),
              publisher,
              nowMillis);
    }
    boolean deaf = nowMillis - known.lastEchoMillis() > DEAF_LEADER_MILLIS;
    if (!deaf) {
      leader.step(vitals.reach(), nowMillis);
    }
    if (deaf || leader.resigned()) {
      election.standDown(nowMillis);
      leader = null;
      livenessTracker = null;
    }
  }

  /** For a pipeline that has grown. */
  public void setShards(int shards) {
    quotas = new Quotas(shards, quotas.connections(), quotas.readBytesPerSecond());
    if (leader != null) {
      leader.setShards(shards);
    }
  }

  /** Asks the coordinator to take this node's roles away. */
  public void leave() {
    phase = Phase.LEAVING;
    beatNow = true;
  }

  /** Says that this node has closed its connections. Nothing may be called afterwards. */
  public void depart(NodeReport vitals, long nowMillis) {
    phase = Phase.GONE;
    beatNow = true;
    beat(vitals, nowMillis);
  }

  /** How long the caller may wait for messages before the next step. */
  public long waitMillis(long nowMillis) {
    if (livenessTracker != null || lastVitals == null) {
      return RoundTripClock.INTERVAL_MILLIS / 5;
    }
    long dueMillis = Math.min(lastBeatMillis + beatMillis(lastVitals), election.suspectAtMillis());
    return Math.clamp(dueMillis - nowMillis, 10, Election.SILENCE_MILLIS);
  }

  /** Whether this node needs to hear the beats. It needs none from before it said so. */
  public boolean wantsBeats() {
    return livenessTracker != null;
  }

  public Optional<ClusterState> clusterState() {
    return Optional.ofNullable(election.clusterState());
  }

  /** Until when the cluster state can be taken to be current. */
  public long leaseEndsMillis() {
    return leaseEndsMillis;
  }

  /** Present while this node leads, and another object in each term. */
  public Optional<CoordinatorState> coordinatorState() {
    return Optional.ofNullable(leader).map(Leader::coordinatorState);
  }
}
