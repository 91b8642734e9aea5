package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static dev.tidemark.kafka.Observe.commit;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.shard.KafkaShardLog;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A successor must know how far its predecessor's aborted records came, if a staged chunk is lost.
 */
class AbortedRowsIT {
  private static Broker broker;

  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    broker = Brokers.start(directory);
  }

  @AfterAll
  static void stopKafka() {
    broker.close();
  }

  @ParameterizedTest
  @EnumSource
  void theirLastPositionIsFound(Format format) {
    String name = format.name().toLowerCase(Locale.ROOT);
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), name, Map.of());
        Admin admin = Admin.create(pipeline.clientProperties());
        ShardLog first = pipeline.openShard(0, "first")) {
      Placement table = Samples.placement(name, "t", 0);
      pipeline.catalog().add(List.of(new Catalog.Route(7, table)));
      ByHand.createTopics(pipeline, List.of(table));
      Lane lane = new Lane(Samples.capture(table, format), 0);
      List<Slice> rows = Samples.images(3);
      first.output().change(lane, insert(1, 10, image("1")), RecordFlags.LAST);
      commit(pipeline, first, 10);
      await(() -> Observe.committed(pipeline, table.topic(), 0).size() == 1);
      store(first, admin, lane, rows);

      try (ShardLog second = pipeline.openShard(0, "second")) {
        second.recover();
        assertThat(second.takeOver(List.of(table)).abortedPos()).isEqualTo(20);
      }
    }
  }

  /** Returns once the rows are in an open transaction. */
  private static void store(ShardLog log, Admin admin, Lane lane, List<Slice> rows) {
    long before = end(admin, lane);
    log.output()
        .rows(
            lane,
            new CopiedRows(2, 20, 0, Samples.segments(1, rows).getFirst(), false),
            RecordFlags.LAST);
    ((KafkaShardLog) log).flush();
    await(() -> end(admin, lane) > before);
  }

  private static long end(Admin admin, Lane lane) {
    var partition = new TopicPartition(lane.capture().placement().topic(), 0);
    var ends = admin.listOffsets(Map.of(partition, OffsetSpec.latest()));
    return Futures.await("look", ends.partitionResult(partition)).offset();
  }
}
