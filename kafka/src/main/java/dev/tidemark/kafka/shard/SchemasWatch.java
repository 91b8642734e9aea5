package dev.tidemark.kafka.shard;

import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.shard.JournalLostException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds that a shard's partition of schemas ends short of what was committed to it. Nothing else
 * has a table's earlier columns, so only a new epoch gives consumers records that they can read.
 */
final class SchemasWatch {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Topics topics;
  private final TopicPartition partition;
  private volatile long committedEnd;
  private @Nullable FutureTask<Boolean> look;
  private long dueNanos = System.nanoTime() + INTERVAL.toNanos();

  SchemasWatch(Topics topics, TopicPartition partition) {
    this.topics = topics;
    this.partition = partition;
  }

  /** Looks at once. */
  void require(long end) {
    if (endsBefore(end)) {
      throw loss();
    }
  }

  /** May be called from any thread. */
  void committed(long end) {
    committedEnd = end;
  }

  /** It does not wait, and a look that fails is made again. */
  void step() {
    if (look != null && look.state() == Future.State.SUCCESS && look.resultNow()) {
      throw loss();
    }
    if ((look == null || look.isDone()) && System.nanoTime() - dueNanos >= 0) {
      dueNanos = System.nanoTime() + INTERVAL.toNanos();
      look = new FutureTask<>(() -> endsBefore(committedEnd));
      Thread.ofPlatform().name("schemas-watch-" + partition.partition()).daemon().start(look);
    }
  }

  private boolean endsBefore(long end) {
    if (end == 0) {
      return false;
    }
    topics.id(partition.topic()); // Makes the topic anew if it has been deleted.
    return topics.extent(partition).end() < end;
  }

  private JournalLostException loss() {
    return new JournalLostException("Kafka has lost records of " + partition.topic());
  }
}
