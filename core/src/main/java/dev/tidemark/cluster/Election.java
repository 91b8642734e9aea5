package dev.tidemark.cluster;

import dev.tidemark.cluster.ClusterMessage.Claim;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.ClusterMessage.Ping;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides who leads. Every node applies the same rules to the same ordered log, so all agree
 * without a vote.
 *
 * <p>A node that misses cluster states first pings the log, and claims the next term only once its
 * pings have come back for a while with no cluster state among them. Deputies begin one after
 * another and the rest much later, so a large cluster does not storm.
 */
final class Election {
  /** Two missed cluster states. */
  static final long SILENCE_MILLIS = 400;

  private static final long PROOF_MILLIS = 400;
  private static final long DEPUTY_GAP_MILLIS = 200;
  private static final long SPREAD_PER_NODE_MILLIS = 30;
  private static final long PING_LOST_MILLIS = 2000;

  private final String self;
  private final Consumer<ClusterMessage> publisher;
  private final RandomGenerator random;
  private long term;
  private @Nullable String leader;
  private boolean leaderHasSpoken;
  private @Nullable ClusterState clusterState;
  private long suspectAtMillis;
  private @Nullable RoundTripClock roundTripClock;
  private long askedMillis;
  private boolean awaitingAnswer;

  Election(
      String self, Consumer<ClusterMessage> publisher, RandomGenerator random, long nowMillis) {
    this.self = self;
    this.publisher = publisher;
    this.random = random;
    trustUntilSilent(nowMillis);
  }

  long term() {
    return term;
  }

  boolean leading() {
    return self.equals(leader);
  }

  long suspectAtMillis() {
    return suspectAtMillis;
  }

  boolean suspecting() {
    return roundTripClock != null;
  }

  /** The latest cluster state that counted, which may be of an earlier term. */
  @Nullable ClusterState clusterState() {
    return clusterState;
  }

  long clusterStateNumber() {
    return clusterState == null ? 0 : clusterState.number();
  }

  /** Returns whether the cluster state counts. */
  boolean hear(ClusterState heard, long nowMillis) {
    String author = heard.assignment().coordinator();
    // A node that began to read between two claims takes the loser for the winner, and may be that
    // loser itself. The order of names settles this alike for everyone.
    boolean counts =
        (heard.term() == term && leader != null && leaderHasSpoken)
            ? author.compareTo(leader) <= 0
            : heard.term() >= term;
    if (counts) {
      term = heard.term();
      leader = author;
      leaderHasSpoken = true;
      clusterState = heard;
      trustUntilSilent(nowMillis);
    }
    return counts;
  }

  void hear(Claim claim, long nowMillis) {
    if (claim.term() > term && claim.basis() >= clusterStateNumber()) {
      term = claim.term();
      leader = claim.node();
      leaderHasSpoken = false;
      trustUntilSilent(nowMillis);
    }
  }

  void hear(Ping ping, long nowMillis) {
    if (roundTripClock != null && ping.node().equals(self) && ping.sentMillis() == askedMillis) {
      roundTripClock.hear(ping.sentMillis(), nowMillis);
      awaitingAnswer = false;
    }
  }

  /** For a node that does not lead, and is willing to. */
  void step(long nowMillis) {
    if (nowMillis < suspectAtMillis) {
      return;
    }
    if (awaitingAnswer) {
      if (nowMillis - askedMillis > PING_LOST_MILLIS) {
        // Kafka is in trouble, and the coordinator will need time to find it again.
        trustUntilSilent(nowMillis + PING_LOST_MILLIS);
      }
    } else if (roundTripClock == null) {
      roundTripClock = new RoundTripClock(nowMillis);
      ask(new Ping(self, nowMillis), nowMillis);
    } else if (roundTripClock.provenMillis() >= PROOF_MILLIS) {
      ask(new Claim(term + 1, self, clusterStateNumber()), nowMillis);
    } else if (nowMillis - askedMillis >= RoundTripClock.INTERVAL_MILLIS) {
      ask(new Ping(self, nowMillis), nowMillis);
    }
  }

  /** Stops leading without naming a successor. */
  void standDown(long nowMillis) {
    leader = null;
    trustUntilSilent(nowMillis + PING_LOST_MILLIS);
  }

  private void ask(ClusterMessage message, long nowMillis) {
    askedMillis = nowMillis;
    awaitingAnswer = true;
    publisher.accept(message);
  }

  private void trustUntilSilent(long nowMillis) {
    roundTripClock = null;
    awaitingAnswer = false;
    suspectAtMillis = nowMillis + turnMillis();
  }

  private long turnMillis() {
    if (clusterState == null) {
      return term == 0 ? 0 : SILENCE_MILLIS;
    }
    int rank = clusterState.deputies().indexOf(self);
    if (rank >= 0) {
      return SILENCE_MILLIS + rank * DEPUTY_GAP_MILLIS;
    }
    return SILENCE_MILLIS
        + clusterState.deputies().size() * DEPUTY_GAP_MILLIS
        + random.nextLong(1 + clusterState.nodes() * SPREAD_PER_NODE_MILLIS);
  }
}
