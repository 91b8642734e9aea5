package dev.tidemark.kafka.shard;

import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.shard.JournalLostException;
import dev.tidemark.merge.shard.ShardLog;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds that a shard's partition of schemas lacks some of what was committed to it. Nothing else
 * has a table's earlier columns, so only a new epoch gives consumers records that they can read.
 */
final class SchemasWatch {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Topics topics;
  private final TopicPartition partition;
  private volatile ShardLog.Extent committed = new ShardLog.Extent(0, 0);
  private @Nullable FutureTask<Boolean> look;
  private long dueNanos = System.nanoTime() + INTERVAL.toNanos();

  SchemasWatch(Topics topics, TopicPartition partition) {
    this.topics = topics;
    this.partition = partition;
  }

  /** Looks at once. */
  void require(ShardLog.Extent wanted) {
    if (lacks(wanted)) {
      throw loss();
    }
  }

  /** A takeover checks this partition's end as it does a table's. */
  void requireNoHole(Holes found) {
    if (found.topics().contains(partition.topic())) {
      throw loss();
    }
  }

  /** May be called from any thread. */
  void committed(ShardLog.Extent offsets) {
    committed = offsets;
  }

  /** It does not wait, and a look that fails is made again. */
  void step() {
    if (look != null && look.state() == Future.State.SUCCESS && look.resultNow()) {
      throw loss();
    }
    if ((look == null || look.isDone()) && System.nanoTime() - dueNanos >= 0) {
      dueNanos = System.nanoTime() + INTERVAL.toNanos();
      look = new FutureTask<>(() -> lacks(committed));
      Thread.ofPlatform().name("schemas-watch-" + partition.partition()).daemon().start(look);
    }
  }

  private boolean lacks(ShardLog.Extent wanted) {
    if (wanted.end() == 0) {
      return false;
    }
    topics.id(partition.topic()); // Makes the topic anew if it has been deleted.
    Topics.Extent found = topics.extent(partition);
    return found.start() > wanted.start() || found.end() < wanted.end();
  }

  private JournalLostException loss() {
    return new JournalLostException("Kafka has lost records of " + partition.topic());
  }
}
