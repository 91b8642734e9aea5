package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.journal.Catalog;
import dev.tidemark.local.Broker;
import dev.tidemark.output.Ending;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Samples;
import dev.tidemark.shard.ShardLog;
import dev.tidemark.table.Format;
import dev.tidemark.table.Placement;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Makes Kafka skip markers, by ending transactions while a partition has no leader. */
class LostMarkersIT {
  private static final int TIMEOUT_MILLIS = 900_000;

  @Test
  void lostCommitsAreCommittedAndLostAbortsAborted(@TempDir Path directory) throws Exception {
    List<Broker> brokers = Broker.startCluster(directory, 3);
    KafkaOptions options =
        new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), 5, false);
    try (Pipeline pipeline = Pipeline.open(options);
        Clients clients = new Clients(options);
        Link link = clients.link("test")) {
      pipeline.create();
      Placement placement = Samples.placement("p", "t", 0, 1, 2, 3, 4);
      pipeline.catalog().add(List.of(new Catalog.Route(1, placement)));
      Map<Integer, List<Integer>> onLastBroker = new HashMap<>();
      placement.shards().forEach(lane -> onLastBroker.put(lane, List.of(2)));
      NewTopic topic = new NewTopic(placement.topic(), onLastBroker);
      clients.admin().createTopics(List.of(topic)).all().get();
      List<TopicPartition> partitions =
          IntStream.range(0, 5).mapToObj(lane -> new TopicPartition(topic.name(), lane)).toList();
      List<Transactions> owners =
          partitions.stream().map(partition -> begin(link, partition)).toList();

      brokers.getLast().close();
      Observe.await(() -> {
        link.refresh();
        return link.leaders(partitions).isEmpty();
      });
      owners.get(0).commit();
      owners.get(1).commit();
      String abandoned = owners.get(2).id();
      new Transactions(link, abandoned, TIMEOUT_MILLIS, Set::of).settle();
      // These two commit after a successor has looked. The first successor dies after its fence.
      overtake(link, clients, owners.get(3), Set::of);
      overtake(
          link,
          clients,
          owners.get(4),
          () -> {
            brokers.getLast().restart();
            Observe.await(() -> isLed(link, partitions.get(4)));
            return Set.of(partitions.get(4));
          });
      for (TopicPartition partition : partitions.subList(0, 4)) {
        Observe.await(() -> isLed(link, partition));
        var producers =
            clients.admin().describeProducers(List.of(partition)).partitionResult(partition);
        assertThat(producers.get().activeProducers().getFirst().currentTransactionStartOffset())
            .as("the broker left it hanging")
            .hasValue(0);
      }

      assertThatThrownBy(owners.get(0)::settle).hasMessageContaining("made good");
      pipeline.openShard(1, "successor").close();
      pipeline.openShard(3, "successor").close();
      try (ShardLog log = pipeline.openShard(2, "successor")) {
        Lane lane = new Lane(Samples.capture(placement, Format.JSON), 2);
        log.output().change(lane, Samples.insert(1, 9, Samples.image("1")), Ending.LAST);
        log.commit(new byte[1], null, null);
        Observe.await(() -> !Observe.committed(pipeline, topic.name(), 2).isEmpty());
      }
      for (int lane : List.of(0, 1, 3, 4)) {
        assertThat(values(pipeline, partitions.get(lane)))
            .as("lane " + lane)
            .containsExactly("hung");
      }
      assertThat(values(pipeline, partitions.get(2)))
          .singleElement()
          .asString()
          .startsWith("{\"seq\":1,");
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  /** The owner commits between a successor's look, which finds nothing, and its fence. */
  private static void overtake(
      Link link, Clients clients, Transactions owner, Supplier<Set<TopicPartition>> afterFence) {
    AtomicBoolean looked = new AtomicBoolean();
    new Transactions(
            link,
            owner.id(),
            TIMEOUT_MILLIS,
            () -> {
              if (looked.getAndSet(true)) {
                return afterFence.get();
              }
              owner.commit();
              Observe.await(() -> {
                var found =
                    clients
                        .admin()
                        .describeTransactions(List.of(owner.id()))
                        .description(owner.id());
                return Futures.await("look up", found).state() == TransactionState.COMPLETE_COMMIT;
              });
              return Set.of();
            })
        .settle();
  }

  private static Transactions begin(Link link, TopicPartition partition) {
    String id = new TopicNames("p").transactionalId(partition.partition());
    Transactions owner = new Transactions(link, id, TIMEOUT_MILLIS, Set::of);
    owner.join(List.of(partition), () -> {});
    MemoryRecords batch = owner.number(partition, EncodedBatch.of(Slice.utf8("hung")));
    new Appends(link, id, () -> {}).append(Map.of(partition, batch));
    return owner;
  }

  private static boolean isLed(Link link, TopicPartition partition) {
    link.refresh();
    return !link.leaders(List.of(partition)).isEmpty();
  }

  private static List<String> values(Pipeline pipeline, TopicPartition partition) {
    return Observe.committed(pipeline, partition.topic(), partition.partition()).stream()
        .map(record -> new String(record.value(), UTF_8))
        .toList();
  }
}
