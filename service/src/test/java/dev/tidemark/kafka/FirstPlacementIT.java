package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The relay places a new partition, and every table waits for that. */
class FirstPlacementIT {
  @Test
  @KnownIssue("a catalog that was never compared with the journal waits for all of it to be read")
  void placingAPartitionDoesNotWaitForAShardsBacklog(@TempDir Path directory) throws Exception {
    placeBehindABacklog(directory, _ -> {});
  }

  @Test
  void placingAPartitionWaitsForNoBacklogOnceAnotherProcessHasPlacedATable(@TempDir Path directory)
      throws Exception {
    placeBehindABacklog(directory, FirstPlacementIT::placeAnother);
  }

  @Test
  void placingAPartitionWaitsForNoBacklogAfterAnUpgrade(@TempDir Path directory) throws Exception {
    try (Broker broker = Brokers.start(directory.resolve("broker"))) {
      Path config =
          Files.writeString(
              directory.resolve("config.toml"),
              "name = '%s'\nshards = 2\nkafka.bootstrap = '%s'\nsource.url = 'postgresql://capture@%s/postgres'"
                  .formatted(SavedRelease.PIPELINE, broker.bootstrap(), Ports.freeAddress()));
      try (Pipeline pipeline = Pipeline.open(Config.load(config));
          Admin admin = Admin.create(pipeline.clientProperties())) {
        new SavedRelease("0.5.0").restore(pipeline, admin);
        CommandResult.of(List.of("upgrade", "--yes", "--config=" + config)).succeeded();
        pipeline.create();

        placeBehindABacklog(broker, pipeline);
      }
    }
  }

  @Test
  @KnownIssue("after an election, a new process reads the whole journal before it places a table")
  void placingAPartitionWaitsForNoBacklogOnceTheCatalogHasANewLeader(@TempDir Path directory)
      throws Exception {
    placeBehindABacklog(
        directory,
        broker -> {
          placeAnother(broker);
          broker.restart();
        });
  }

  private static void placeAnother(Broker broker) {
    try (Pipeline other = Observe.create(broker.bootstrap(), "p", Map.of())) {
      other.catalog().add(List.of(new Catalog.Route(6, Samples.placement("p", "first", 0))));
    }
  }

  private static void placeBehindABacklog(Path directory, Consumer<Broker> meanwhile)
      throws Exception {
    try (Broker broker = Brokers.start(directory);
        Pipeline pipeline = Observe.create(broker.bootstrap(), "p", Map.of())) {
      meanwhile.accept(broker);
      placeBehindABacklog(broker, pipeline);
    }
  }

  private static void placeBehindABacklog(Broker broker, Pipeline pipeline) throws Exception {
    Map<String, Object> address = Map.of("bootstrap.servers", broker.bootstrap());
    try (Admin admin = Admin.create(address);
        var producer =
            new KafkaProducer<>(address, new ByteArraySerializer(), new ByteArraySerializer())) {
      byte[] backlog = new byte[100_000];
      new Random(1).nextBytes(backlog);
      for (int record = 0; record < 200; record++) {
        producer.send(new ProducerRecord<>(pipeline.name() + "._journal", 0, null, backlog)).get();
      }
      // A link on which that backlog takes 100 s.
      var user = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "ANONYMOUS"));
      var rate = new ClientQuotaAlteration.Op("consumer_byte_rate", 200_000.0);
      admin.alterClientQuotas(List.of(new ClientQuotaAlteration(user, List.of(rate)))).all().get();
    }
    Thread.sleep(Duration.ofSeconds(2));
    var route = List.of(new Catalog.Route(7, Samples.placement(pipeline.name(), "t", 0)));

    assertThat(CompletableFuture.supplyAsync(() -> pipeline.catalog().add(route)))
        .succeedsWithin(Duration.ofSeconds(5));
  }
}
