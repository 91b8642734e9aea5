package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import java.time.Duration;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Stores the pending batches of a turn. A partition has one batch in flight, so a retry cannot
 * reorder anything, but for long runs of numbered ones: see {@link Overlap}.
 */
public final class Writes implements Sender.Worker {
  private static final long HEAD_START_NANOS = Duration.ofMillis(100).toNanos();

  private final BrokerClient brokerClient;
  private final Function<BrokerClient, Appends> appends;
  private final BiFunction<TopicPartition, EncodedBatch, MemoryRecords> seal;
  private final @Nullable Overlap overlap;

  /** For batches that may be stored twice. Takes over the link. */
  public Writes(BrokerClient brokerClient, Runnable recreateTopics) {
    this.brokerClient = brokerClient;
    appends = on -> new Appends(on, null, recreateTopics);
    seal = (_, batch) -> batch.seal();
    overlap = null;
  }

  Writes(
      BrokerClient brokerClient,
      BrokerClientPool spareLinks,
      Function<BrokerClient, Appends> appends,
      BiFunction<TopicPartition, EncodedBatch, MemoryRecords> number) {
    this.brokerClient = brokerClient;
    this.appends = appends;
    seal = number;
    overlap = new Overlap(spareLinks, appends);
  }

  @Override
  public void work(Sender.Turn turn) {
    store(turn.queues(), turn.release());
    turn.afterCommit().forEach(Runnable::run);
  }

  /** Empties the queues, and returns the offset after each partition's last record. */
  Map<TopicPartition, Long> store(
      Map<TopicPartition, Deque<PendingBatch>> queues, LongConsumer release) {
    Map<TopicPartition, Long> ends = new HashMap<>();
    while (!queues.isEmpty()) {
      long startNanos = System.nanoTime();
      sendHeads(queues, release, ends);
      if (overlap != null && queues.size() == 1) {
        TopicPartition partition = queues.keySet().iterator().next();
        Deque<PendingBatch> queue = requireNonNull(queues.remove(partition));
        // Each pending batch leaves the queue as it is sent, so that its memory is freed in step.
        var batches =
            Stream.generate(queue::remove)
                .limit(queue.size())
                .map(pendingBatch -> sealed(pendingBatch, release, ends));
        long headStartNanos = Math.min((System.nanoTime() - startNanos) / 3, HEAD_START_NANOS);
        overlap.send(partition, batches.iterator(), headStartNanos);
      }
    }
    return ends;
  }

  @Override
  public void close() {
    if (overlap != null) {
      overlap.close();
    }
    brokerClient.close();
  }

  private void sendHeads(
      Map<TopicPartition, Deque<PendingBatch>> queues,
      LongConsumer release,
      Map<TopicPartition, Long> ends) {
    List<PendingBatch> heads = queues.values().stream().map(Deque::remove).toList();
    queues.values().removeIf(Deque::isEmpty);
    Map<TopicPartition, Overlap.Batch> batches = new LinkedHashMap<>();
    Map<TopicPartition, MemoryRecords> records = new LinkedHashMap<>();
    heads.forEach(
        pendingBatch -> batches.put(pendingBatch.partition(), sealed(pendingBatch, release, ends)));
    batches.forEach((partition, batch) -> records.put(partition, batch.records()));
    appends
        .apply(brokerClient)
        .append(records)
        .forEach(
            (partition, offset) -> requireNonNull(batches.get(partition)).stored().accept(offset));
  }

  private Overlap.Batch sealed(
      PendingBatch pendingBatch, LongConsumer release, Map<TopicPartition, Long> ends) {
    EncodedBatch batch = pendingBatch.batch();
    int records = batch.records();
    return new Overlap.Batch(
        seal.apply(pendingBatch.partition(), batch),
        offset -> {
          pendingBatch.stored(offset);
          ends.put(pendingBatch.partition(), offset + records);
          release.accept(pendingBatch.bytes());
        });
  }
}
