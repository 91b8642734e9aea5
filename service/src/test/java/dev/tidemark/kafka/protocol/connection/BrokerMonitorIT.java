package dev.tidemark.kafka.protocol.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker freezes, and no time limit of a client ends before the test's own. */
class BrokerMonitorIT {
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);
  private static final String HOUR_MILLIS = "3600000";

  private final List<Broker> brokers = new ArrayList<>();
  @AutoClose private Clients clients;

  @BeforeEach
  void startBrokers(@TempDir Path directory) {
    brokers.addAll(Brokers.startCluster(directory, 3, Map.of("request.timeout.ms", HOUR_MILLIS)));
    var properties = Map.of("request.timeout.ms", HOUR_MILLIS);
    clients =
        new Clients(new KafkaOptions("p", brokers.getFirst().bootstrap(), properties, 1, false));
  }

  @AfterEach
  void stopBrokers() {
    brokers.forEach(Broker::close);
  }

  @Test
  void everyKindOfClientGoesOnOnceKafkaHasGivenUpItsLeader() throws Exception {
    create(List.of(2, 0, 1));
    var record = new ProducerRecord<>(PARTITION.topic(), 0, new byte[1], new byte[1]);
    try (var consumer = clients.consumer("test", 1024, Duration.ofMillis(100));
        var producer = clients.producer(clients.settings().plain())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 0);
      producer.send(record).get();
      append();
      Observe.await(() -> !consumer.poll(Duration.ofMillis(50)).isEmpty());
      latestOffset().get();

      Programs.signal(brokers.getLast().process().pid(), "STOP");
      long frozenNanos = System.nanoTime();
      var produced = producer.send(record);
      var appended = CompletableFuture.runAsync(this::append);
      var listed = latestOffset();

      Observe.await(() -> {
        var _ = consumer.poll(Duration.ofMillis(50));
        return consumer.position(PARTITION) >= 4
            && produced.isDone()
            && appended.isDone()
            && listed.isDone();
      });
      assertThat(Duration.ofNanos(System.nanoTime() - frozenNanos))
          .isLessThan(Duration.ofSeconds(20));
      assertThat(appended).isCompleted();
      assertThat(produced.get().offset()).isGreaterThanOrEqualTo(2);
      assertThat(listed.get().offset()).isGreaterThanOrEqualTo(1);
    }
  }

  @Test
  @Tag("long")
  void aWriteWhoseLeaderWaitsForAFrozenCoordinatorIsGivenUp() throws Exception {
    clients
        .admin()
        .fenceProducers(List.of("id"), new FenceProducersOptions().timeoutMs(60_000))
        .all()
        .get();
    var state = clients.admin().describeTransactions(List.of("id")).description("id").get();
    create(List.of((state.coordinatorId() + 1) % 3));
    try (BrokerClient brokerClient = clients.brokerClient("test")) {
      Observe.await(() -> {
        brokerClient.refresh();
        return !brokerClient.leaders(List.of(PARTITION)).isEmpty();
      });
      Node leader = brokerClient.leaders(List.of(PARTITION)).get(PARTITION);
      var batch =
          EncodedBatch.of(Slice.utf8("row"))
              .seal(state.producerId(), (short) state.producerEpoch(), 0);

      Programs.signal(brokers.get(state.coordinatorId()).process().pid(), "STOP");
      var answer =
          CompletableFuture.supplyAsync(() ->
              brokerClient.call(
                  leader, Appends.request(Map.of(PARTITION, batch), "id", (short) -1)));

      Observe.await(answer::isDone);
      assertThat(answer.get()).isNull();
    }
  }

  private void create(List<Integer> replicas) throws Exception {
    NewTopic topic = new NewTopic(PARTITION.topic(), Map.of(0, replicas));
    clients.admin().createTopics(List.of(topic)).all().get();
  }

  private void append() {
    clients.brokerClients().append(PARTITION, EncodedBatch.of(Slice.utf8("row")), () -> {});
  }

  private KafkaFuture<ListOffsetsResultInfo> latestOffset() {
    return clients
        .admin()
        .listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
        .partitionResult(PARTITION);
  }
}
