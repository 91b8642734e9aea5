package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.local.Broker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverlapIT {
  private static final int RUNS = 10;
  private static final int RUN_BATCHES = 6;

  /** Each run starts with a large batch and a tiny one, which has every chance to overtake it. */
  @Test
  void storesBatchesOnceAndInOrderWhenOneOvertakes(@TempDir Path directory) {
    try (Broker broker = Broker.start(directory);
        Pipeline pipeline = Observe.create(broker.bootstrap(), "overlap", Map.of());
        Clients clients =
            new Clients(new KafkaOptions("overlap", broker.bootstrap(), Map.of(), 2, false));
        BrokerClient brokerClient = clients.brokerClient("test");
        Overlap overlap =
            new Overlap(clients.brokerClients(), on -> new Appends(on, "id", () -> {}))) {
      TopicPartition partition = new TopicPartition("overlap.early", 0);
      Transactions transactions =
          new Transactions(
              brokerClient, "id", 60_000, new ProducerFencer.Past(Set::of, Assertions::fail));
      transactions.join(List.of(partition), () -> {});
      new Appends(brokerClient, "id", () -> {})
          .append(Map.of(partition, transactions.number(partition, batch(0))));

      List<Long> offsets = new ArrayList<>();
      for (int run = 0; run < RUNS; run++) {
        List<Overlap.Batch> batches =
            IntStream.rangeClosed(run * RUN_BATCHES + 1, (run + 1) * RUN_BATCHES)
                .mapToObj(number ->
                    new Overlap.Batch(transactions.number(partition, batch(number)), offsets::add))
                .toList();
        overlap.send(partition, batches.iterator(), 0);
      }
      transactions.commit();
      transactions.settle();

      int count = RUNS * RUN_BATCHES;
      assertThat(offsets)
          .isEqualTo(IntStream.rangeClosed(1, count).asLongStream().boxed().toList());
      assertThat(Observe.committed(pipeline, partition.topic(), 0))
          .map(record -> Integer.parseInt(new String(record.value(), UTF_8).strip()))
          .isEqualTo(IntStream.rangeClosed(0, count).boxed().toList());
      assertThat(directory.resolve("broker.log")).content().contains("OutOfOrderSequence");
    }
  }

  private static EncodedBatch batch(int number) {
    return EncodedBatch.of(
        Slice.utf8(number + " ".repeat(number % RUN_BATCHES == 1 ? 4 << 20 : 0)));
  }
}
