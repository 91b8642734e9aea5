package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.get;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.ByHand;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.shard.KafkaShardLog;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A commit and an abort lose their markers, and the user may not write any. */
class LostMarkerWithoutAlterIT {
  private static final Placement TABLE = Samples.placement("p", "t", 0, 1);

  @Test
  void theCoordinatorWritesThem(@TempDir Path directory) {
    try (GuardedKafka kafka = new GuardedKafka(directory, 3, Map.of());
        Pipeline pipeline = asNode(kafka)) {
      pipeline.create();
      pipeline.catalog().add(List.of(new Catalog.Route(1, TABLE)));
      ByHand.createTopics(pipeline, List.of(TABLE));
      try (ShardLog committing = begin(pipeline, 0);
          ShardLog aborting = begin(pipeline, 1)) {
        // Only now, as an owner would give it its replicas back before its first write.
        Observe.moveTo(kafka.admin, TABLE.topic(), 2, 2);
        leaveOpen(committing, 0);
        leaveOpen(aborting, 1);
        Programs.await("both have written", () -> isOpen(kafka, 0) && isOpen(kafka, 1));
        kafka.brokers.getLast().close();
        Programs.await(
            "the broker is given up", () -> get(kafka.admin.describeCluster().nodes()).size() == 2);
        committing.commit(new byte[1], new byte[1], ShardProgress.none(0));
        get(kafka.admin.fenceProducers(List.of("p._shard-1")).all());
        Programs.await(
            "the commit is complete",
            () ->
                get(kafka
                            .admin
                            .describeTransactions(List.of("p._shard-0"))
                            .description("p._shard-0"))
                        .state()
                    == TransactionState.COMPLETE_COMMIT);
      }
      kafka.brokers.getLast().restart();
      assertThat(List.of(0, 1)).allMatch(shard -> isOpen(kafka, shard));

      try (ShardLog first = pipeline.openShard(0, "successor");
          ShardLog _ = pipeline.openShard(1, "successor")) {
        assertThat(first.recover()).as("nothing is given up").isPresent();
      }

      assertThat(List.of(0, 1)).noneMatch(shard -> isOpen(kafka, shard));
      assertThat(Observe.committed(pipeline, TABLE.topic(), 0)).hasSize(2);
      assertThat(Observe.committed(pipeline, TABLE.topic(), 1)).hasSize(1);
    }
  }

  private static Pipeline asNode(GuardedKafka kafka) {
    var _ = kafka.config("p", "", GuardedKafka.NODE);
    Map<String, String> properties = new HashMap<>();
    kafka.client(GuardedKafka.NODE).forEach((key, value) -> properties.put(key, (String) value));
    return Pipeline.open(
        new KafkaOptions("p", kafka.brokers.getFirst().bootstrap(), properties, 2, false));
  }

  /** Commits one record. */
  private static ShardLog begin(Pipeline pipeline, int shard) {
    ShardLog log = pipeline.openShard(shard, "first");
    Lane lane = new Lane(Samples.capture(TABLE, Format.JSON), shard);
    log.output().change(lane, insert(1, 9, image("1")), RecordFlags.LAST);
    log.commit(new byte[1], new byte[1], null);
    Observe.await(() -> !Observe.committed(pipeline, TABLE.topic(), shard).isEmpty());
    return log;
  }

  private static void leaveOpen(ShardLog log, int shard) {
    Lane lane = new Lane(Samples.capture(TABLE, Format.JSON), shard);
    log.output().change(lane, insert(2, 10, image("2")), RecordFlags.LAST);
    ((KafkaShardLog) log).flush();
  }

  private static boolean isOpen(GuardedKafka kafka, int shard) {
    TopicPartition partition = new TopicPartition(TABLE.topic(), shard);
    return get(kafka.admin.describeProducers(List.of(partition)).partitionResult(partition))
        .activeProducers()
        .stream()
        .anyMatch(producer -> producer.currentTransactionStartOffset().isPresent());
  }
}
