package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverlapIT {
  private static final int BATCHES = 60;
  private static final TopicPartition BUSY = new TopicPartition("overlap.early", 0);
  private static final TopicPartition QUIET = new TopicPartition("overlap.early", 1);

  private final List<Long> offsets = new CopyOnWriteArrayList<>();

  /** Every sixth request is held up on its way, so that the next batch overtakes it. */
  @Test
  void storesABacklogOnceAndInOrder(@TempDir Path directory) {
    try (Broker broker = Brokers.start(directory);
        Pipeline pipeline = Observe.create(broker.bootstrap(), "overlap", Map.of());
        Clients clients =
            new Clients(new KafkaOptions("overlap", broker.bootstrap(), Map.of(), 2, false))) {
      BrokerClient own = clients.brokerClient("test");
      Transactions transactions =
          new Transactions(own, "id", 60_000, new ProducerFencer.Past(Set::of, Assertions::fail));
      AtomicInteger requests = new AtomicInteger();
      try (Writes writes =
          new Writes(
              own,
              clients.brokerClients(),
              on -> {
                if (!on.equals(own) && requests.incrementAndGet() % 6 == 1) {
                  LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
                }
                return new Appends(on, transactions.id(), () -> {});
              },
              transactions::number)) {
        transactions.join(Set.of(BUSY, QUIET), () -> {});
        var queues = Map.of(BUSY, batches(BUSY, 0, BATCHES + 1), QUIET, batches(QUIET, 0, 1));

        assertThat(writes.store(new HashMap<>(queues), _ -> {}).get(BUSY).written().end())
            .isEqualTo(BATCHES + 1);
        transactions.commit(Map.of(BUSY, BATCHES + 1L, QUIET, 1L));
        transactions.settle();
        assertThat(numbers(pipeline, QUIET)).containsExactly(0);
      }
      assertThat(offsets)
          .isEqualTo(IntStream.rangeClosed(0, BATCHES).asLongStream().boxed().toList());
      assertThat(numbers(pipeline, BUSY))
          .isEqualTo(IntStream.rangeClosed(0, BATCHES).boxed().toList());
      assertThat(directory.resolve("broker.log")).content().contains("OutOfOrderSequence");
    }
  }

  private Deque<PendingBatch> batches(TopicPartition partition, int from, int to) {
    Deque<PendingBatch> batches = new ArrayDeque<>();
    for (int number = from; number < to; number++) {
      Slice value = Slice.utf8(String.valueOf(number));
      PendingBatch batch = new PendingBatch(partition, Compression.NONE, Runnable::run);
      batch.add(value.length(), false, builder -> builder.add(null, value));
      if (partition.equals(BUSY)) {
        batch.whenStored(offsets::add);
      }
      batches.add(batch);
    }
    return batches;
  }

  private static List<Integer> numbers(Pipeline pipeline, TopicPartition partition) {
    return Observe.committed(pipeline, partition.topic(), partition.partition()).stream()
        .map(record -> Integer.parseInt(new String(record.value(), UTF_8)))
        .toList();
  }
}
