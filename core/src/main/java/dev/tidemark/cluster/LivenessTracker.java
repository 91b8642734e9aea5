package dev.tidemark.cluster;

import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.Phase;
import dev.tidemark.cluster.NodeReport.Fitness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Who is alive, as told by the beats. Only the coordinator and its would-be successor keep one. */
final class LivenessTracker {
  /** Four missed beats of a node that has a role. */
  private static final long BUSY_TIMEOUT_MILLIS = 4 * Membership.BUSY_BEAT_MILLIS;

  private static final long IDLE_TIMEOUT_MILLIS = 4 * Membership.IDLE_BEAT_MILLIS;

  /** A node that is this many cluster states behind speaks but does not listen. */
  private static final long DEAF_CLUSTER_STATES = 25;

  private static final long HASTY_MILLIS = 1500;
  private static final long PATIENCE_LASTS_MILLIS = 30_000;

  /**
   * All nodes lose a dead broker, and stop missing it once Kafka has given it up, but not at the
   * same moment. So a node counts as isolated only once it has been worse off than another for so
   * long.
   */
  private static final long ISOLATED_MILLIS = 1200;

  private final String self;
  private final RoundTripClock roundTripClock;
  private final Map<String, Entry> alive = new LinkedHashMap<>();
  private final Map<String, Entry> justExpired = new HashMap<>();
  private long lastArrivalMillis = Long.MAX_VALUE;

  /** When either all nodes or none last said that they were isolated. */
  private long alikeMillis;

  /** Times are on the {@link RoundTripClock}. */
  private static final class Entry {
    @Nullable Beat beat;
    Fitness unlessIsolated = Fitness.FIT;
    long heardMillis;
    boolean busy;
    long patienceMillis;
    long patienceEndsMillis;

    boolean isIsolated() {
      return beat != null && beat.vitals().fitness() == Fitness.ISOLATED;
    }
  }

  LivenessTracker(String self, long nowMillis) {
    this.self = self;
    roundTripClock = new RoundTripClock(nowMillis);
  }

  /** Returns whether the beat says something that may change the assignment. */
  boolean hear(Beat beat, long clusterStateNumber, long nowMillis) {
    if (beat.node().equals(self)) {
      roundTripClock.hear(beat.sentMillis(), nowMillis);
    } else if (beat.heard() < clusterStateNumber - DEAF_CLUSTER_STATES) {
      return false;
    }
    Entry entry = alive.computeIfAbsent(beat.node(), this::arrive);
    Beat previous = entry.beat;
    entry.beat = beat;
    if (beat.vitals().fitness() != Fitness.ISOLATED) {
      entry.unlessIsolated = beat.vitals().fitness();
    }
    entry.heardMillis = roundTripClock.provenMillis();
    if (previous == null) {
      lastArrivalMillis = nowMillis;
      return beat.phase() != Phase.RUNNING;
    }
    return beat.phase() != previous.phase()
        || (entry.busy && beat.vitals().worsensFrom(previous.vitals()));
  }

  /** A node that returns soon after it was given up is slow, and gets more time for a while. */
  private Entry arrive(String node) {
    Entry entry = justExpired.remove(node);
    if (entry == null) {
      return new Entry();
    }
    entry.patienceMillis = Math.min(entry.patienceMillis + 1000, 5000);
    entry.patienceEndsMillis = roundTripClock.provenMillis() + PATIENCE_LASTS_MILLIS;
    return entry;
  }

  /** Takes a predecessor's word for a node that has a role, until it has been silent too long. */
  void presume(String node, long silentMillis) {
    if (!alive.containsKey(node)) {
      Entry entry = new Entry();
      entry.heardMillis = -silentMillis;
      entry.busy = true;
      alive.put(node, entry);
    }
  }

  /** Nodes with a role must beat faster, from the moment that they get it. */
  void setBusy(Set<String> busy) {
    alive.forEach((node, entry) -> {
      if (!entry.busy && busy.contains(node)) {
        entry.heardMillis = roundTripClock.provenMillis();
      }
      entry.busy = busy.contains(node);
    });
  }

  /** Forgets the nodes that have left or fallen silent, and returns the silent ones. */
  List<String> expire() {
    long nowMillis = roundTripClock.provenMillis();
    justExpired.values().removeIf(entry -> nowMillis - deadlineMillis(entry) > HASTY_MILLIS);
    alive.values().removeIf(entry -> entry.beat != null && entry.beat.phase() == Phase.GONE);
    List<String> silent = new ArrayList<>();
    alive.forEach((node, entry) -> {
      if (nowMillis > entry.patienceEndsMillis) {
        entry.patienceMillis = 0;
      }
      if (nowMillis >= deadlineMillis(entry) && !node.equals(self)) {
        silent.add(node);
        justExpired.put(node, entry);
      }
    });
    silent.forEach(alive::remove);
    if (alive.values().stream()
            .filter(entry -> entry.beat != null)
            .map(Entry::isIsolated)
            .distinct()
            .count()
        < 2) {
      alikeMillis = nowMillis;
    }
    return silent;
  }

  private static long deadlineMillis(Entry entry) {
    return entry.heardMillis
        + entry.patienceMillis
        + (entry.busy ? BUSY_TIMEOUT_MILLIS : IDLE_TIMEOUT_MILLIS);
  }

  /** Every node that is not taken for dead, the most recently heard first. */
  List<LiveNode> nodes() {
    List<LiveNode> nodes = new ArrayList<>();
    boolean isolationCounts = roundTripClock.provenMillis() - alikeMillis >= ISOLATED_MILLIS;
    alive.forEach((node, entry) -> {
      long silentMillis = roundTripClock.provenMillis() - entry.heardMillis;
      long beatMillis = entry.busy ? Membership.BUSY_BEAT_MILLIS : Membership.IDLE_BEAT_MILLIS;
      boolean overdue = silentMillis > beatMillis + 2 * RoundTripClock.INTERVAL_MILLIS;
      Fitness fitness =
          isolationCounts && entry.isIsolated() ? Fitness.ISOLATED : entry.unlessIsolated;
      nodes.add(new LiveNode(node, entry.beat, silentMillis, overdue, fitness));
    });
    nodes.sort(Comparator.comparingLong(LiveNode::silentMillis));
    return nodes;
  }

  /** When a node's first beat was last heard, on this node's clock; the maximum until one is. */
  long lastArrivalMillis() {
    return lastArrivalMillis;
  }

  /** When this node last heard its own beat, on its own clock. */
  long lastEchoMillis() {
    return roundTripClock.lastHeardMillis();
  }
}
