package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Broker;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingRestartIT {
  @Test
  void noTopicIsRefusedWhileOneOfThreeBrokersShutsDown(@TempDir Path directory) throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3, Map.of());
    try (Pipeline pipeline = Observe.create(brokers.getFirst().bootstrap(), "p", Map.of());
        Admin admin = Admin.create(pipeline.clientProperties())) {
      Programs.signal(brokers.get(1).process().pid(), "TERM");
      int made = 0;
      do {
        Placement table = Samples.placement("p", "t" + made++, 0);
        ByHand.createTopics(pipeline, List.of(table));
        assertThat(ByHand.topicRefusal(pipeline, table)).isEmpty();
      } while (admin.describeCluster().nodes().get().size() == 3);
    } finally {
      brokers.forEach(Broker::close);
    }
  }
}
