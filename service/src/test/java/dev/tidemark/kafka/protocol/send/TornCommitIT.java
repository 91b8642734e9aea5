package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.ByHand;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.shard.KafkaShardLog;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.delivery.Findings;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes commit markers in some of a transaction's partitions, and has a fence abort the rest. */
class TornCommitIT {
  private static final TopicNames NAMES = new TopicNames("p");
  private static final Placement TABLE = Samples.placement("p", "t", 0);
  private static final Lane LANE = new Lane(Samples.capture(TABLE, Format.JSON), 0);
  private static final List<TopicPartition> PARTITIONS =
      List.of(
          NAMES.partition(Topic.CHECKPOINTS, 0),
          NAMES.partition(Topic.PROGRESS, 0),
          NAMES.partition(Topic.SCHEMAS, 0),
          NAMES.partition(Topic.EARLY, 0),
          new TopicPartition(TABLE.topic(), 0));
  private static final int SUBSETS = 1 << PARTITIONS.size();

  private Pipeline pipeline;
  private BrokerClient brokerClient;

  @Test
  void everyTearIsFinishedAndSoIsATornRepair(@TempDir Path directory) {
    try (Broker broker =
        Brokers.startCluster(
                directory, 1, Map.of("authorizer.class.name", DoomedCommits.class.getName()))
            .getFirst()) {
      KafkaOptions options = new KafkaOptions("p", broker.bootstrap(), Map.of(), 1, false);
      try (Pipeline opened = Pipeline.open(options);
          Clients clients = new Clients(options);
          BrokerClient client = clients.brokerClient("test")) {
        pipeline = opened;
        brokerClient = client;
        pipeline.create();
        pipeline.catalog().add(List.of(new Catalog.Route(1, TABLE)));
        ByHand.createTopics(pipeline, List.of(TABLE));

        // Each bit of a position says whether one partition gets a commit marker.
        for (int pos = 1; pos < SUBSETS; pos++) {
          tear(pos, pos);
          if (Integer.bitCount(pos) == 1) {
            tearRepair(0);
            tearRepair(pos == 1 ? 0b10000 : 0b00001);
          }
          takeOverAt(pos);
        }
        tear(SUBSETS, 0);
        takeOverAt(SUBSETS - 1);
        assertEachOnce();
        aFirstWriteThatTheCheckpointsLackStopsEachOwner();
      }
    }
  }

  private void aFirstWriteThatTheCheckpointsLackStopsEachOwner() {
    Placement fresh = Samples.placement("p", "fresh", 0);
    pipeline.catalog().add(List.of(new Catalog.Route(2, fresh)));
    ByHand.createTopics(pipeline, List.of(fresh));
    try (var log = (KafkaShardLog) pipeline.openShard(0, "owner")) {
      Lane lane = new Lane(Samples.capture(fresh, Format.JSON), 0);
      log.output().change(lane, Samples.insert(1, 99, row(1)), RecordFlags.LAST);
      log.flush();
      long producerId =
          new TransactionCoordinator(brokerClient, NAMES.transactionalId(0)).state().producerId();
      TransactionMarkers markers = new TransactionMarkers(brokerClient);
      List<TopicPartition> partition = List.of(new TopicPartition(fresh.topic(), 0));
      Observe.await(() -> !markers.missing(partition, producerId).isEmpty());
      markers.missing(partition, producerId).forEach(open -> markers.write(open, true));
    }

    for (int owners = 0; owners < 2; owners++) {
      try (ShardLog log = pipeline.openShard(0, "successor")) {
        assertThat(log.recover()).isPresent();
        assertThat(log.takeOver(List.of(TABLE)).overtaken()).containsExactly(fresh.topic());
      }
    }
  }

  private void tear(int pos, int subset) {
    try (ShardLog log = pipeline.openShard(0, DoomedCommits.NODE)) {
      log.output().schema(LANE, pos, pos);
      log.output().change(LANE, Samples.insert(pos, pos, row(pos)), RecordFlags.LAST);
      log.output().early(LANE, Samples.insert(pos, pos, row(pos)));
      byte[] saved = String.valueOf(pos).getBytes(UTF_8);
      log.commit(
          saved,
          saved,
          Fixtures.report(0, 0, pos, 0, 0, true, List.of(Samples.live(LANE.capture(), pos))));
      assertThatThrownBy(() -> Observe.await(() -> !log.poll(0).isEmpty()))
          .isInstanceOf(PipelineException.class);
    }
    commitIn(subset);
  }

  private void tearRepair(int subset) {
    try (ShardLog log = pipeline.openShard(0, DoomedCommits.NODE)) {
      assertThatThrownBy(log::finishCommit).hasMessageContaining("commit for");
    }
    commitIn(subset);
  }

  private void commitIn(int subset) {
    var state = new TransactionCoordinator(brokerClient, NAMES.transactionalId(0)).state();
    TransactionMarkers markers = new TransactionMarkers(brokerClient);
    markers.missing(PARTITIONS, state.producerId()).stream()
        .filter(open -> (subset & (1 << PARTITIONS.indexOf(open.partition()))) != 0)
        .forEach(open -> markers.write(open, true));
  }

  private void takeOverAt(int pos) {
    try (ShardLog log = pipeline.openShard(0, "successor")) {
      Slice saved = Slice.utf8(String.valueOf(pos));
      assertThat(log.recover()).contains(new ShardLog.Saved(saved, saved));
      Findings findings = log.takeOver(List.of(TABLE));
      assertThat(findings.holes()).isEqualTo(Holes.NONE);
      assertThat(findings.overtaken()).isEmpty();
    }
  }

  private void assertEachOnce() {
    for (TopicPartition partition : PARTITIONS.subList(1, PARTITIONS.size())) {
      assertThat(Observe.committed(pipeline, partition.topic(), 0))
          .as(partition.topic())
          .extracting(TornCommitIT::pos)
          .isEqualTo(LongStream.range(1, SUBSETS).boxed().toList());
    }
    assertThat(Observe.committed(pipeline, TABLE.topic(), 0))
        .allMatch(record -> new String(record.value(), UTF_8).contains(text(pos(record))));
  }

  private static long pos(ConsumerRecord<byte[], byte[]> record) {
    return Long.parseLong(new String(record.headers().lastHeader("pos").value(), UTF_8));
  }

  private static Slice row(long pos) {
    return Samples.image(text(pos));
  }

  private static String text(long pos) {
    return "7000" + pos;
  }
}
