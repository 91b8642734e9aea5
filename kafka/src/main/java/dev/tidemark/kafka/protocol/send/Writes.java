package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.batch.BatchSplitter;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Stores the pending batches of a turn. They go in rounds of one batch for each partition, so a
 * retry cannot reorder anything. A partition with a backlog gets an {@link Overlap} instead, which
 * outlasts the turn, so that it holds up no other partition and is never left with nothing in
 * flight.
 */
final class Writes implements AutoCloseable {
  /** Where a batch went: its first offset, the one after its last, and a hash of the topic's id. */
  record Stored(long offset, long end, int topicId) {}

  /** Less takes hardly longer than the round that the other partitions need anyway. */
  private static final long BACKLOG_BYTES = 1 << 20;

  /** Each takes two threads and their connections. */
  private static final int MOST_OVERLAPS = 4;

  private final BrokerClient brokerClient;
  private final Function<BrokerClient, Appends> appends;
  private final BiFunction<TopicPartition, EncodedBatch, MemoryRecords> seal;
  private final BrokerClientPool spareClients;
  private final Map<TopicPartition, Overlap> overlaps = new HashMap<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("overlap").daemon().factory());

  /** Takes over the client. {@code seal} numbers each batch. */
  Writes(
      BrokerClient brokerClient,
      BrokerClientPool spareClients,
      Function<BrokerClient, Appends> appends,
      BiFunction<TopicPartition, EncodedBatch, MemoryRecords> seal) {
    this.brokerClient = brokerClient;
    this.spareClients = spareClients;
    this.appends = appends;
    this.seal = seal;
  }

  /**
   * Empties the queues, and waits for the rounds but not for the backlogs. The result has each
   * partition's last batch.
   */
  CompletableFuture<Map<TopicPartition, Stored>> store(
      Map<TopicPartition, Deque<PendingBatch>> queues, LongConsumer release) {
    queues.values().forEach(queue -> queue.forEach(PendingBatch::encodeAhead));
    overlaps.values().removeIf(Overlap::isIdle);
    Map<TopicPartition, Stored> lasts = new ConcurrentHashMap<>();
    CompletableFuture<Map<TopicPartition, Stored>> all = CompletableFuture.completedFuture(lasts);
    for (TopicPartition partition : List.copyOf(queues.keySet())) {
      Overlap overlap = overlapFor(partition, requireNonNull(queues.get(partition)));
      if (overlap != null) {
        for (PendingBatch batch : requireNonNull(queues.remove(partition))) {
          all =
              all.thenCombine(
                  overlap.add(batch, release),
                  (_, stored) -> {
                    lasts.put(partition, stored);
                    return lasts;
                  });
        }
      }
    }
    while (!queues.isEmpty()) {
      lasts.putAll(round(queues, release));
    }
    return all;
  }

  /** Throws what the write has thrown. An interrupt ends the wait. */
  static <T> T await(CompletableFuture<T> write) {
    try {
      return write.get();
    } catch (ExecutionException | InterruptedException e) {
      throw PipelineException.of("write to Kafka", e);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    brokerClient.close();
  }

  private @Nullable Overlap overlapFor(TopicPartition partition, Deque<PendingBatch> queue) {
    boolean backlog = queue.size() > 1 || queue.getFirst().bytes() >= BACKLOG_BYTES;
    if (!backlog || overlaps.size() >= MOST_OVERLAPS) {
      return overlaps.get(partition);
    }
    return overlaps.computeIfAbsent(
        partition,
        _ ->
            new Overlap(
                batch -> seal.apply(partition, batch),
                records ->
                    spareClients.use(on ->
                        requireNonNull(append(on, Map.of(partition, records)).get(partition))),
                threads));
  }

  private Map<TopicPartition, Stored> round(
      Map<TopicPartition, Deque<PendingBatch>> queues, LongConsumer release) {
    List<PendingBatch> heads = queues.values().stream().map(Deque::remove).toList();
    queues.values().removeIf(Deque::isEmpty);
    Map<TopicPartition, MemoryRecords> records = new LinkedHashMap<>();
    heads.forEach(
        head -> records.put(head.partition(), seal.apply(head.partition(), head.batch())));
    Map<TopicPartition, Stored> stored = append(brokerClient, records);
    heads.forEach(head -> head.stored(requireNonNull(stored.get(head.partition())).offset()));
    release.accept(heads.stream().mapToLong(PendingBatch::bytes).sum());
    return stored;
  }

  private Map<TopicPartition, Stored> append(
      BrokerClient on, Map<TopicPartition, MemoryRecords> batches) {
    Map<TopicPartition, Stored> stored = new HashMap<>();
    appends
        .apply(on)
        .append(batches)
        .forEach((partition, offset) -> {
          long end = offset + BatchSplitter.records(requireNonNull(batches.get(partition)));
          stored.put(partition, new Stored(offset, end, on.topicId(partition.topic())));
        });
    return stored;
  }
}
