package dev.tidemark.kafka.readback;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the progress topic on a thread that runs only while someone is asking, so that a node
 * with nothing to do reads nothing. The call that starts it waits until it has caught up.
 */
public final class KafkaProgress implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaProgress.class);
  private static final long UNUSED_NANOS = Duration.ofSeconds(30).toNanos();
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int FETCH_BYTES = 1 << 20;
  private static final int POLL_RECORDS = 16;
  private static final int LONGEST_PAUSE_MILLIS = 50;
  private static final int CATCH_UP_SECONDS = 30;

  private final Clients clients;
  private final Topics topics;
  private volatile long usedNanos;
  private @Nullable Follower follower;

  public KafkaProgress(Clients clients, Topics topics) {
    this.clients = clients;
    this.topics = topics;
  }

  /** Does not wait, and is empty until it has caught up. */
  public ProgressView soFar() {
    return new Asking(this, () -> running().caughtUp.isDone() ? view() : new LatestProgress());
  }

  public ProgressView caughtUp() {
    return new Asking(this, this::view);
  }

  private ProgressView view() {
    try {
      return running().caughtUp.get(CATCH_UP_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | InterruptedException | java.util.concurrent.TimeoutException e) {
      throw PipelineException.of("read " + topics.names().of(Topic.PROGRESS), e);
    }
  }

  private synchronized Follower running() {
    usedNanos = System.nanoTime();
    if (follower == null || !follower.thread.isAlive()) {
      follower = new Follower();
    }
    return follower;
  }

  @Override
  public synchronized void close() {
    if (follower != null) {
      follower.thread.interrupt();
    }
  }

  private final class Follower {
    private final CompletableFuture<ProgressView> caughtUp = new CompletableFuture<>();
    private final Thread thread = Thread.ofPlatform().name("progress").daemon().start(this::run);

    private void run() {
      KafkaConsumer<byte[], byte[]> consumer = null;
      try {
        consumer = clients.consumer("progress", FETCH_BYTES, Duration.ofMillis(500), POLL_RECORDS);
        follow(consumer);
      } catch (RuntimeException e) {
        // The next call starts from the oldest report again.
        if (!caughtUp.completeExceptionally(e) && !Thread.interrupted()) {
          LOG.warn("reading progress anew: {}", e.getMessage());
        }
      } finally {
        if (consumer != null) {
          Clients.close(consumer);
        }
      }
    }

    private void follow(KafkaConsumer<byte[], byte[]> consumer) {
      List<TopicPartition> partitions =
          IntStream.range(0, topics.shards())
              .mapToObj(shard -> topics.names().partition(Topic.PROGRESS, shard))
              .toList();
      consumer.assign(partitions);
      CatchUp catchUp = new CatchUp(consumer);
      catchUp.rewind(partitions);
      LatestProgress latest = new LatestProgress();
      // Once the pipeline has grown, the next call starts over with all partitions.
      while ((System.nanoTime() - usedNanos < UNUSED_NANOS && partitions.size() == topics.shards())
          || !caughtUp.isDone()) {
        if (catchUp.isDone()) {
          caughtUp.complete(latest);
        }
        try {
          var records = consumer.poll(POLL);
          for (var record : records) {
            if (ForeignRecords.isOwn(record)) {
              latest.add(ProgressJson.decode(record.value()));
            }
          }
          if (records.count() < POLL_RECORDS && caughtUp.isDone()) {
            // A poll goes through every partition, and each of them would wake it for every commit.
            LockSupport.parkNanos(
                TimeUnit.MILLISECONDS.toNanos(Math.min(partitions.size(), LONGEST_PAUSE_MILLIS)));
          }
        } catch (OffsetOutOfRangeException e) {
          e.partitions().forEach(partition -> latest.skipped(partition.partition()));
          catchUp.rewind(e.partitions());
        }
      }
    }
  }

  private record Asking(KafkaProgress topic, Supplier<ProgressView> latest)
      implements ProgressView {
    @Override
    public ProgressView caughtUp() {
      return topic.caughtUp();
    }

    @Override
    public Optional<ShardProgress> shard(int shard) {
      return latest.get().shard(shard);
    }

    @Override
    public long pos(int shard) {
      return latest.get().pos(shard);
    }

    @Override
    public List<LaneProgress> lanes(Placement placement) {
      return latest.get().lanes(placement);
    }
  }
}
