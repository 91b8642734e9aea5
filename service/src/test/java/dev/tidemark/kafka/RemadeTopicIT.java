package dev.tidemark.kafka;

import static dev.tidemark.kafka.protocol.connection.Futures.await;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputReader;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No coordinator runs, so only the shard's owner can mend a topic. */
class RemadeTopicIT {
  private static List<Broker> brokers;

  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    brokers = Brokers.startCluster(directory, 3);
  }

  @AfterAll
  static void stopKafka() {
    brokers.forEach(Broker::close);
  }

  @Test
  void nothingIsCommittedToATopicThatWasMadeAgainWithOneReplica() {
    try (Pipeline pipeline = Observe.create(brokers.getFirst().bootstrap(), "p", Map.of());
        Admin admin = Admin.create(pipeline.clientProperties())) {
      Placement table = Samples.placement("p", "t", 0);

      create(pipeline, table);
      remake(admin, table, 1);
      commit(pipeline, table, 1, 1);

      List<String> names = List.of(table.topic());
      var found = await("look", admin.describeTopics(names).allTopicNames()).get(table.topic());
      assertThat(found.partitions().getFirst().isr()).hasSizeGreaterThan(1);
    }
  }

  @Test
  void nothingIsCommittedToATopicThatWasMadeAgainWithTheBrokersSettings() {
    try (Pipeline pipeline = Observe.create(brokers.getFirst().bootstrap(), "q", Map.of());
        Admin admin = Admin.create(pipeline.clientProperties())) {
      Placement table = Samples.placement("q", "t", 0);

      create(pipeline, table);
      remake(admin, table, 3);
      commit(pipeline, table, 1, 1);

      assertThat(retention(admin, table)).isEqualTo("-1");
    }
  }

  @Test
  void aRemadeTopicThatHasRecordsIsTakenOnlyAtTheOperatorsWord() {
    try (Pipeline pipeline = Observe.create(brokers.getFirst().bootstrap(), "s", Map.of());
        Admin admin = Admin.create(pipeline.clientProperties())) {
      Placement table = Samples.placement("s", "t", 0);
      create(pipeline, table);
      remake(admin, table, 3);
      leaveAnAbortedRecord(pipeline, table);
      try (ShardLog log = takeOver(pipeline, table)) {
        write(log, table, 1);
        Observe.commit(pipeline, log, 1);
        assertThat(log.parkedTables()).containsExactly("public.t");
        assertThat(Observe.committed(pipeline, table.topic(), 0)).isEmpty();
        assertThat(retention(admin, table)).isNotEqualTo("-1");

        pipeline.readoptTopics(List.of(table));
        for (long pos = 2; !log.parkedTables().isEmpty() && pos < 1000; pos++) {
          Observe.commit(pipeline, log, pos);
        }
      }

      Observe.await(() -> Observe.committed(pipeline, table.topic(), 0).size() == 1);
      assertThat(retention(admin, table)).isEqualTo("-1");
    }
  }

  @Test
  void aRemadeTopicThatHadRecordsOfItsTableIsAHole() {
    try (Pipeline pipeline = Observe.create(brokers.getFirst().bootstrap(), "u", Map.of());
        Admin admin = Admin.create(pipeline.clientProperties())) {
      Placement table = Samples.placement("u", "t", 0);
      create(pipeline, table);
      try (ShardLog log = takeOver(pipeline, table)) {
        write(log, table, 1);
        Observe.commit(pipeline, log, 1, Samples.live(Samples.capture(table, Format.JSON), 1));

        remake(admin, table, 3);
        write(log, table, 3);
        assertThatThrownBy(() -> Observe.commit(pipeline, log, 3))
            .hasMessageContaining(table.topic());
      }

      try (ShardLog log = pipeline.openShard(0, "node")) {
        log.recover();
        assertThat(log.takeOver(List.of(table)).holes().tables()).containsExactly("public.t");
      }
      assertThat(Observe.committed(pipeline, table.topic(), 0)).isEmpty();
    }
  }

  @Test
  void aRepairForgetsWhereItStoodInTheFormerTopic(@TempDir Path spills) {
    try (Pipeline pipeline = Observe.create(brokers.getFirst().bootstrap(), "r", Map.of());
        Admin admin = Admin.create(pipeline.clientProperties())) {
      Placement table = Samples.placement("r", "t", 0);
      Lane lane = new Lane(Samples.capture(table, Format.JSON), 0);
      OutputReader emitted = pipeline.emitted(spills);
      create(pipeline, table);
      commit(pipeline, table, 1, 5);
      assertThat(emitted.read(lane, 1, 5, 5, _ -> {})).isEqualTo(5);

      remake(admin, table, 3);
      commit(pipeline, table, 6, 15);

      assertThat(emitted.read(lane, 6, 15, 15, _ -> {})).isEqualTo(15);
    }
  }

  private static ShardLog takeOver(Pipeline pipeline, Placement table) {
    ShardLog log = pipeline.openShard(0, "node");
    log.recover();
    log.takeOver(List.of(table));
    return log;
  }

  private static void leaveAnAbortedRecord(Pipeline pipeline, Placement table) {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("transactional.id", "dying");
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      var own = new ProducerRecord<byte[], byte[]>(table.topic(), new byte[1]);
      own.headers().add("table", table.table().toString().getBytes(UTF_8));
      own.headers().add("seq", "2".getBytes(UTF_8)).add("pos", "2".getBytes(UTF_8));
      var _ = producer.send(own);
      producer.flush();
      producer.abortTransaction();
    }
  }

  private static void write(ShardLog log, Placement table, long seq) {
    Lane lane = new Lane(Samples.capture(table, Format.JSON), 0);
    log.output().change(lane, insert(seq, seq, image("" + seq)), RecordFlags.LAST);
  }

  private static String retention(Admin admin, Placement table) {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, table.topic());
    var found = await("look", admin.describeConfigs(List.of(topic)).all()).get(topic);
    return found.get("retention.ms").value();
  }

  private static void create(Pipeline pipeline, Placement table) {
    pipeline.catalog().add(List.of(new Catalog.Route(7, table)));
    ByHand.createTopics(pipeline, List.of(table));
  }

  private static void remake(Admin admin, Placement table, int replicas) {
    await("delete", admin.deleteTopics(List.of(table.topic())).all());
    NewTopic remade = new NewTopic(table.topic(), 1, (short) replicas);
    await("create", admin.createTopics(List.of(remade)).all());
  }

  /** Each record's position is its seq. */
  private static void commit(Pipeline pipeline, Placement table, long firstSeq, long lastSeq) {
    try (ShardLog log = pipeline.openShard(0, "node")) {
      for (long seq = firstSeq; seq <= lastSeq; seq++) {
        write(log, table, seq);
      }
      Observe.commit(pipeline, log, lastSeq);
    }
    Observe.await(() -> Observe.committed(pipeline, table.topic(), 0).size() > lastSeq - firstSeq);
  }
}
