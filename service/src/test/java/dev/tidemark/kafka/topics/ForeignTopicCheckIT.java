package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignTopicCheckIT {
  @Test
  void waitsForABrokerToHearOfANewTopic(@TempDir Path directory) throws Exception {
    try (Broker broker = Brokers.start(directory, Ports.freeAddress(), Map.of());
        Clients clients =
            new Clients(new KafkaOptions("p", broker.bootstrap(), Map.of(), 1, false))) {
      clients.admin().createTopics(List.of(new NewTopic("warm", 1, (short) 1))).all().get();
      var partition = new TopicPartitionInfo(0, null, List.of(), List.of());
      var described = List.of(new TopicDescription("p.new", false, List.of(partition)));

      var written =
          CompletableFuture.supplyAsync(() -> new ForeignTopicCheck(clients).written(described));
      Programs.sleep(Duration.ofMillis(300));
      clients.admin().createTopics(List.of(new NewTopic("p.new", 1, (short) 1))).all().get();

      assertThat(written.get()).isEmpty();
    }
  }
}
