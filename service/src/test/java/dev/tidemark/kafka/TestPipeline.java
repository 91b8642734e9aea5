package dev.tidemark.kafka;

import static dev.tidemark.output.Samples.placement;

import dev.tidemark.journal.Catalog;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Samples;
import dev.tidemark.table.Format;
import dev.tidemark.table.Placement;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;

/** One test's pipeline, of two shards, on a broker that other tests use too. */
final class TestPipeline implements AutoCloseable {
  private static final AtomicInteger NAMES = new AtomicInteger();

  private final Pipeline pipeline;
  private final Admin admin;

  TestPipeline(Broker broker) {
    pipeline = Observe.create(broker.bootstrap(), "p" + NAMES.incrementAndGet(), Map.of());
    admin = Admin.create(pipeline.clientProperties());
  }

  /** It makes topics by itself, as a stock one does. */
  static Broker startBroker(Path directory) {
    return Broker.start(
        directory, Ports.freeAddress(), Map.of("auto.create.topics.enable", "true"));
  }

  String name() {
    return pipeline.name();
  }

  Pipeline pipeline() {
    return pipeline;
  }

  Admin admin() {
    return admin;
  }

  /** Places a table in shard 0, and creates its topic. */
  Lane lane(String table, Format format) {
    Placement placement = placement(name(), table, 0);
    pipeline.catalog().add(List.of(new Catalog.Route(7, placement)));
    pipeline.createTopics(List.of(placement));
    return new Lane(Samples.capture(placement, format), 0);
  }

  @Override
  public void close() {
    admin.close();
    pipeline.close();
  }
}
