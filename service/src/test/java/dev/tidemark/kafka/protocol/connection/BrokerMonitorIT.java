package dev.tidemark.kafka.protocol.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class BrokerMonitorIT {
  private static final List<TopicPartition> PARTITIONS =
      List.of(new TopicPartition("t", 0), new TopicPartition("t", 1));

  /**
   * The fetches stand for writes that wait at living leaders for a frozen coordinator's consent.
   */
  @Test
  void aLinkWhoseConnectionsAreAllTakenLearnsOfAFrozenBroker(@TempDir Path directory)
      throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    String bootstrap = brokers.getFirst().bootstrap();
    try (Clients clients = new Clients(new KafkaOptions("p", bootstrap, Map.of(), 1, false));
        BrokerClient brokerClient = clients.brokerClient("test")) {
      NewTopic topic = new NewTopic("t", Map.of(0, List.of(0), 1, List.of(1)));
      clients.admin().createTopics(List.of(topic)).all().get();
      Observe.await(() -> {
        brokerClient.refresh();
        return brokerClient.leaders(PARTITIONS).size() == 2;
      });
      Map<Node, AbstractRequest.Builder<?>> fetches = new HashMap<>();
      brokerClient
          .leaders(PARTITIONS)
          .forEach((partition, leader) -> fetches.put(leader, endless(partition)));

      Programs.signal(brokers.getLast().process().pid(), "STOP");
      // Kafka needs 7 s at least, and the fetches would time out 15 s after they begin.
      Programs.sleep(Duration.ofSeconds(5));
      long startNanos = System.nanoTime();
      assertThat(brokerClient.call(fetches)).isEmpty();

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(15));
    } finally {
      brokers.forEach(Broker::close);
    }
  }

  private static FetchRequest.Builder endless(TopicPartition partition) {
    var wanted = new FetchRequest.PartitionData(Uuid.ZERO_UUID, 0, -1, 1024, Optional.empty());
    return FetchRequest.Builder.forConsumer((short) 10, 60_000, 1, Map.of(partition, wanted));
  }
}
