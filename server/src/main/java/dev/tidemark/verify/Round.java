package dev.tidemark.verify;

import dev.tidemark.control.Control;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.source.Session;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.TableException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares some live tables once: one reading of each, and one reading of each partition. */
final class Round {
  private static final int THREADS = 8;
  private static final Duration NAP = Duration.ofMillis(20);

  private final Verifier.Access access;
  private final Duration timeout;

  Round(Verifier.Access access, Duration timeout) {
    this.access = access;
    this.timeout = timeout;
  }

  /** Returns the barrier, after waiting at most {@code patience} for tokens to pass it. */
  long run(List<TableAudit> tables, Duration patience) {
    Collection<PartitionAudit> partitions = partitions(tables);
    ExecutorService threads =
        Executors.newFixedThreadPool(THREADS, Thread.ofPlatform().daemon().factory());
    try {
      long barrier;
      CompletableFuture<Void> settled;
      try (Spare spare = new Spare()) {
        barrier = awaitBarrier(spare.session(), patience);
        settled = each(partitions, PartitionAudit::readSettled, threads);
        tables.forEach(spare::read);
      }
      join(settled);
      tables.forEach(TableAudit::limitToSnapshot);
      access.control().apply(List.of(), timeout);
      List<List<LaneProgress>> reached = tables.stream().map(this::progress).toList();
      // Kafka can commit a report before its records. They are there once another has followed it.
      access.control().apply(List.of(), timeout);
      join(each(partitions, PartitionAudit::readRest, threads));
      for (int index = 0; index < tables.size(); index++) {
        tables.get(index).finish(reached.get(index), access.topics());
      }
      if (!tables.stream().allMatch(TableAudit::isExact)) {
        // The reading may have run into a new generation that progress did not show yet.
        access.control().apply(List.of(), timeout);
        tables.forEach(table -> table.continuesIn(progress(table)));
      }
      return barrier;
    } finally {
      threads.shutdownNow();
    }
  }

  private List<LaneProgress> progress(TableAudit table) {
    return access.progress().lanes(table.placement());
  }

  private Collection<PartitionAudit> partitions(List<TableAudit> tables) {
    Map<Map.Entry<String, Integer>, PartitionAudit> partitions = new LinkedHashMap<>();
    for (TableAudit table : tables) {
      Placement placement = table.placement();
      for (LaneAudit lane : table.lanes()) {
        int index = lane.start().lane();
        long pos = access.progress().pos(placement.shards().get(index));
        partitions
            .computeIfAbsent(
                Map.entry(placement.topic(), placement.partition(index)),
                _ -> new PartitionAudit(access.topics(), placement, index, pos))
            .add(lane);
      }
    }
    return partitions.values();
  }

  /** Every commit that the output held before this call has a lower id than the mark it writes. */
  static long awaitBarrier(Session session, Duration patience) {
    Control.present(session);
    long barrier = session.token().end();
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (!session.token().seesAllBelow(barrier) && System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(NAP.toNanos());
    }
    return barrier;
  }

  private static CompletableFuture<Void> each(
      Collection<PartitionAudit> partitions,
      Consumer<PartitionAudit> action,
      ExecutorService threads) {
    return CompletableFuture.allOf(
        partitions.stream()
            .map(partition -> CompletableFuture.runAsync(() -> action.accept(partition), threads))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static void join(CompletableFuture<Void> work) {
    try {
      work.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** The one connection that commands may use. A table that fails on it fails alone. */
  private final class Spare implements AutoCloseable {
    /** A proxy may have closed a connection that was silent for longer. */
    private static final long LONGEST_SILENCE_NANOS = 1_000_000_000;

    private @Nullable Session session;

    Session session() {
      if (session == null) {
        session = access.control().connect();
      }
      return session;
    }

    void read(TableAudit table) {
      while (table.hasUnreadRows()) {
        readPart(table);
      }
    }

    private void readPart(TableAudit table) {
      Session open = session();
      LongAdder bytes = new LongAdder();
      try {
        table.readSource(open, bytes::add);
      } catch (SourceException | ShapeChangedException | TableException e) {
        table.obstruct(String.valueOf(e.getMessage()));
        close();
      }
      // Waiting for the cap any sooner would hold the snapshot for longer.
      long startNanos = System.nanoTime();
      access.pace().accept(bytes.sum());
      if (System.nanoTime() - startNanos > LONGEST_SILENCE_NANOS) {
        close();
      }
    }

    @Override
    public void close() {
      Optional.ofNullable(session).ifPresent(Session::close);
      session = null;
    }
  }
}
