package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartWithoutABrokerIT {
  /** Kafka then takes longer to replace a silent leader than the node's requests wait. */
  private static final Map<String, String> SLOW_FAILOVER =
      Map.of("broker.session.timeout.ms", "600000");

  @Test
  void aNodeWaitsWhileOneOfThreeIsSilent(@TempDir Path directory) throws Exception {
    List<Broker> brokers = Brokers.startCluster(directory, 3, SLOW_FAILOVER);
    String bootstrap = brokers.getFirst().bootstrap();
    try (PostgresServer source = PostgresServer.start();
        Pipeline pipeline = Observe.create(bootstrap, "p", Map.of());
        Admin admin = Admin.create(pipeline.clientProperties())) {
      var topics =
          Futures.await("look", admin.describeTopics(List.of("p._catalog")).allTopicNames());
      int leader = topics.get("p._catalog").partitions().getFirst().leader().id();
      Path config =
          Files.writeString(
              directory.resolve("tidemark.toml"),
              """
              name = "p"
              source.url = "%s"
              node.spill_directory = "%s"
              kafka.bootstrap = "%s"
              kafka.properties."request.timeout.ms" = "2000"
              """
                  .formatted(source.url(), directory.resolve("spill"), bootstrap));
      Programs.signal(brokers.get(leader).process().pid(), "STOP");

      try (JavaProcess node =
          JavaProcess.tidemark(
              directory.resolve("node.log"),
              List.of("-Xmx256m"),
              "node",
              "--config=" + config,
              "--listen=127.0.0.1:0")) {
        Programs.await(
            "a step has failed",
            () -> !node.isAlive() || node.output().contains("waits for Kafka"));
        assertThat(node.isAlive()).as(node::output).isTrue();

        Programs.signal(brokers.get(leader).process().pid(), "CONT");
        node.awaitOutput("is running", Programs.PATIENCE);
      }
    } finally {
      brokers.forEach(Broker::close);
    }
  }
}
