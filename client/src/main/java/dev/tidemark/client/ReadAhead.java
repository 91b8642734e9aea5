package dev.tidemark.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * After a large poll, makes the next on another thread while the caller works on that one.
 *
 * <p>The two threads never use Kafka at once, as each call first waits for the poll under way. So
 * the caller sees a run of calls that one thread could have made, in which a poll came sooner than
 * it asked. Such a poll may bring records of a partition that has been paused since. Those of one
 * that has been moved since are dropped.
 */
final class ReadAhead implements Topics {
  /** Fewer are not worth a thread, and suggest that no more are waiting. */
  private static final int LARGE_POLL_RECORDS = 1000;

  private static final Duration WAIT = Duration.ofMillis(20);

  private final Topics topics;
  private final Executor executor;
  private final int largePollRecords;
  private @Nullable CompletableFuture<Poll> ahead;

  /** What Kafka said after the last poll that was handed over, which vouches for its records. */
  private @Nullable Identity identity;

  ReadAhead(Topics topics) {
    this(topics, ReadAhead::startThread, LARGE_POLL_RECORDS);
  }

  ReadAhead(Topics topics, Executor executor, int largePollRecords) {
    this.topics = topics;
    this.executor = executor;
    this.largePollRecords = largePollRecords;
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "tidemark-read-ahead");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void poll(Duration timeout, Set<TopicPartition> paused, Receiver receiver) {
    Poll poll = ahead == null ? fetch(timeout, paused) : ahead.join();
    identity = poll.identity;
    ahead =
        poll.failure == null && poll.count >= largePollRecords
            ? CompletableFuture.supplyAsync(() -> fetch(WAIT, paused), executor)
            : null;
    poll.parts.forEach(part -> part.delivery.accept(receiver));
    if (poll.failure != null) {
      throw poll.failure;
    }
  }

  /** A failure must not lose the records that came before it. */
  private Poll fetch(Duration timeout, Set<TopicPartition> paused) {
    Poll poll = new Poll();
    try {
      topics.poll(timeout, paused, poll);
      poll.identity = poll.count >= largePollRecords ? topics.identity() : null;
    } catch (RuntimeException e) {
      poll.failure = e;
    }
    return poll;
  }

  @Override
  public Identity identity() {
    return identity != null ? identity : idle().identity();
  }

  @Override
  public void read(Map<TopicPartition, Long> offsets) {
    if (ahead != null) {
      ahead.join().parts.removeIf(part -> offsets.containsKey(part.partition));
    }
    topics.read(offsets);
  }

  @Override
  public Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
    return idle().ends(partitions);
  }

  @Override
  public Map<TopicPartition, Long> confirmedEnds(Collection<TopicPartition> partitions) {
    return idle().confirmedEnds(partitions);
  }

  @Override
  public boolean endCommitted(Map<TopicPartition, Long> ends) {
    return idle().endCommitted(ends);
  }

  @Override
  public void close() {
    try (topics) {
      idle();
    }
  }

  private Topics idle() {
    if (ahead != null) {
      ahead.join();
    }
    return topics;
  }

  private record Part(TopicPartition partition, Consumer<Receiver> delivery) {}

  /** What one poll has brought. */
  private static final class Poll implements Receiver {
    final List<Part> parts = new ArrayList<>();
    int count;
    @Nullable Identity identity;
    @Nullable RuntimeException failure;

    @Override
    public void records(
        TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records, long nextOffset) {
      records.forEach(record -> record.headers().forEach(Poll::decode));
      count += records.size();
      parts.add(new Part(partition, to -> to.records(partition, records, nextOffset)));
    }

    /** Kafka does so when first asked, which would take a fifth of the caller's time. */
    private static void decode(Header header) {
      header.key();
      header.value();
    }

    @Override
    public void trimmed(TopicPartition partition, long startOffset) {
      parts.add(new Part(partition, to -> to.trimmed(partition, startOffset)));
    }
  }
}
