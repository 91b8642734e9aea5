package dev.tidemark.kafka.staging;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.kafka.protocol.connection.Allowance;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import java.time.Duration;
import java.util.HashMap;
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
import java.util.stream.Stream;

/** Fetches and opens one shard's expected chunks on other threads, as far as memory allows. */
public final class Prefetcher implements StagingReader, AutoCloseable {
  private static final int MAX_AHEAD = 6;
  private static final int MAX_EXPECTED = 1024;
  private static final long UNUSED_NANOS = Duration.ofSeconds(2).toNanos();

  private sealed interface Ahead {}

  private record Loaded(Map<Staged, Optional<List<Segment>>> parts) implements Ahead {}

  /** It has a row that may be in memory only while its shard holds the {@link LargeRowLock}. */
  private record TooLarge() implements Ahead {}

  private final Function<Staged, Optional<List<Segment>>> load;
  private final Executor threads;
  private final Semaphore permits;
  private final Allowance.Share inHand;
  private final Set<List<Staged>> waiting = new LinkedHashSet<>();
  private final Map<List<Staged>, CompletableFuture<Ahead>> started = new LinkedHashMap<>();

  /** What is left of the chunk that is being merged. */
  private final Map<Staged, Optional<List<Segment>>> opened = new HashMap<>();

  private long usedNanos;

  public Prefetcher(
      Function<Staged, Optional<List<Segment>>> load,
      Executor threads,
      Semaphore permits,
      Allowance openChunks) {
    inHand = openChunks.newShare();
    this.load = load;
    this.threads = threads;
    this.permits = permits;
  }

  @Override
  public void expect(List<Staged> parts) {
    if (!started.containsKey(parts) && waiting.size() < MAX_EXPECTED) {
      waiting.add(parts);
      startSome();
    }
  }

  @Override
  public Optional<List<Segment>> fetch(Staged staged) {
    LargeRowLock.release();
    if (!opened.containsKey(staged)) {
      opened.clear();
      inHand.renew();
      Stream.concat(started.keySet().stream(), waiting.stream())
          .filter(parts -> parts.contains(staged))
          .findFirst()
          .ifPresent(this::open);
      opened.computeIfAbsent(staged, load);
      inHand.shrinkTo(segments(opened).mapToLong(one -> one.rows().length()).sum());
    }
    return requireNonNull(opened.remove(staged));
  }

  private static Stream<Segment> segments(Map<Staged, Optional<List<Segment>>> parts) {
    return parts.values().stream().flatMap(Optional::stream).flatMap(List::stream);
  }

  /** Chunks are fetched in the order in which they were expected, so earlier ones were ignored. */
  private void open(List<Staged> parts) {
    CompletableFuture<Ahead> ahead = null;
    while (ahead == null && !started.isEmpty()) {
      List<Staged> first = started.keySet().iterator().next();
      ahead = first.equals(parts) ? started.get(first) : null;
      started.remove(first);
      permits.release();
    }
    while (waiting.contains(parts)) {
      waiting.remove(waiting.iterator().next());
    }
    startSome();
    if (ahead != null && Futures.await("fetch a staged chunk", ahead) instanceof Loaded loaded) {
      opened.putAll(loaded.parts());
    }
  }

  /** Gives back the memory of chunks that the merger turned out not to want, or has emitted. */
  public void dropUnused() {
    if (opened.isEmpty()) {
      inHand.shrinkTo(0);
    }
    if (System.nanoTime() - usedNanos > UNUSED_NANOS) {
      close();
    }
  }

  @Override
  public void close() {
    inHand.shrinkTo(0);
    permits.release(started.size());
    started.clear();
    waiting.clear();
    opened.clear();
  }

  /** The parts share a record, which only the first has to fetch. */
  private Ahead loadAhead(List<Staged> parts) {
    Map<Staged, Optional<List<Segment>>> rows = new HashMap<>();
    parts.forEach(part -> rows.put(part, load.apply(part)));
    return segments(rows).anyMatch(one -> LargeRowLock.isLarge(one.rows().length()))
        ? new TooLarge()
        : new Loaded(rows);
  }

  private void startSome() {
    usedNanos = System.nanoTime();
    while (!waiting.isEmpty() && started.size() < MAX_AHEAD && permits.tryAcquire()) {
      List<Staged> next = waiting.iterator().next();
      waiting.remove(next);
      started.put(
          next,
          CompletableFuture.supplyAsync(() -> LargeRowLock.step(() -> loadAhead(next)), threads));
    }
  }
}
