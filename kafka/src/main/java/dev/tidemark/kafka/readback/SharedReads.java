package dev.tidemark.kafka.readback;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.SortedPartition;
import dev.tidemark.output.TopicReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reads of one partition of the shared topic. After a gap each of its tables is read back, and
 * a pass for each would take quadratic time. So once several have been asked for, it is sorted by
 * table, until the asking stops. Safe to share between threads.
 */
public final class SharedReads {
  private static final Logger LOG = LoggerFactory.getLogger(SharedReads.class);
  private static final int SORT_FROM_TABLES = 3;
  private static final Duration IDLE = Duration.ofSeconds(30);

  private final KafkaTopicReader topics;
  private final Path spillDirectory;
  private final int partitions;
  private final Set<Slice> asked = new HashSet<>();
  private @Nullable SortedPartition sorted;
  private KafkaTopicReader.@Nullable Start start;
  private boolean diskFailed;
  private long usedNanos;

  public SharedReads(KafkaTopicReader topics, Path spillDirectory, int partitions) {
    this.topics = topics;
    this.spillDirectory = spillDirectory;
    this.partitions = partitions;
  }

  /** As {@link TopicReader#read}, for one table's records. False if the caller must read them. */
  boolean read(Placement table, int lane, long fromOffset, Predicate<TopicReader.Stored> visitor) {
    LargeRowLock.release(); // Whoever holds this object's lock may be waiting for it.
    synchronized (this) {
      if (asked.isEmpty()) {
        closeWhenIdle();
      }
      Slice name = Slice.utf8(table.table().toString());
      asked.add(name);
      try {
        SortedPartition current =
            asked.size() < SORT_FROM_TABLES || diskFailed ? null : catchUp(table, lane);
        if (current == null || !current.holds(name)) {
          return false;
        }
        current.read(name, fromOffset, visitor);
        return true;
      } catch (UncheckedIOException e) {
        LOG.warn("reading {} once for each table: {}", table.topic(), e.getMessage());
        diskFailed = true;
        discard();
        throw e;
      } finally {
        usedNanos = System.nanoTime();
      }
    }
  }

  private SortedPartition catchUp(Placement table, int lane) {
    // What Kafka has deleted meanwhile must count as gone, as it is for a new consumer.
    KafkaTopicReader.Start present = topics.start(table, lane);
    SortedPartition current = sorted;
    if (current == null || !present.equals(start)) {
      discard();
      long roomBytes = spillDirectory.toFile().getUsableSpace() / 4 / partitions;
      current = new SortedPartition(spillDirectory, roomBytes);
      sorted = current;
      start = present;
    }
    SortedPartition target = current;
    topics.read(
        table,
        lane,
        target.nextOffset(),
        record -> {
          target.add(record);
          return true;
        });
    return target;
  }

  private void closeWhenIdle() {
    CompletableFuture.delayedExecutor(IDLE.toNanos(), TimeUnit.NANOSECONDS)
        .execute(this::closeIfIdle);
  }

  private synchronized void closeIfIdle() {
    if (System.nanoTime() - usedNanos < IDLE.toNanos()) {
      closeWhenIdle();
      return;
    }
    discard();
    asked.clear();
    diskFailed = false;
  }

  private void discard() {
    if (sorted != null) {
      sorted.close();
      sorted = null;
    }
  }
}
