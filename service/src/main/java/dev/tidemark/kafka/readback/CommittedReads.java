package dev.tidemark.kafka.readback;

import dev.tidemark.bytes.LargeBuffers;
import dev.tidemark.kafka.PipelineException;
import dev.tidemark.kafka.connection.Clients;
import dev.tidemark.kafka.connection.Receipts;
import dev.tidemark.kafka.topics.Topics;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads the committed records of a partition once through. Safe to share between threads. */
public final class CommittedReads implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int FETCH_BYTES = 2 << 20;
  private static final int MAX_IDLE = 2;

  private final Clients clients;
  private final Topics topics;
  private final Deque<KafkaConsumer<byte[], byte[]>> idle = new ConcurrentLinkedDeque<>();
  private final AtomicInteger brokersLost = new AtomicInteger();

  public CommittedReads(Clients clients, Topics topics) {
    this.clients = clients;
    this.topics = topics;
  }

  /**
   * Visits records from this offset, or the oldest that is kept, until the visitor returns false or
   * all that was written before the call is settled. A commit reaches its partitions one by one, so
   * the last stable offset would be too early an end: progress may already tell of records above
   * it.
   */
  public void committed(
      TopicPartition partition,
      long fromOffset,
      Predicate<ConsumerRecord<byte[], byte[]>> visitor) {
    Topics.Extent extent = topics.extent(partition);
    long start = fromOffset > extent.end() ? extent.start() : Math.max(fromOffset, extent.start());
    if (start >= extent.end()) {
      return;
    }
    int lost = clients.brokersLost();
    if (brokersLost.getAndSet(lost) != lost) {
      closeIdle();
    }
    KafkaConsumer<byte[], byte[]> spare = idle.poll();
    KafkaConsumer<byte[], byte[]> consumer =
        spare != null ? spare : clients.consumer("scan", FETCH_BYTES, Duration.ofMillis(10));
    boolean reusable = false;
    try {
      consumer.assign(List.of(partition));
      consumer.seek(partition, start);
      visit(consumer, partition, extent.end(), visitor);
      consumer.unsubscribe();
      reusable = idle.size() < MAX_IDLE;
    } catch (KafkaException e) {
      throw PipelineException.of("read " + partition, e);
    } finally {
      if (reusable) {
        idle.push(consumer);
      } else {
        Clients.close(consumer);
      }
    }
  }

  private static void visit(
      KafkaConsumer<byte[], byte[]> consumer,
      TopicPartition partition,
      long end,
      Predicate<ConsumerRecord<byte[], byte[]>> visitor) {
    long position = -1;
    long movedNanos = System.nanoTime();
    while (position < end) {
      if (!visitNext(consumer, partition, visitor)) {
        return;
      }
      long reached = consumer.position(partition);
      if (reached > position) {
        position = reached;
        movedNanos = System.nanoTime();
      } else if (System.nanoTime() - movedNanos > PATIENCE.toNanos()) {
        throw new PipelineException(
            "cannot read " + partition + ": Kafka does not answer, or a transaction stays open");
      }
    }
  }

  private static boolean visitNext(
      KafkaConsumer<byte[], byte[]> consumer,
      TopicPartition partition,
      Predicate<ConsumerRecord<byte[], byte[]>> visitor) {
    var records = Receipts.poll(consumer, partition, POLL);
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (!visitor.test(record)) {
        return false;
      }
    }
    if (!records.isEmpty()) {
      LargeBuffers.endTurn();
    }
    return true;
  }

  @Override
  public void close() {
    closeIdle();
  }

  private void closeIdle() {
    for (var consumer = idle.poll(); consumer != null; consumer = idle.poll()) {
      Clients.close(consumer);
    }
  }
}
