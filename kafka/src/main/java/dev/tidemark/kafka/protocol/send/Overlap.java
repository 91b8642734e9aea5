package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Writes a run of one partition's batches in the background, two or three at a time. A broker takes
 * one request at a time from a connection, so a second connection lets the next batch travel while
 * the last is being replicated. One thread adds to it.
 *
 * <p>The batches are numbered, and the first goes alone. Once the broker holds that one, it refuses
 * a batch that overtakes another, so the order is safe whatever the timing. A refused batch is sent
 * again when the one before it is stored, and comes back if that one has come back.
 */
final class Overlap {
  private record Departure(long nanos, int bytes) {}

  private record Flight(
      CompletableFuture<Departure> departure, CompletableFuture<Outcome> stored) {}

  /**
   * A batch that is slower than this spends its time on the network: to the leader, and then to the
   * followers. A third batch keeps both stretches busy. A faster one mostly waits for the
   * partition's lock, where batches do not keep their order.
   */
  private static final long SLOW_KILOBYTE_NANOS = 40_000;

  private static final int MOST_IN_FLIGHT = 3;

  private final Function<EncodedBatch, MemoryRecords> number;
  private final Function<MemoryRecords, Outcome> append;
  private final Executor threads;

  /** The least that a kilobyte has taken, which is about what it takes with none ahead of it. */
  private final AtomicLong kilobyteNanos = new AtomicLong(Long.MAX_VALUE);

  /** The results of the last batches, the newest first. */
  private final List<CompletableFuture<Outcome>> recent = new ArrayList<>();

  private @Nullable Flight last;

  Overlap(
      Function<EncodedBatch, MemoryRecords> number,
      Function<MemoryRecords, Outcome> append,
      Executor threads) {
    this.number = number;
    this.append = append;
    this.threads = threads;
  }

  /** Does not wait. The results complete in order, and all after a failed one fail too. */
  CompletableFuture<Outcome> add(PendingBatch batch, LongConsumer release) {
    Flight before = last;
    CompletableFuture<Departure> departure = new CompletableFuture<>();
    CompletableFuture<Outcome> stored =
        room().thenApplyAsync(ahead -> write(batch, departure, before, ahead, release), threads);
    var _ =
        stored.exceptionally(failure -> {
          departure.completeExceptionally(failure);
          return null;
        });
    recent.addFirst(stored);
    if (recent.size() > MOST_IN_FLIGHT) {
      recent.removeLast();
    }
    last = new Flight(departure, stored);
    return stored;
  }

  /** The next batch may leave once this is complete. Early in a run, that is the first batch. */
  private CompletableFuture<Outcome> room() {
    int inFlight = kilobyteNanos.get() > SLOW_KILOBYTE_NANOS ? MOST_IN_FLIGHT : 2;
    return recent.isEmpty()
        ? CompletableFuture.completedFuture(Outcome.NONE)
        : recent.get(Math.min(inFlight, recent.size()) - 1);
  }

  private Outcome write(
      PendingBatch batch,
      CompletableFuture<Departure> departure,
      @Nullable Flight before,
      Outcome ahead,
      LongConsumer release) {
    EncodedBatch encoded = batch.batch();
    int bytes = encoded.bytes().remaining();
    if (before != null) {
      keepBehind(before, bytes);
    }
    MemoryRecords records = number.apply(encoded);
    long startNanos = System.nanoTime();
    departure.complete(new Departure(startNanos, bytes));
    Outcome stored =
        !ahead.rest().isEmpty()
            ? Outcome.leftOut(List.of(records), null)
            : before == null ? append.apply(records) : appendAfter(before, records);
    kilobyteNanos.accumulateAndGet((System.nanoTime() - startNanos) * 1024 / bytes, Math::min);
    batch.stored(stored.offset());
    release.accept(batch.bytes());
    return stored;
  }

  /**
   * A batch takes time in proportion to its size. So one of the same size waits for a third of that
   * time, and a smaller one, which would catch up, for longer.
   */
  private void keepBehind(Flight before, int bytes) {
    Departure ahead = before.departure().join();
    long leadNanos = (ahead.bytes() - 2L * bytes / 3) * kilobyteNanos.get() / 1024;
    long waitNanos = ahead.nanos() + leadNanos - System.nanoTime();
    if (waitNanos > 0) {
      before.stored().copy().completeOnTimeout(null, waitNanos, TimeUnit.NANOSECONDS).join();
    }
  }

  private Outcome appendAfter(Flight before, MemoryRecords records) {
    try {
      Outcome stored = append.apply(records);
      before.stored().join();
      return stored;
    } catch (PipelineException e) {
      if (!(e.getCause() instanceof OutOfOrderSequenceException)) {
        throw e;
      }
      return before.stored().join().rest().isEmpty()
          ? append.apply(records)
          : Outcome.leftOut(List.of(records), null);
    }
  }
}
