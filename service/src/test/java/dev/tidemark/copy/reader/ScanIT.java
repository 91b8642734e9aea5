package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.SlowScans;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;

class ScanIT {
  private static final int ROWS = 150_000;
  private static final Table HEAP = new Table("heap", RowShape.ORDER, Layout.HEAP, ROWS, 0);

  /** Over a third of the blocks that this table's scan stages. */
  private static final int BLOCKS = 1_600;

  @Test
  void aScanGoesOnWhenTheNodeThatPlansItDies() {
    try (Rig rig =
            Rig.on(Kind.POSTGRES)
                .tables(HEAP)
                .set("copy.chunk_mb", 0.1)
                .set("source.max_connections", 9)
                .set("source.max_slowdown_percent", 0)
                .set("shards", 3)
                .nodes(3)
                .build();
        var consumer =
            new KafkaConsumer<>(
                Map.<String, Object>of(
                    "bootstrap.servers", rig.bootstrap(), "allow.auto.create.topics", false),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer())) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.hidePages();
      // Three readers, and so 3 MiB/s in all.
      var _ = new SlowScans(rig, 1);
      rig.startNodes();
      rig.watch().await("the scan is well under way", () -> stagedBlocks(consumer) > BLOCKS);
      assertThat(rig.watch().copiedRows(HEAP)).as("the scan has not ended").isZero();
      rig.watch().mergerOf(HEAP).kill();
      rig.assertExact();

      // The checker has read the table once too, and a connection reports its reads as it ends.
      rig.killNodes();
      String count = "SELECT seq_tup_read FROM pg_stat_user_tables WHERE relname = 'heap'";
      rig.watch()
          .await("all reads are counted", () -> Long.parseLong(server.query(count)) >= 2 * ROWS);
      assertThat(Long.parseLong(server.query(count)) - ROWS).isLessThan(ROWS * 5 / 4);
    }
  }

  private static long stagedBlocks(KafkaConsumer<?, ?> consumer) {
    String topic = Rig.NAME + "._runs";
    List<TopicPartition> partitions =
        IntStream.range(0, consumer.partitionsFor(topic).size())
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    return consumer.endOffsets(partitions).values().stream().mapToLong(Long::longValue).sum();
  }
}
