package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Addresses;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.local.Broker;
import dev.tidemark.local.BrokerSettings;
import dev.tidemark.local.Ports;
import dev.tidemark.testing.Programs;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Freezes a partition's leader just before a commit's marker is sent to it. */
@Tag("long")
class SilentBrokerIT {
  private static final String ID = "p._shard-0";
  private static final int TIMEOUT_MILLIS = 900_000;
  private static final TopicPartition PARTITION = new TopicPartition("p.t", 0);

  /** With no replica to wait for, the commit is decided while the leader still counts as alive. */
  private static final Map<String, String> LONE_COORDINATOR =
      Map.of(
          "transaction.state.log.num.partitions", "1",
          "transaction.state.log.replication.factor", "1",
          "transaction.state.log.min.isr", "1");

  @Test
  void theOwnerGoesOnUnderItsSpareIdWhichASuccessorFencesToo(@TempDir Path directory)
      throws Exception {
    List<InetSocketAddress> addresses = freeAddresses();
    List<InetSocketAddress> controllers = freeAddresses();
    List<Broker> brokers =
        IntStream.range(0, 3)
            .mapToObj(index ->
                new Broker(
                    new BrokerSettings(
                        directory.resolve("broker-" + index),
                        addresses,
                        controllers,
                        index,
                        LONE_COORDINATOR)))
            .toList();
    KafkaOptions options =
        new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), 1, false);
    try (Pipeline pipeline = Pipeline.open(options);
        Clients clients = new Clients(options);
        BrokerClient brokerClient = clients.brokerClient("test")) {
      brokers.forEach(Broker::launch);
      brokers.forEach(Broker::awaitReady);
      ProducerFencer.Past past = new ProducerFencer.Past(() -> Set.of(PARTITION), Assertions::fail);
      Transactions owner = new Transactions(brokerClient, ID, TIMEOUT_MILLIS, past);
      int coordinator =
          clients.admin().describeTransactions(List.of(ID)).description(ID).get().coordinatorId();
      int leader = (coordinator + 1) % 3;
      NewTopic topic =
          new NewTopic(
              PARTITION.topic(), Map.of(0, List.of(leader, coordinator, (leader + 1) % 3)));
      clients.admin().createTopics(List.of(topic)).all().get();

      var first = write(brokerClient, owner, "first");
      Programs.signal(brokers.get(leader).process().pid(), "STOP");
      owner.commit(first);
      var second = write(brokerClient, owner, "second");
      owner.commit(second);
      var abandoned = write(brokerClient, owner, "abandoned");
      assertThat(owner.id()).isEqualTo(ID + "-spare");

      brokers.get(leader).close();
      Transactions successor = new Transactions(brokerClient, ID, TIMEOUT_MILLIS, past);
      assertThatThrownBy(() -> owner.commit(abandoned)).hasMessageContaining("another node");
      var third = write(brokerClient, successor, "third");
      successor.commit(third);
      successor.settle();
      assertThat(Observe.committed(pipeline, PARTITION.topic(), 0))
          .map(record -> new String(record.value(), UTF_8))
          .containsExactly("first", "second", "third");
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  /** Returns where the record ends. */
  private static Map<TopicPartition, Long> write(
      BrokerClient brokerClient, Transactions owner, String value) {
    owner.join(List.of(PARTITION), () -> {});
    var batch = owner.number(PARTITION, EncodedBatch.of(Slice.utf8(value)));
    var offsets = new Appends(brokerClient, owner.id(), () -> {}).append(Map.of(PARTITION, batch));
    return Map.of(PARTITION, offsets.get(PARTITION) + 1);
  }

  private static List<InetSocketAddress> freeAddresses() {
    return Stream.generate(() -> Addresses.parse("a port", Ports.freeAddress())).limit(3).toList();
  }
}
