package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Chunks on their way through four brokers. The merger is on another node than the reader. */
class StagingIT {
  /** A frozen broker stays in sync and keeps what it leads, so it is as slow as one can be. */
  private static final Map<String, String> PATIENT =
      Map.of("broker.session.timeout.ms", "600000", "replica.lag.time.max.ms", "600000");

  private static final List<Segment> ROWS = megabyte();
  private static List<Broker> brokers;
  private static int pipelines;

  private final String name = "p" + ++pipelines;
  private final String topic = name + "._chunks";
  private final Placement table = Samples.placement(name, "t", 1);
  @AutoClose private final Pipeline reader = open();
  @AutoClose private final Pipeline merger = open();
  @AutoClose private final Admin admin = Admin.create(reader.clientProperties());

  @BeforeAll
  static void startBrokers(@TempDir Path directory) {
    brokers = Brokers.startCluster(directory, 4, PATIENT);
  }

  @AfterAll
  static void stopBrokers() {
    brokers.forEach(Broker::close);
  }

  @Test
  void aLargeCopyGetsFurtherPartitionsThatAreReplicatedTrimmedAndMadeAgain() {
    assertThat(stage().copies()).as("a small pipeline's chunks").isEmpty();
    assertThat(reader.destroy(false)).doesNotContain(topic);

    Staged staged = stageUntil(one -> !one.copies().isEmpty());
    assertThat(replicasOf(staged)).hasSize(3);
    assertThat(fetch(staged)).contains(ROWS);
    assertThat(ByHand.check(reader)).isEmpty();
    assertThat(reader.destroy(false)).contains(topic);

    Staged.Copy place = staged.copies().getFirst();
    try (ShardLog log = merger.openShard(1, "a")) {
      log.trim(0, Map.of(place.partition(), place.offset() + 1));
      Observe.commit(merger, log, 1);
      await(() -> fetch(staged).isEmpty());
    }

    Staged deleted = stageUntil(one -> !one.copies().isEmpty());
    Futures.await("delete", admin.deleteTopics(List.of(topic)).all());
    await(() -> fetch(deleted).isEmpty());
    assertThat(fetch(stageUntil(one -> !one.copies().isEmpty()))).contains(ROWS);
  }

  @Test
  void eachShardOfAChunkGetsItsRowsInAPartitionOfItsOwn() {
    stageUntil(one -> !one.copies().isEmpty());
    Placement wide = Samples.placement(name, "wide", 1, 0, 1);
    List<List<Segment>> lanes = List.of(ROWS.subList(0, 1), ROWS.subList(1, 2), ROWS.subList(2, 3));
    for (int chunk = 0; chunk < 8; chunk++) {
      List<Staged> staged = reader.stagingWriter().stage(wide, lanes);
      for (int lane = 0; lane < lanes.size(); lane++) {
        int shard = wide.shards().get(lane);
        assertThat(staged.get(lane).copies()).allMatch(copy -> copy.partition() / 3 == shard);
        try (ShardLog log = merger.mirrorShard(shard)) {
          assertThat(log.staging().fetch(staged.get(lane))).contains(lanes.get(lane));
        }
      }
    }
  }

  @Test
  void aChunkWhoseLeaderDoesNotAnswerIsFetchedFromAFollower() {
    Staged staged = stageUntil(one -> !one.copies().isEmpty());
    int leader = replicasOf(staged).getFirst();
    try (ShardLog log = merger.mirrorShard(1)) {
      assertThat(log.staging().fetch(staged)).contains(ROWS);
      // A follower learns that a record is replicated with its next fetch.
      var place = new TopicPartition(topic, staged.copies().getFirst().partition());
      try (var producer = producer()) {
        send(producer, place, new byte[1]);
        send(producer, place, new byte[1]);
      }
      long pid = brokers.get(leader).process().pid();
      Programs.signal(pid, "STOP");
      try {
        assertThat(log.staging().fetch(staged)).contains(ROWS);
      } finally {
        Programs.signal(pid, "CONT");
      }
    }
  }

  @Test
  void eitherUnreplicatedCopyOfAnEarlierReleaseServesAndOnlyTheLossOfBothIsALoss() {
    Futures.await("create", admin.createTopics(List.of(new NewTopic(topic, 6, (short) 1))).all());
    byte[] record = StagingCodec.encode(ROWS, 1);
    long hash = StagingCodec.hash(Slice.of(record));
    try (var producer = producer()) {
      for (int lost = 0; lost < 2; lost++) {
        var copies = List.of(copy(producer, 3, record), copy(producer, 4, record));
        Staged staged = new Staged(-1, hash, copies);
        lose(copies.get(lost));
        assertThat(fetch(staged)).contains(ROWS);
        lose(copies.get(1 - lost));
        assertThat(fetch(staged)).isEmpty();
      }

      Staged.Copy others = copy(producer, 3, StagingCodec.encode(ROWS.subList(0, 1), 2));
      Staged waiting = new Staged(-1, hash, List.of(others, copy(producer, 4, record)));
      assertThat(fetch(waiting)).as("an offset that has gone to another chunk").contains(ROWS);

      assertThat(replicasOf(stageUntil(one -> !one.copies().isEmpty()))).hasSize(3);
      assertThat(fetch(waiting)).as("once its topic has been given replicas").contains(ROWS);

      Futures.await("delete", admin.deleteTopics(List.of(topic)).all());
      await(() -> fetch(waiting).isEmpty());
    }
  }

  @Test
  void chunksGoToTheShardsOwnPartitionWhileTheFurtherOnesRefuseThem() {
    stageUntil(one -> !one.copies().isEmpty());
    var limit = new AlterConfigOp(new ConfigEntry("max.message.bytes", "1000"), OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Futures.await("limit", admin.incrementalAlterConfigs(Map.of(resource, List.of(limit))).all());

    await(() -> Stream.generate(this::stage).limit(12).allMatch(one -> one.copies().isEmpty()));
    assertThat(fetch(stage())).contains(ROWS);
  }

  private Pipeline open() {
    String all = String.join(",", brokers.stream().map(Broker::bootstrap).toList());
    return Observe.create(all, name, Map.of());
  }

  private Staged stage() {
    return stage(ROWS);
  }

  private Staged stage(List<Segment> rows) {
    return reader.stagingWriter().stage(table, List.of(rows)).getFirst();
  }

  private Staged stageUntil(Predicate<Staged> wanted) {
    List<Staged> all = new ArrayList<>();
    await(() -> all.add(stage()) && wanted.test(all.getLast()));
    return all.getLast();
  }

  private Optional<List<Segment>> fetch(Staged staged) {
    try (ShardLog log = merger.mirrorShard(1)) {
      return log.staging().fetch(staged);
    }
  }

  /** Of a chunk in a further partition, the leader first. */
  private List<Integer> replicasOf(Staged staged) {
    var found = Futures.await("describe", admin.describeTopics(List.of(topic)).allTopicNames());
    var partition = found.get(topic).partitions().get(staged.copies().getFirst().partition());
    return Stream.concat(Stream.of(partition.leader()), partition.replicas().stream())
        .map(Node::id)
        .distinct()
        .toList();
  }

  private KafkaProducer<byte[], byte[]> producer() {
    var bytes = new ByteArraySerializer();
    Map<String, Object> properties = new HashMap<>(reader.clientProperties());
    properties.put("max.request.size", 4 << 20);
    return new KafkaProducer<>(properties, bytes, bytes);
  }

  private Staged.Copy copy(KafkaProducer<byte[], byte[]> producer, int partition, byte[] record) {
    return new Staged.Copy(partition, send(producer, new TopicPartition(topic, partition), record));
  }

  private static long send(
      KafkaProducer<byte[], byte[]> producer, TopicPartition to, byte[] value) {
    var record = new ProducerRecord<byte[], byte[]>(to.topic(), to.partition(), null, value);
    return Futures.await("write", producer.send(record)).offset();
  }

  private void lose(Staged.Copy copy) {
    var below = RecordsToDelete.beforeOffset(copy.offset() + 1);
    Futures.await(
        "trim",
        admin.deleteRecords(Map.of(new TopicPartition(topic, copy.partition()), below)).all());
  }

  private static List<Segment> megabyte() {
    Random random = new Random(1);
    byte[] bytes = new byte[1000];
    List<Slice> images =
        Stream.generate(
                () -> {
                  random.nextBytes(bytes);
                  return Samples.image(HexFormat.of().formatHex(bytes));
                })
            .limit(1000)
            .toList();
    return Samples.segments(1, images);
  }
}
