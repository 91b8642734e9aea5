package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.batch.BatchSplitter;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.merge.delivery.Delivery.Written;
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
 * outwritten the turn, so that it holds up no other partition and is never left with nothing in
 * flight.
 */
final class Writes implements AutoCloseable {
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
   * Empties the queues, and waits for the rounds but not for the backlogs. The result says where
   * each partition's batches went.
   */
  CompletableFuture<Map<TopicPartition, Written>> store(
      Map<TopicPartition, Deque<PendingBatch>> queues, LongConsumer release) {
    queues.values().forEach(queue -> queue.forEach(PendingBatch::encodeAhead));
    overlaps.values().removeIf(Overlap::isIdle);
    Map<TopicPartition, Written> written = new ConcurrentHashMap<>();
    CompletableFuture<Map<TopicPartition, Written>> all =
        CompletableFuture.completedFuture(written);
    for (TopicPartition partition : List.copyOf(queues.keySet())) {
      Overlap overlap = overlapFor(partition, requireNonNull(queues.get(partition)));
      if (overlap != null) {
        for (PendingBatch batch : requireNonNull(queues.remove(partition))) {
          all =
              all.thenCombine(
                  overlap.add(batch, release),
                  (_, stored) -> {
                    written.merge(partition, stored, Written::and);
                    return written;
                  });
        }
      }
    }
    while (!queues.isEmpty()) {
      round(queues, release).forEach((at, stored) -> written.merge(at, stored, Written::and));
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

  private Map<TopicPartition, Written> round(
      Map<TopicPartition, Deque<PendingBatch>> queues, LongConsumer release) {
    List<PendingBatch> heads = queues.values().stream().map(Deque::remove).toList();
    queues.values().removeIf(Deque::isEmpty);
    Map<TopicPartition, MemoryRecords> records = new LinkedHashMap<>();
    heads.forEach(
        head -> records.put(head.partition(), seal.apply(head.partition(), head.batch())));
    Map<TopicPartition, Written> stored = append(brokerClient, records);
    heads.forEach(head -> head.stored(requireNonNull(stored.get(head.partition())).offset()));
    release.accept(heads.stream().mapToLong(PendingBatch::bytes).sum());
    return stored;
  }

  private Map<TopicPartition, Written> append(
      BrokerClient on, Map<TopicPartition, MemoryRecords> batches) {
    Map<TopicPartition, Written> stored = new HashMap<>();
    appends
        .apply(on)
        .append(batches)
        .forEach((partition, offset) -> {
          long end = offset + BatchSplitter.records(requireNonNull(batches.get(partition)));
          stored.put(partition, new Written(on.topicId(partition.topic()), offset, end));
        });
    return stored;
  }
}
