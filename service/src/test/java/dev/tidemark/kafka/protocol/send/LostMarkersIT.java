package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.ByHand;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Makes Kafka skip markers, by ending transactions while a partition has no leader. */
class LostMarkersIT {
  private static final int TIMEOUT_MILLIS = 900_000;
  private static final int LANES = 6;

  @Test
  void lostMarkersAreWrittenAndNeverGuessed(@TempDir Path directory) throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    KafkaOptions options =
        new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), LANES, false);
    try (Pipeline pipeline = Pipeline.open(options);
        Clients clients = new Clients(options);
        BrokerClient brokerClient = clients.brokerClient("test")) {
      pipeline.create();
      Placement placement = Samples.placement("p", "t", 0, 1, 2, 3, 4, 5);
      pipeline.catalog().add(List.of(new Catalog.Route(1, placement)));
      ByHand.createTopics(pipeline, List.of(placement));
      Observe.moveTo(clients.admin(), placement.topic(), LANES, 2);
      // Each shard has a checkpoint that a successor could wrongly give up.
      for (int shard : placement.shards()) {
        try (ShardLog log = pipeline.openShard(shard, "first")) {
          log.commit(new byte[1], new byte[1], ShardProgress.none(shard));
          Observe.await(() -> pipeline.progress().shard(shard).isPresent());
        }
      }
      List<TopicPartition> partitions =
          IntStream.range(0, LANES)
              .mapToObj(lane -> new TopicPartition(placement.topic(), lane))
              .toList();
      List<Transactions> owners =
          partitions.stream().map(partition -> begin(brokerClient, partition)).toList();

      brokers.getLast().close();
      Observe.await(() -> {
        brokerClient.refresh();
        return brokerClient.leaders(partitions).isEmpty();
      });
      List.of(0, 1, 3, 4, 5)
          .forEach(lane -> owners.get(lane).commit(Map.of(partitions.get(lane), 1L)));
      // Successors that had looked before: one aborts, one fences, and two fence at once.
      List.of(2, 3, 4, 4).forEach(lane -> fenceOnce(brokerClient, owners.get(lane).id()));
      brokers.getLast().restart();
      for (TopicPartition partition : partitions) {
        Observe.await(() -> isLed(brokerClient, partition));
        var producers =
            clients.admin().describeProducers(List.of(partition)).partitionResult(partition);
        assertThat(producers.get().activeProducers().getFirst().currentTransactionStartOffset())
            .as("the broker left it hanging")
            .hasValue(0);
      }

      assertThatThrownBy(owners.get(0)::settle).hasMessageContaining("lost part of a commit");
      // Two successors look after the loss, and then fence at once.
      ProducerFencer.Past past =
          new ProducerFencer.Past(() -> Set.of(partitions.get(5)), Assertions::fail);
      ProducerFencer second = new ProducerFencer(brokerClient, owners.get(5).id(), past);
      ProducerFencer.Look look = second.look();
      fenceOnce(brokerClient, owners.get(5).id());
      assertThat(second.request(look, TIMEOUT_MILLIS, brokerClient.retries("fence"))).isPresent();
      for (int lane : List.of(0, 1, 3, 5)) {
        try (ShardLog log = pipeline.openShard(lane, "successor")) {
          assertThat(log.recover()).as("nothing is given up").isPresent();
        }
        assertThat(values(pipeline, partitions.get(lane))).containsExactly("hung");
      }
      for (int lane : List.of(2, 4)) {
        try (ShardLog log = pipeline.openShard(lane, "successor")) {
          assertThat(log.recover().isEmpty())
              .as("only an unknown outcome is given up")
              .isEqualTo(lane == 4);
          if (lane == 4) {
            assertThat(log.lastReport()).isPresent();
          }
          Lane own = new Lane(Samples.capture(placement, Format.JSON), lane);
          log.output().change(own, Samples.insert(1, 9, Samples.image("1")), RecordFlags.LAST);
          log.commit(new byte[1], null, null);
          Observe.await(() -> !values(pipeline, partitions.get(lane)).isEmpty());
        }
        assertThat(values(pipeline, partitions.get(lane)))
            .singleElement()
            .asString()
            .startsWith("{\"seq\":1,");
      }
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  /** As a successor that dies after one request. */
  private static void fenceOnce(BrokerClient brokerClient, String id) {
    TransactionCoordinator coordinator = new TransactionCoordinator(brokerClient, id);
    int epoch = coordinator.state().producerEpoch();
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs(TIMEOUT_MILLIS);
    Observe.await(() -> {
      var _ =
          coordinator.ask(
              new InitProducerIdRequest.Builder(request), brokerClient.retries("fence"));
      return coordinator.state().producerEpoch() > epoch;
    });
    assertThat((int) coordinator.state().producerEpoch()).isEqualTo(epoch + 1);
  }

  private static Transactions begin(BrokerClient brokerClient, TopicPartition partition) {
    String id = new TopicNames("p").transactionalId(partition.partition());
    Transactions owner =
        new Transactions(
            brokerClient, id, TIMEOUT_MILLIS, new ProducerFencer.Past(Set::of, Assertions::fail));
    owner.join(List.of(partition), () -> {});
    MemoryRecords batch = owner.number(partition, EncodedBatch.of(Slice.utf8("hung")));
    new Appends(brokerClient, id, () -> {}).append(Map.of(partition, batch));
    return owner;
  }

  private static boolean isLed(BrokerClient brokerClient, TopicPartition partition) {
    brokerClient.refresh();
    return !brokerClient.leaders(List.of(partition)).isEmpty();
  }

  private static List<String> values(Pipeline pipeline, TopicPartition partition) {
    return Observe.committed(pipeline, partition.topic(), partition.partition()).stream()
        .map(record -> new String(record.value(), UTF_8))
        .toList();
  }
}
