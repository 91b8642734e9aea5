package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.TopicMetadata;
import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.CreateTopicPolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartWithoutControllerIT {
  private static final String FREEZE = "freeze";
  private static final String FORBID = "forbid";

  @Test
  void aNodeWhoseTopicsExistDoesNotWaitForIt(@TempDir Path directory) {
    startDuringAFreeze(directory, "none");
  }

  @Test
  void aNodeDoesNotWaitForTheControllerIfAPolicyForbidsOneOfItsTopicsSettings(
      @TempDir Path directory) {
    startDuringAFreeze(directory, "file.delete.delay.ms");
  }

  private static void startDuringAFreeze(Path directory, String forbidden) {
    File frozen = directory.resolve("frozen").toFile();
    var settings =
        Map.of(
            "create.topic.policy.class.name",
            Freezer.class.getName(),
            FREEZE,
            frozen.getPath(),
            FORBID,
            forbidden);
    List<Broker> brokers = Brokers.startCluster(directory, 3, settings);
    var options = new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), 1, false);
    Admin admin = Admin.create(Map.of("bootstrap.servers", options.bootstrap()));
    try (Pipeline first = Pipeline.open(options);
        Pipeline second = Pipeline.open(options);
        Clients clients = new Clients(options)) {
      first.create();
      List<String> topics = Stream.of(Topic.values()).map(new TopicNames("p")::of).toList();
      Observe.await(() ->
          clients.brokerClients().use(on -> TopicMetadata.present(on, topics)).containsAll(topics));
      admin.createTopics(List.of(new NewTopic(FREEZE, 1, (short) 1)));
      Observe.await(frozen::exists);

      assertThatCode(second::create).doesNotThrowAnyException();
    } finally {
      admin.close(Duration.ZERO);
      brokers.forEach(broker -> broker.process().kill());
    }
  }

  /**
   * A broker's plug-in that holds up the controller's only thread, and makes a folder to say so.
   */
  public static final class Freezer implements CreateTopicPolicy {
    private File frozen;
    private String forbidden;

    @Override
    public void configure(Map<String, ?> settings) {
      frozen = new File(settings.get(FREEZE).toString());
      forbidden = settings.get(FORBID).toString();
    }

    @Override
    public void validate(RequestMetadata request) {
      if (request.configs().containsKey(forbidden)) {
        throw new PolicyViolationException(forbidden + " may not be set");
      }
      if (request.topic().equals(FREEZE) && frozen.mkdir()) {
        new Semaphore(0).acquireUninterruptibly();
      }
    }

    @Override
    public void close() {}
  }
}
