package dev.tidemark.kafka.staging;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Fetches and opens one shard's expected chunks on other threads, as far as memory allows. */
public final class Prefetcher implements StagingReader, AutoCloseable {
  private static final int MAX_AHEAD = 6;
  private static final int MAX_EXPECTED = 1024;
  private static final long UNUSED_NANOS = Duration.ofSeconds(2).toNanos();

  private sealed interface Ahead {}

  private record Loaded(Optional<List<Segment>> rows) implements Ahead {}

  /** It has a row that may be in memory only while its shard holds the {@link LargeRowLock}. */
  private record TooLarge() implements Ahead {}

  private final Function<Staged, Optional<List<Segment>>> load;
  private final Executor threads;
  private final Semaphore permits;
  private final Set<Staged> waiting = new LinkedHashSet<>();
  private final Map<Staged, CompletableFuture<Ahead>> started = new LinkedHashMap<>();
  private long usedNanos;

  public Prefetcher(
      Function<Staged, Optional<List<Segment>>> load, Executor threads, Semaphore permits) {
    this.load = load;
    this.threads = threads;
    this.permits = permits;
  }

  @Override
  public void expect(Staged staged) {
    if (!staged.equals(Staged.NOTHING)
        && !started.containsKey(staged)
        && waiting.size() < MAX_EXPECTED) {
      waiting.add(staged);
      startSome();
    }
  }

  @Override
  public Optional<List<Segment>> fetch(Staged staged) {
    // Chunks are fetched in the order in which they were expected, so earlier ones were ignored.
    boolean known = started.containsKey(staged) || waiting.contains(staged);
    CompletableFuture<Ahead> ahead = null;
    while (known && ahead == null && !started.isEmpty()) {
      Staged first = started.keySet().iterator().next();
      ahead = first.equals(staged) ? started.get(first) : null;
      started.remove(first);
      permits.release();
    }
    while (waiting.contains(staged)) {
      waiting.remove(waiting.iterator().next());
    }
    startSome();
    LargeRowLock.release();
    return ahead != null && Futures.await("fetch a staged chunk", ahead) instanceof Loaded(var rows)
        ? rows
        : load.apply(staged);
  }

  /** Gives back the memory of chunks that the merger turned out not to want. */
  public void dropUnused() {
    if (System.nanoTime() - usedNanos > UNUSED_NANOS) {
      close();
    }
  }

  @Override
  public void close() {
    permits.release(started.size());
    started.clear();
    waiting.clear();
  }

  private Ahead loadAhead(Staged staged) {
    Optional<List<Segment>> rows = load.apply(staged);
    return rows.stream()
            .flatMap(List::stream)
            .anyMatch(one -> LargeRowLock.isLarge(one.rows().length()))
        ? new TooLarge()
        : new Loaded(rows);
  }

  private void startSome() {
    usedNanos = System.nanoTime();
    while (!waiting.isEmpty() && started.size() < MAX_AHEAD && permits.tryAcquire()) {
      Staged next = waiting.iterator().next();
      waiting.remove(next);
      started.put(
          next,
          CompletableFuture.supplyAsync(() -> LargeRowLock.step(() -> loadAhead(next)), threads));
    }
  }
}
