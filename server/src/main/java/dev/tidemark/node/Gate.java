package dev.tidemark.node;

import dev.tidemark.cluster.Membership;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Primary;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.StandbyWatch;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The source as one role sees it. It admits no more connections than the role is allowed, can end
 * them all, and tells the {@link SourceHealth} how they fare. Safe to share between threads.
 */
final class Gate implements Source {
  private final Source source;
  private final SourceHealth sourceHealth;
  private final long quietMillis;
  private final Set<Pass> passes = new HashSet<>();
  private int allowance;
  private long leaseEndsMillis;
  private long openedMillis;

  /** A place at the gate, held from before connecting until the connection is closed. */
  final class Pass {
    private volatile @Nullable Runnable closer;

    void answered() {
      sourceHealth.answered();
    }

    void close() {
      try {
        Optional.ofNullable(closer).ifPresent(Runnable::run);
      } finally {
        synchronized (Gate.this) {
          passes.remove(this);
        }
      }
    }
  }

  Gate(Source source, SourceHealth sourceHealth, long quietMillis) {
    this.source = source;
    this.sourceHealth = sourceHealth;
    this.quietMillis = quietMillis;
  }

  /** Open connections are left alone. */
  synchronized void allow(int connections, long untilMillis) {
    allowance = connections;
    leaseEndsMillis = untilMillis;
    notifyAll();
  }

  synchronized int connections() {
    return passes.size();
  }

  synchronized boolean hasRoom() {
    return passes.size() < allowance && Clock.nowMillis() < leaseEndsMillis;
  }

  synchronized boolean isSilent(long answeredMillis, long nowMillis) {
    return !passes.isEmpty() && nowMillis - Math.max(answeredMillis, openedMillis) > quietMillis;
  }

  /** Ends the open connections, without waiting. */
  synchronized void abort() {
    List<Pass> open = passes.stream().filter(pass -> pass.closer != null).toList();
    if (!open.isEmpty()) {
      Thread.ofPlatform().name("abort").daemon().start(() -> open.forEach(Pass::close));
    }
  }

  private synchronized Pass admit() {
    awaitLease();
    if (!hasRoom()) {
      throw new SourceException("the coordinator has not granted this node another connection");
    }
    if (passes.isEmpty()) {
      openedMillis = Clock.nowMillis();
    }
    Pass pass = new Pass();
    passes.add(pass);
    return pass;
  }

  /** The lease lapses for a moment whenever the coordinator changes, which should fail no read. */
  private synchronized void awaitLease() {
    long deadlineMillis = Clock.nowMillis() + 2 * Membership.LEASE_MILLIS;
    try {
      while (passes.size() < allowance && !hasRoom() && Clock.nowMillis() < deadlineMillis) {
        wait(Math.max(1, deadlineMillis - Clock.nowMillis()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public Session connect(String owner) {
    Pass pass = admit();
    return Gated.session(
        open(pass, () -> source.connect(owner), Session::close, sourceHealth::refused), pass);
  }

  /** A failure is only a doubt: the log may be busy or not set up, as any node would find. */
  @Override
  public LogTail tail(String owner) {
    Pass pass = admit();
    return Gated.tail(
        open(pass, () -> source.tail(owner), LogTail::close, sourceHealth::doubt), pass);
  }

  private <T> T open(Pass pass, Supplier<T> connect, Consumer<T> close, Runnable onFailure) {
    try {
      T connection = sourceHealth.connect(connect, onFailure);
      pass.closer = () -> close.accept(connection);
      return connection;
    } catch (RuntimeException e) {
      pass.close();
      throw e;
    }
  }

  @Override
  public String address() {
    return source.address();
  }

  @Override
  public Optional<Primary> latestPrimary() {
    return source.latestPrimary();
  }

  @Override
  public void expect(Primary recorded) {
    source.expect(recorded);
  }

  /** The gate counts only the primary's connections. */
  @Override
  public Map<String, Supplier<StandbyWatch>> standbys(String owner) {
    return source.standbys(owner);
  }

  @Override
  public SourceAdmin admin() {
    return source.admin();
  }
}
