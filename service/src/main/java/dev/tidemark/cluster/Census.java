package dev.tidemark.cluster;

import dev.tidemark.cluster.Signal.Beat;
import dev.tidemark.cluster.Signal.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Who is alive, as told by the beats. Only the coordinator and its would-be successor keep one. */
final class Census {
  /** Four missed beats of a node that has a role. */
  private static final long BUSY_TIMEOUT_MILLIS = 4 * Membership.BUSY_BEAT_MILLIS;

  private static final long IDLE_TIMEOUT_MILLIS = 4 * Membership.IDLE_BEAT_MILLIS;

  /** A node that is this many decrees behind speaks but does not listen. */
  private static final long DEAF_DECREES = 25;

  private static final long HASTY_MILLIS = 1500;
  private static final long PATIENCE_LASTS_MILLIS = 30_000;

  private final String self;
  private final Echo echo;
  private final Map<String, Entry> alive = new LinkedHashMap<>();
  private final Map<String, Entry> justExpired = new HashMap<>();

  /** Times are on the echo's clock. */
  private static final class Entry {
    @Nullable Beat beat;
    long heardMillis;
    boolean busy;
    long patienceMillis;
    long patienceEndsMillis;
  }

  Census(String self, long nowMillis) {
    this.self = self;
    echo = new Echo(nowMillis);
  }

  /** Returns whether the beat says something that may change the assignment. */
  boolean hear(Beat beat, long decreeNumber, long nowMillis) {
    if (beat.node().equals(self)) {
      echo.hear(beat.sentMillis(), nowMillis);
    } else if (beat.heard() < decreeNumber - DEAF_DECREES) {
      return false;
    }
    Entry entry = alive.computeIfAbsent(beat.node(), this::arrive);
    Beat previous = entry.beat;
    entry.beat = beat;
    entry.heardMillis = echo.provenMillis();
    if (previous == null) {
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
    entry.patienceEndsMillis = echo.provenMillis() + PATIENCE_LASTS_MILLIS;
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
        entry.heardMillis = echo.provenMillis();
      }
      entry.busy = busy.contains(node);
    });
  }

  /** Forgets the nodes that have left or fallen silent, and returns the silent ones. */
  List<String> expire() {
    long nowMillis = echo.provenMillis();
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
    return silent;
  }

  private static long deadlineMillis(Entry entry) {
    return entry.heardMillis
        + entry.patienceMillis
        + (entry.busy ? BUSY_TIMEOUT_MILLIS : IDLE_TIMEOUT_MILLIS);
  }

  /** Every node that is not taken for dead, the most recently heard first. */
  List<Presence> nodes() {
    List<Presence> nodes = new ArrayList<>();
    alive.forEach((node, entry) -> {
      long silentMillis = echo.provenMillis() - entry.heardMillis;
      long beatMillis = entry.busy ? Membership.BUSY_BEAT_MILLIS : Membership.IDLE_BEAT_MILLIS;
      boolean overdue = silentMillis > beatMillis + 2 * Echo.INTERVAL_MILLIS;
      nodes.add(new Presence(node, entry.beat, silentMillis, overdue));
    });
    nodes.sort(Comparator.comparingLong(Presence::silentMillis));
    return nodes;
  }

  /** When this node last heard its own beat, on its own clock. */
  long lastEchoMillis() {
    return echo.lastHeardMillis();
  }
}
