package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.protocol.connection.Outcome;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
 * retry cannot reorder anything. A partition with a backlog gets an {@link Overlap} instead, so
 * that it is never left with nothing in flight. Nothing is stored behind a record that was refused.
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

  /** Empties the queues, and returns what each partition has made of its batches. */
  Map<TopicPartition, Outcome> store(
      Map<TopicPartition, Deque<PendingBatch>> queues, LongConsumer release) {
    queues.values().forEach(queue -> queue.forEach(PendingBatch::encodeAhead));
    Map<TopicPartition, List<CompletableFuture<Outcome>>> overlapping = new HashMap<>();
    for (TopicPartition partition : List.copyOf(queues.keySet())) {
      Deque<PendingBatch> queue = requireNonNull(queues.get(partition));
      if (overlapping.size() < MOST_OVERLAPS
          && (queue.size() > 1 || queue.getFirst().bytes() >= BACKLOG_BYTES)) {
        Overlap overlap = overlap(partition);
        overlapping.put(
            partition, queue.stream().map(batch -> overlap.add(batch, release)).toList());
        queue.clear();
        queues.remove(partition);
      }
    }
    Map<TopicPartition, Outcome> outcomes = new HashMap<>();
    while (!queues.isEmpty()) {
      round(queues, release)
          .forEach((at, outcome) -> {
            outcomes.merge(at, outcome, Outcome::and);
            Deque<PendingBatch> behind = outcome.refusal() == null ? null : queues.remove(at);
            if (behind != null) {
              outcomes.merge(at, leaveOut(behind, null, release), Outcome::and);
            }
          });
    }
    overlapping.forEach((at, writes) ->
        writes.stream()
            .map(write -> Futures.await("write to Kafka", write))
            .forEach(outcome -> outcomes.merge(at, outcome, Outcome::and)));
    return outcomes;
  }

  /** Encodes the batches and hands them back, without numbers. */
  static Outcome leaveOut(
      Deque<PendingBatch> queue, @Nullable RefusedWriteException why, LongConsumer release) {
    List<MemoryRecords> rest = new ArrayList<>();
    for (PendingBatch batch : queue) {
      rest.add(batch.batch().seal());
      batch.stored(-1);
      release.accept(batch.bytes());
    }
    return Outcome.leftOut(rest, why);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    brokerClient.close();
  }

  private Overlap overlap(TopicPartition partition) {
    return new Overlap(
        batch -> seal.apply(partition, batch),
        records ->
            spareClients.use(on ->
                requireNonNull(appends.apply(on).offer(Map.of(partition, records)).get(partition))),
        threads);
  }

  private Map<TopicPartition, Outcome> round(
      Map<TopicPartition, Deque<PendingBatch>> queues, LongConsumer release) {
    List<PendingBatch> heads = queues.values().stream().map(Deque::remove).toList();
    queues.values().removeIf(Deque::isEmpty);
    Map<TopicPartition, MemoryRecords> records = new LinkedHashMap<>();
    heads.forEach(
        head -> records.put(head.partition(), seal.apply(head.partition(), head.batch())));
    Map<TopicPartition, Outcome> outcomes = appends.apply(brokerClient).offer(records);
    heads.forEach(head -> head.stored(requireNonNull(outcomes.get(head.partition())).offset()));
    release.accept(heads.stream().mapToLong(PendingBatch::bytes).sum());
    return outcomes;
  }
}
