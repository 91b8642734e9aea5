package dev.tidemark.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.NodeReport.Fitness;
import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.node.Node;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node exits at a control message of a later release, so a refused node must send none. */
@Timeout(60)
class RefusedNodeIT extends OnOpenBroker {
  @TempDir private Path folder;

  /** Version 1 is that of 0.6.0 and earlier, and 2 that of 0.7.0. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "2, false"})
  void aNodeBesideAnEarlierReleasesClusterSaysNothing(int version, boolean prepared)
      throws Exception {
    String name = "beside" + version + prepared;
    byte[] state = Envelope.sealJson(version, clusterState(prepared));
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), name, Map.of());
        var _ = new ControlTopics(pipeline, "old");
        var old = producer(pipeline)) {
      try (var clock = Executors.newSingleThreadScheduledExecutor()) {
        Runnable speak =
            () -> {
              var _ = old.send(new ProducerRecord<>(name + "._lead", state));
              old.flush();
            };
        speak.run();
        var _ = clock.scheduleWithFixedDelay(speak, 0, 5, MILLISECONDS);

        assertThatThrownBy(() -> runNode(name)).hasMessageContaining("earlier release");
      }

      assertThat(Observe.committed(pipeline, name + "._beats", 0)).isEmpty();
      assertThat(Observe.committed(pipeline, name + "._lead", 0))
          .allMatch(said -> Envelope.version(Slice.of(said.value())) == version);
    }
  }

  @Test
  void aNodeThatFindsAnEarlierReleasesCatalogMakesNoTopic() throws Exception {
    admin.createTopics(List.of(new NewTopic("stored._catalog", 1, (short) 1))).all().get();
    try (Pipeline pipeline = Pipeline.open(config("stored", 1));
        var old = producer(pipeline)) {
      old.send(new ProducerRecord<>("stored._catalog", Envelope.sealCompressedJson(5, Map.of())))
          .get();
    }

    assertThatThrownBy(() -> runNode("stored")).hasMessageContaining("run tidemark upgrade");

    assertThat(admin.listTopics().names().get())
        .filteredOn(topic -> topic.startsWith("stored."))
        .containsExactly("stored._catalog");
  }

  private void runNode(String name) throws Exception {
    try (var source = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Config config = config(name, source.getLocalPort());
      try (Pipeline pipeline = Pipeline.open(config);
          Node node = new Node(config, pipeline, Sources.open(config), null)) {
        node.run();
      }
    }
  }

  private Config config(String name, int sourcePort) throws Exception {
    return Config.load(
        Files.writeString(
            folder.resolve("config.toml"),
            "name = '%s'\nkafka.bootstrap = '%s'\nsource.url = 'postgresql://capture@127.0.0.1:%d/db'\n"
                .formatted(name, broker.bootstrap(), sourcePort)));
  }

  private static KafkaProducer<byte[], byte[]> producer(Pipeline pipeline) {
    var bytes = new ByteArraySerializer();
    return new KafkaProducer<>(pipeline.clientProperties(), bytes, bytes);
  }

  private static ClusterState clusterState(boolean prepared) {
    return new ClusterState(
        1,
        0,
        new Assignment("a", "a", List.of("a"), Map.of(), 0, Map.of()),
        List.of(),
        null,
        1,
        Fitness.FIT,
        Map.of(),
        List.of(),
        null,
        prepared,
        null,
        null,
        null);
  }
}
