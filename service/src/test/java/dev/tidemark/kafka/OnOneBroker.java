package dev.tidemark.kafka;

import static dev.tidemark.output.Samples.placement;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class's tests one broker, and each of them a pipeline of two shards. */
abstract class OnOneBroker {
  private static final AtomicInteger NAMES = new AtomicInteger();

  static Broker broker;

  final String name = "p" + NAMES.incrementAndGet();
  @AutoClose final Pipeline pipeline = Observe.create(broker.bootstrap(), name, Map.of());
  @AutoClose final Admin admin = Admin.create(pipeline.clientProperties());

  /** It makes topics by itself, as a stock one does. */
  @BeforeAll
  static void startBroker(@TempDir Path directory) {
    broker =
        Brokers.start(directory, Ports.freeAddress(), Map.of("auto.create.topics.enable", "true"));
  }

  @AfterAll
  static void stopBroker() {
    broker.close();
  }

  long endOffset(String topic) {
    TopicPartition partition = new TopicPartition(topic, 0);
    var result = admin.listOffsets(Map.of(partition, OffsetSpec.latest()));
    return Futures.await("list offsets", result.partitionResult(partition)).offset();
  }

  /** Places a table in shard 0, and creates its topic. */
  Lane lane(String table, Format format) {
    Placement placement = placement(name, table, 0);
    pipeline.catalog().add(List.of(new Catalog.Route(7, placement)));
    ByHand.createTopics(pipeline, List.of(placement));
    return new Lane(Samples.capture(placement, format), 0);
  }
}
