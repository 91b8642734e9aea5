package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.record.internal.FileRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogGoesBackIT {
  @Test
  void aCatalogThatHasLostItsEndPlacesNoTableUntilItIsRebuilt(@TempDir Path directory) {
    Path partition = directory.resolve("broker/data/p._catalog-0");
    Path copy = directory.resolve("copy");
    try (Broker broker = Brokers.start(directory.resolve("broker"));
        Pipeline running = Observe.create(broker.bootstrap(), "p", Map.of())) {
      running.catalog().bind(Fixtures.binding("a", "x", 1));
      broker.close();
      Programs.copy(partition, copy);
      broker.restart();
      running.catalog().add(route(0));
      running.catalog().bind(Fixtures.binding("a", "x", 2));
      assertThat(running.isCatalogLost()).isFalse();
      broker.close();
      Programs.delete(partition);
      Programs.copy(copy, partition);
      broker.restart();

      try (Pipeline fresh = Observe.create(broker.bootstrap(), "p", Map.of())) {
        for (Pipeline one : List.of(running, fresh)) {
          assertThat(one.catalogLoss()).isPresent();
          assertThatThrownBy(() -> one.catalog().add(route(1))).hasMessageContaining("new-epoch");
        }
        fresh.rebuildCatalog(Fixtures.binding("a", "x", 1));
      }

      assertThat(running.catalogLoss()).isEmpty();
      assertThat(running.catalog().binding().orElseThrow().epoch()).isGreaterThan(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCatalogThatHasLostItsEndAndItsReceiptsPlacesNoTableUntilItIsRebuilt(
      boolean restarted, @TempDir Path directory) {
    Path data = directory.resolve("broker/data");
    List<String> both = List.of("p._catalog-0", "p._receipts-0");
    try (Broker broker = Brokers.start(directory.resolve("broker"));
        Pipeline running = Observe.create(broker.bootstrap(), "p", Map.of())) {
      running.catalog().bind(Fixtures.binding("a", "x", 1));
      broker.close();
      both.forEach(one -> Programs.copy(data.resolve(one), directory.resolve(one)));
      broker.restart();
      Placement table = running.catalog().add(route(0)).getFirst().placement();
      try (ShardLog log = running.openShard(0, "node")) {
        Observe.commit(running, log, 10, Samples.live(Samples.capture(table, Format.JSON), 1));
      }
      broker.close();
      for (String one : both) {
        Programs.delete(data.resolve(one));
        Programs.copy(directory.resolve(one), data.resolve(one));
      }
      broker.restart();

      try (Pipeline fresh = Observe.create(broker.bootstrap(), "p", Map.of())) {
        Catalog catalog = (restarted ? fresh : running).catalog();
        assertThatThrownBy(() -> catalog.add(route(1))).hasMessageContaining("new-epoch");
        fresh.rebuildCatalog(Fixtures.binding("a", "x", 1));
        assertThat(catalog.add(route(1))).isEqualTo(route(0));
      }
    }
  }

  @Test
  void theSearchPassesOverADamagedBatchAndMissesNothingAroundIt(@TempDir Path directory)
      throws IOException {
    try (Broker broker = Brokers.start(directory);
        Pipeline pipeline = Observe.create(broker.bootstrap(), "p", Map.of())) {
      Placement table = pipeline.catalog().add(route(0)).getFirst().placement();
      try (ShardLog log = pipeline.openShard(0, "node")) {
        for (int version = 1; version <= 3; version++) {
          log.output().schema(new Lane(Samples.capture(table, Format.JSON), 0), version, version);
          Observe.commit(pipeline, log, version);
        }
      }
      Path segment = directory.resolve("data/p.schemas-0/00000000000000000000.log");
      Observe.await(() -> Observe.committed(pipeline, "p.schemas", 0).size() == 3);
      try (FileRecords stored = FileRecords.open(segment.toFile(), false);
          RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
        var second =
            StreamSupport.stream(stored.batches().spliterator(), false)
                .filter(batch -> !batch.isControlBatch())
                .toList()
                .get(1);
        long lastByte = second.position() + second.sizeInBytes() - 1L;
        file.seek(lastByte);
        int intact = file.read();
        file.seek(lastByte);
        file.write(intact ^ 1);
      }

      var another = List.of(new Catalog.Route(8, Samples.placement("p", "u", 0)));
      try (Pipeline fresh = Observe.create(broker.bootstrap(), "p", Map.of())) {
        assertThat(fresh.catalog().add(another)).isEqualTo(another);
      }
      KafkaOptions options = new KafkaOptions("p", broker.bootstrap(), Map.of(), 2, false);
      try (Clients clients = new Clients(options)) {
        List<Slice> read = new ArrayList<>();
        new Topics(options, clients).readIntact(Topic.SCHEMAS, one -> read.add(one.value()));
        assertThat(read).hasSize(2);
      }
    }
  }

  private static List<Catalog.Route> route(int shard) {
    Placement table = Samples.placement("p", "t", shard);
    return List.of(new Catalog.Route(7, table));
  }
}
