package dev.tidemark.mirror;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Bookmark;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Subscription;
import dev.tidemark.client.SubscriptionBuilder;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Reads and decodes the next parcel on a thread of its own, while the last one is being written.
 */
final class ParcelReader implements AutoCloseable {
  private static final Duration WAIT = Duration.ofMillis(500);

  /** The most changes of one commit, which may all be in memory beside the client's 100 MB. */
  private static final long COMMIT_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 6);

  private static final int CELL_BYTES = 96;

  private final MirrorOptions options;
  private final Consumer<String> log;
  private final ParcelQueue parcels = new ParcelQueue((int) (COMMIT_BYTES / 4));
  private final Thread thread;
  private volatile @Nullable Throwable failure;
  private volatile boolean closed;

  /** The names that were asked for, and the partitions that have been found under them. */
  private final Set<String> names;

  private Map<String, String> parked = Map.of();
  private boolean kafkaAnswers = true;

  /** {@code partitions} are those that the mirror has under the names that it is asked for. */
  ParcelReader(
      MirrorOptions options,
      Set<String> partitions,
      Optional<Bookmark> saved,
      Consumer<String> log) {
    this.options = options;
    this.log = log;
    names = new HashSet<>(options.tables());
    names.addAll(partitions);
    thread = Thread.ofPlatform().name("mirror-reader").daemon().start(() -> run(saved));
  }

  /** Empty after a short wait. Throws what the subscription has thrown. */
  Optional<Parcel> next() throws InterruptedException {
    Optional<Parcel> parcel = parcels.poll(WAIT);
    Throwable thrown = failure;
    if (parcel.isEmpty() && thrown != null) {
      throw thrown instanceof RuntimeException known ? known : new IllegalStateException(thrown);
    }
    return parcel;
  }

  private void run(Optional<Bookmark> saved) {
    Optional<Bookmark> bookmark = saved;
    while (!closed) {
      SubscriptionBuilder wanted =
          Subscription.to(options.pipeline(), options.kafka()).tables(names).readAhead();
      bookmark.ifPresent(wanted::resumeFrom);
      try (Subscription subscription =
          (options.keepsDropped() ? wanted.history() : wanted).open()) {
        readUntilThereAreMoreNames(subscription);
        bookmark = Optional.of(subscription.bookmark());
      } catch (RetriableException e) {
        noteSilence(e);
      } catch (InterruptedException | RuntimeException | Error e) {
        failure = e;
        return;
      }
    }
  }

  private void readUntilThereAreMoreNames(Subscription subscription) throws InterruptedException {
    long bytes = 0;
    boolean grew = false;
    while (!closed && !grew) {
      Batch batch = poll(subscription);
      long weight = batch.changes().stream().mapToLong(ParcelReader::weigh).sum();
      bytes += weight;
      // A cut that lacks a partition may have half of a row's move.
      Cut cut = batch.cut().orElse(null);
      grew =
          cut != null
              && !names.isEmpty()
              && names.addAll(subscription.partitionsOf(options.tables()));
      boolean pauses = batch.changes().isEmpty();
      if (cut != null || bytes >= COMMIT_BYTES || (pauses && bytes > 0)) {
        parcels.put(
            new Parcel(batch.changes(), grew ? null : cut, subscription.bookmark()), weight);
        bytes = 0;
      } else if (!pauses) {
        parcels.put(new Parcel(batch.changes(), null, null), weight);
      }
    }
  }

  private Batch poll(Subscription subscription) {
    try {
      Batch batch = subscription.poll(WAIT);
      kafkaAnswers |= batch.cut().isPresent();
      if (!subscription.heldUpBy().keySet().equals(parked.keySet())) {
        parked = subscription.heldUpBy();
        parked.forEach((table, why) -> log.accept("All tables wait for " + table + ": " + why));
      }
      return batch;
    } catch (RetriableException e) {
      noteSilence(e);
      return new Batch(List.of(), Optional.empty());
    }
  }

  private void noteSilence(RetriableException cause) {
    if (kafkaAnswers) {
      log.accept("Waiting for Kafka: " + cause.getMessage());
    }
    kafkaAnswers = false;
  }

  /** Each of its two rows has a reference for every column, also for one that is NULL. */
  private static long weigh(Change change) {
    long references = 2L * Integer.BYTES * change.schema().columns().size();
    return CELL_BYTES + references + weigh(change.before()) + weigh(change.after());
  }

  private static long weigh(@Nullable Map<String, Object> row) {
    long bytes = 0;
    for (Object cell : row == null ? List.of() : row.values()) {
      bytes += CELL_BYTES + (cell instanceof String text ? text.length() : 0);
    }
    return bytes;
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
