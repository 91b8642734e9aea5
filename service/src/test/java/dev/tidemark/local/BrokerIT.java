package dev.tidemark.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokerIT {
  @TempDir Path directory;

  @Test
  void keepsItsTopicsThroughAKill() throws Exception {
    try (Broker broker = Brokers.start(directory);
        Admin admin = Admin.create(Map.of("bootstrap.servers", broker.bootstrap()))) {
      admin.createTopics(List.of(new NewTopic("kept", 1, (short) 1))).all().get();
      broker.restart();
      assertThat(admin.listTopics().names().get()).containsExactly("kept");

      assertThatThrownBy(() -> Brokers.start(directory.resolve("b"), broker.bootstrap(), Map.of()))
          .hasMessageContaining("Address already in use");
    }
  }

  @Test
  void formsAClusterOfThree() throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers.get(0).bootstrap()))) {
      admin.createTopics(List.of(new NewTopic("replicated", 1, (short) 3))).all().get();
      assertThat(admin.describeMetadataQuorum().quorumInfo().get().voters()).hasSize(3);
    } finally {
      brokers.forEach(Broker::close);
    }
  }
}
