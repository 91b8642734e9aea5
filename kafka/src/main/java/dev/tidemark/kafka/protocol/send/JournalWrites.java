package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Stores batches that may be stored twice, one at a time for each partition, so that a retry cannot
 * reorder them. A leader gets the next batch of each of its partitions whenever it has answered. So
 * a slow leader delays no other's partitions, and one partition's backlog delays its neighbours by
 * one request at most. Its next batch is encoded while the last is on its way.
 */
public final class JournalWrites implements Sender.Worker {
  /** While a request is under way, new batches for the other leaders are taken this often. */
  private static final int WAIT_MILLIS = 5;

  private final BrokerClient brokerClient;
  private final Appends appends;
  private final long batchBytes;
  private final Map<TopicPartition, Deque<PendingBatch>> queues = new HashMap<>();
  private final Map<TopicPartition, PendingBatch> underWay = new HashMap<>();
  private LongConsumer release = _ -> {};

  /** Takes over the client. */
  public JournalWrites(BrokerClient brokerClient, Runnable recreateTopics, long batchBytes) {
    this.brokerClient = brokerClient;
    appends = new Appends(brokerClient, null, recreateTopics);
    this.batchBytes = batchBytes;
  }

  @Override
  public void work(Sender.Turn turn) {
    release = turn.release();
    for (Deque<PendingBatch> queue : turn.queues().values()) {
      queue.forEach(batch -> Sender.enqueue(queues, batch, batchBytes));
    }
    turn.queues().clear();
    resume();
  }

  @Override
  public boolean canResume() {
    return !queues.isEmpty() || !underWay.isEmpty();
  }

  @Override
  public void resume() {
    List<PendingBatch> heads =
        appends.freeAmong(queues.keySet()).stream()
            .map(partition -> requireNonNull(queues.get(partition)).remove())
            .toList();
    queues.values().removeIf(Deque::isEmpty);
    heads.forEach(PendingBatch::encodeAhead);
    queues.values().forEach(queue -> queue.forEach(this::encodeIfLarge));
    Map<TopicPartition, MemoryRecords> batches = new HashMap<>();
    for (PendingBatch head : heads) {
      underWay.put(head.partition(), head);
      batches.put(head.partition(), head.batch().seal());
    }
    appends
        .advance(batches, WAIT_MILLIS)
        .forEach((partition, offset) -> {
          PendingBatch stored = requireNonNull(underWay.remove(partition));
          stored.stored(offset);
          release.accept(stored.bytes());
        });
  }

  @Override
  public void close() {
    brokerClient.close();
  }

  /** A smaller one stays open to those that follow, as each batch takes a round. */
  private void encodeIfLarge(PendingBatch batch) {
    if (batch.bytes() >= batchBytes / 2) {
      batch.encodeAhead();
    }
  }
}
