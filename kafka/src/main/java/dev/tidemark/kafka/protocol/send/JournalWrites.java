package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Stores batches that may be stored twice, in rounds of one for each partition, so that a retry
 * cannot reorder them. New batches join after every round. One partition's backlog therefore delays
 * the others by one round at most, and its next batch is encoded while the last is on its way.
 */
public final class JournalWrites implements Sender.Worker {
  private final BrokerClient brokerClient;
  private final Runnable recreateTopics;

  private final long batchBytes;
  private final Map<TopicPartition, Deque<PendingBatch>> queues = new HashMap<>();
  private LongConsumer release = _ -> {};

  /** Takes over the client. */
  public JournalWrites(BrokerClient brokerClient, Runnable recreateTopics, long batchBytes) {
    this.brokerClient = brokerClient;
    this.recreateTopics = recreateTopics;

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
    return !queues.isEmpty();
  }

  @Override
  public void resume() {
    List<PendingBatch> heads = queues.values().stream().map(Deque::remove).toList();
    queues.values().removeIf(Deque::isEmpty);
    heads.forEach(PendingBatch::encodeAhead);
    queues.values().forEach(queue -> queue.forEach(this::encodeIfLarge));
    Map<TopicPartition, EncodedBatch> batches = new HashMap<>();
    heads.forEach(head -> batches.put(head.partition(), head.batch()));
    Map<TopicPartition, Long> offsets =
        new Appends(brokerClient, null, recreateTopics).appendUnnumbered(batches);
    heads.forEach(head -> head.stored(requireNonNull(offsets.get(head.partition()))));
    release.accept(heads.stream().mapToLong(PendingBatch::bytes).sum());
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
