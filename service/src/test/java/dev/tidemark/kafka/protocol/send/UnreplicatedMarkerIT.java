package dev.tidemark.kafka.protocol.send;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A marker that only the leader has is lost with it, and Kafka need not send it again. */
class UnreplicatedMarkerIT {
  private static final String ID = "p._shard-0";
  private static final TopicPartition PARTITION = new TopicPartition("p.t", 0);

  /** With no replica to wait for, the commit is decided while the follower counts as in sync. */
  private static final Map<String, String> LONE_COORDINATOR =
      Map.of(
          "transaction.state.log.num.partitions", "1",
          "transaction.state.log.replication.factor", "1",
          "transaction.state.log.min.isr", "1");

  @Test
  void neitherTheOwnerNorASuccessorTakesItForSettled(@TempDir Path directory) throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3, LONE_COORDINATOR);
    var options = new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), 1, false);
    try (Clients clients = new Clients(options);
        BrokerClient own = clients.brokerClient("owner");
        BrokerClient other = clients.brokerClient("successor")) {
      var past = new ProducerFencer.Past(Set::of, Assertions::fail);
      Transactions owner = new Transactions(own, ID, 900_000, past);
      int leader =
          clients.admin().describeTransactions(List.of(ID)).description(ID).get().coordinatorId();
      int follower = (leader + 1) % 3;
      NewTopic topic = new NewTopic(PARTITION.topic(), Map.of(0, List.of(leader, follower)));
      clients.admin().createTopics(List.of(topic)).all().get();
      owner.join(List.of(PARTITION), () -> {});
      var batch = owner.number(PARTITION, EncodedBatch.of(Slice.utf8("committed")));
      new Appends(own, ID, () -> {}).append(Map.of(PARTITION, batch));
      other.leaders(List.of(PARTITION));
      assertThat(isOpen(clients, leader)).isTrue();

      Programs.signal(brokers.get(follower).process().pid(), "STOP");
      owner.commit(Map.of(PARTITION, 1L));
      Observe.await(() -> !isOpen(clients, leader));
      var settled = CompletableFuture.runAsync(owner::settle, Thread::startVirtualThread);
      var found =
          CompletableFuture.supplyAsync(
              () -> new TransactionMarkers(other).missing(Set.of(PARTITION), owner.producerId()),
              Thread::startVirtualThread);
      Programs.sleep(Duration.ofSeconds(3));
      assertThat(List.of(settled, found)).noneMatch(CompletableFuture::isDone);

      Programs.signal(brokers.get(follower).process().pid(), "CONT");
      settled.get();
      assertThat(found.get()).isEmpty();
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  private static boolean isOpen(Clients clients, int leader) {
    var asked =
        clients
            .admin()
            .describeProducers(List.of(PARTITION), new DescribeProducersOptions().brokerId(leader));
    return Futures.await("look", asked.partitionResult(PARTITION)).activeProducers().stream()
        .anyMatch(producer -> producer.currentTransactionStartOffset().isPresent());
  }
}
