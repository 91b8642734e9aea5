package dev.tidemark.node;

import dev.tidemark.cluster.NodeReport.Reach;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What this node knows about its way to the source. A broken network makes calls hang, but so does
 * a long query or a huge transaction, so silence only raises a doubt, and a new connection settles
 * it. Safe to share between threads.
 */
final class SourceHealth {
  /** Three times as long as the relay and the coordinator go without an answer when all is well. */
  static final long PROOF_LASTS_MILLIS = 600;

  private static final long SHORTEST_PROBE_MILLIS = 700;
  private static final long LONGEST_PROBE_MILLIS = 2500;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Source source;
  private final String owner;
  private final List<Gate> gates = new CopyOnWriteArrayList<>();
  private volatile long answeredMillis = NEVER;
  private volatile long refusedMillis = NEVER;
  private volatile long doubtedMillis = NEVER;
  private final AtomicLong quickestConnectMillis = new AtomicLong(LONGEST_PROBE_MILLIS);
  private @Nullable Thread probe;
  private long probeStartedMillis;
  private boolean probing;
  private int probes;

  SourceHealth(Source source, String owner) {
    this.source = source;
    this.owner = owner;
  }

  /**
   * @param quietMillis for how long the gate's connections may be silent without raising a doubt
   */
  Gate newGate(long quietMillis) {
    Gate gate = new Gate(source, this, quietMillis);
    gates.add(gate);
    return gate;
  }

  void answered() {
    answeredMillis = Clock.nowMillis();
  }

  /** Notes how it went. A server that has no room has answered all the same. */
  <T> T connect(Supplier<T> connect, Runnable onFailure) {
    long startedMillis = Clock.nowMillis();
    try {
      T connection = connect.get();
      quickestConnectMillis.accumulateAndGet(Clock.nowMillis() - startedMillis, Math::min);
      answered();
      return connection;
    } catch (RuntimeException e) {
      if (e instanceof SourceException refusal && refusal.isCrowded()) {
        answered();
      } else {
        onFailure.run();
      }
      throw e;
    }
  }

  void refused() {
    refusedMillis = Clock.nowMillis();
  }

  void doubt() {
    doubtedMillis = Clock.nowMillis();
  }

  Reach reach(long nowMillis) {
    long answered = answeredMillis;
    if (nowMillis - answered < PROOF_LASTS_MILLIS) {
      return Reach.REACHED;
    }
    if (refusedMillis >= answered && refusedMillis != NEVER) {
      return Reach.LOST;
    }
    boolean silent = gates.stream().anyMatch(gate -> gate.isSilent(answered, nowMillis));
    return silent || doubtedMillis > answered ? Reach.DOUBTED : Reach.UNKNOWN;
  }

  boolean isLostFor(long millis, long nowMillis) {
    return reach(nowMillis) == Reach.LOST && nowMillis - answeredMillis > millis;
  }

  /** Tries one new connection, without waiting for it. For the control thread. */
  void probe(long nowMillis) {
    if (probing) {
      return;
    }
    probing = true;
    probeStartedMillis = nowMillis;
    if (probe == null || !probe.isAlive()) {
      probe = Thread.ofPlatform().name("probe").daemon().start(this::connectOnce);
    }
  }

  private void connectOnce() {
    try {
      connect(() -> source.connect(owner), this::refused).close();
    } catch (SourceException e) {
      // It has been noted.
    }
  }

  /** How many probes have ended or run out of time. For the control thread. */
  int probes(long nowMillis) {
    if (probing && probe != null) {
      long timeoutMillis =
          Math.clamp(3 * quickestConnectMillis.get(), SHORTEST_PROBE_MILLIS, LONGEST_PROBE_MILLIS);
      boolean late = probe.isAlive() && nowMillis - probeStartedMillis > timeoutMillis;
      if (late) {
        refused();
      }
      if (late || !probe.isAlive()) {
        probing = false;
        probes++;
      }
    }
    return probes;
  }

  Optional<String> warning() {
    return source.warning();
  }
}
