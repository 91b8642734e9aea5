package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static dev.tidemark.kafka.Observe.commit;
import static dev.tidemark.kafka.Observe.committed;
import static dev.tidemark.kafka.Observe.emitted;
import static dev.tidemark.kafka.Observe.header;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static dev.tidemark.output.Samples.placement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.journal.Catalog;
import dev.tidemark.journal.JournalWriter;
import dev.tidemark.kafka.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.output.Change;
import dev.tidemark.output.Emission;
import dev.tidemark.output.Ending;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Op;
import dev.tidemark.output.Samples;
import dev.tidemark.row.Image;
import dev.tidemark.row.Segment;
import dev.tidemark.shard.JournalLostException;
import dev.tidemark.shard.ShardLog;
import dev.tidemark.staging.Staged;
import dev.tidemark.staging.StagingReader;
import dev.tidemark.table.Capture;
import dev.tidemark.table.Column;
import dev.tidemark.table.Format;
import dev.tidemark.table.Placement;
import dev.tidemark.table.TableName;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ports against a real broker that makes topics by itself, as a stock one does. */
class PipelineIT {
  private static final AtomicInteger NAMES = new AtomicInteger();
  private static Broker broker;

  private final String name = "p" + NAMES.incrementAndGet();
  private Pipeline pipeline;
  private Admin admin;

  @BeforeAll
  static void start(@TempDir Path directory) {
    broker =
        Broker.start(directory, Ports.freeAddress(), Map.of("auto.create.topics.enable", "true"));
  }

  @AfterAll
  static void stop() {
    broker.close();
  }

  @BeforeEach
  void open() {
    pipeline = Observe.create(broker.bootstrap(), name, Map.of());
    admin = Admin.create(pipeline.clientProperties());
  }

  @AfterEach
  void close() {
    admin.close();
    pipeline.close();
  }

  @Test
  void aStockConsumerReadsKeysHeadersAndValues() {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().schema(lane, 1, 40);
      log.output().change(lane, insert(1, 40, image("7", "é", "t")), Ending.EXACT);
      log.output().early(lane, insert(1, 40, image("8")));
      commit(pipeline, log, 40, Samples.live(lane.capture(), 1));
    }
    assertThat(emitted(pipeline, lane, 1, 1)).hasSize(1);
    var record = committed(pipeline, name + ".public.orders", 0).getFirst();
    assertThat(new String(record.key(), UTF_8)).isEqualTo("{\"id\":7}");
    assertThat(List.of(header(record, "table"), header(record, "seq"), header(record, "pos")))
        .containsExactly("public.orders", "1", "40");
    assertThat(new String(record.value(), UTF_8))
        .contains("{\"id\":7,\"note\":\"é\",\"paid\":true}");
    await(() -> committed(pipeline, name + ".early", 0).size() == 1);
    await(() -> committed(pipeline, name + ".schemas", 0).size() == 1);
    assertThat(pipeline.progress().lanes(lane.capture().placement()))
        .containsExactly(Samples.live(lane.capture(), 1));
  }

  @Test
  void everyFormatIsReadBackFromAnySeq() {
    List<Slice> images = Samples.images(30_000);
    for (Format format : Format.values()) {
      Lane lane = lane("t_" + format, format);
      try (ShardLog log = pipeline.openShard(0, "a")) {
        long seq = 1;
        for (Segment segment : Samples.segments(1, images)) {
          log.output().rows(lane, seq, 50, segment, false, Ending.MORE);
          seq += segment.entries();
        }
        log.output().change(lane, insert(seq, 50, image("-1")), Ending.MORE);
        log.output().change(lane, insert(seq + 1, 50, image("-2")), Ending.LAST);
        commit(pipeline, log, pipeline.progress().pos(0) + 50);
      }
      assertThat(emitted(pipeline, lane, 1, 30_000).stream().map(Emission::after).toList())
          .isEqualTo(images);
      assertThat(emitted(pipeline, lane, 30_001, Long.MAX_VALUE))
          .extracting(Emission::after)
          .containsExactly(image("-1"), image("-2"));
      assertThat(emitted(pipeline, lane, 12_345, 12_346))
          .extracting(Emission::after)
          .isEqualTo(images.subList(12_344, 12_346));
      assertThat(
              pipeline
                  .emitted(Path.of(System.getProperty("java.io.tmpdir")))
                  .read(lane, 1, 9, 49, _ -> {}))
          .isZero();
    }
  }

  @Test
  void aSuccessorFencesTheOwnerAndDropsItsOpenTransaction() {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog old = pipeline.openShard(0, "a")) {
      assertThat(old.recover()).isEmpty();
      old.output().change(lane, insert(1, 10, image("1")), Ending.LAST);
      commit(pipeline, old, 10);
      long before = endOffset(name + ".public.orders");
      for (Segment segment : Samples.segments(1, Samples.images(100_000))) {
        old.output().rows(lane, 2, 20, segment, false, Ending.MORE);
      }
      await(() -> endOffset(name + ".public.orders") > before + 1);
      try (ShardLog next = pipeline.openShard(0, "b")) {
        assertThat(next.recover().orElseThrow().place().text()).isEqualTo("10");
        next.checkOwner();
        assertThatThrownBy(old::checkOwner).hasMessageContaining("another node");
        assertThatThrownBy(() -> commit(pipeline, old, 20))
            .isInstanceOf(PipelineException.class)
            .hasMessageContaining("another node");
        next.output().change(lane, insert(2, 30, image("2")), Ending.LAST);
        commit(pipeline, next, 30);
      }
    }
    assertThat(emitted(pipeline, lane, 1, 99)).extracting(Emission::pos).containsExactly(10L, 30L);
  }

  @Test
  void theJournalKeepsOrderAndItsLastBatchOutlivesATrim() {
    append(500);
    try (ShardLog log = pipeline.openShard(0, "a");
        JournalWriter writer = pipeline.journalWriter()) {
      log.seek(-1);
      List<String> read = new ArrayList<>();
      await(() -> {
        log.poll(50).forEach(stored -> read.add(stored.offset() + "=" + stored.batch().text()));
        return read.size() >= 500;
      });
      assertThat(read).isEqualTo(IntStream.range(0, 500).mapToObj(n -> n + "=" + n).toList());
      log.trim(500, 0);
      commit(pipeline, log, 1);
      await(() -> committed(pipeline, name + "._journal", 0).size() == 1);
      assertThat(writer.last(0)).contains(Slice.utf8("499"));
      assertThat(writer.last(1)).isEmpty();
      log.seek(3);
      assertLost(log);
      log.seek(501);
      assertLost(log);
    }
  }

  @Test
  void aJournalMadeAnewIsLostEvenIfItHasTheOffset() throws Exception {
    append(3);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      commit(pipeline, log, 1);
      admin.deleteTopics(List.of(name + "._journal")).all().get();
      assertLost(log);
    }
    append(10);
    try (ShardLog log = pipeline.openShard(0, "b")) {
      assertThat(log.recover()).isPresent();
      log.seek(3);
      assertLost(log);
      log.seek(-1);
      await(() -> !log.poll(50).isEmpty());
    }
    assertThat(pipeline.check()).isEmpty();
  }

  @Test
  void aPlaceInsideATransactionHasAVersionThatOlderNodesStopAt() {
    try (ShardLog log = pipeline.openShard(0, "a")) {
      commit(pipeline, log, 1);
      log.commitPart("part".getBytes(UTF_8), null);
      await(() -> committed(pipeline, name + "._checkpoints", 0).size() == 3);
    }
    assertThat(committed(pipeline, name + "._checkpoints", 0))
        .map(record -> (int) record.value()[0])
        .containsExactly(1, 1, 2);
    try (ShardLog log = pipeline.openShard(0, "b")) {
      assertThat(log.recover().orElseThrow().place().text()).isEqualTo("part");
    }
  }

  @Test
  void deletedCheckpointsAreNotTakenForANewShard() throws Exception {
    try (ShardLog log = pipeline.openShard(0, "a")) {
      commit(pipeline, log, 1);
    }
    admin.deleteTopics(List.of(name + "._checkpoints")).all().get();
    pipeline.create();
    try (ShardLog log = pipeline.openShard(0, "b")) {
      assertThat(log.recover()).isEmpty();
      assertThat(log.remains()).map(found -> found.report().pos()).contains(1L);
    }
  }

  @Test
  void aCatalogMadeAnewIsNotTakenForANewPipeline() throws Exception {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().schema(lane, 1, 1);
      commit(pipeline, log, 1, Samples.live(lane.capture(), 1));
    }
    admin.deleteTopics(List.of(name + "._catalog")).all().get();
    await(() -> !pipeline.exists());
    try (Pipeline restarted = Observe.create(broker.bootstrap(), name, Map.of())) {
      assertThatThrownBy(() -> restarted.catalog().bind(new Catalog.Binding("a", "x", 1)))
          .hasMessageContaining("_catalog were deleted");
      assertThatThrownBy(restarted.catalog()::routes).hasMessageContaining("_catalog were deleted");
      assertThat(restarted.destroy(false)).contains(name + "._journal");

      restarted.restoreCatalog();
      assertThat(pipeline.isCatalogLost()).isFalse();
      assertThat(pipeline.catalog().routes())
          .map(Catalog.Route::placement)
          .containsExactly(lane.capture().placement());
    }
  }

  @Test
  void stagedChunksComeBackOrAreGone() throws Exception {
    List<Segment> rows = Samples.segments(3, Samples.images(20_000));
    Placement placement = placement(name, "t", 1, 0);
    List<Staged> first = pipeline.stagingWriter().stage(placement, List.of(List.of(), rows));
    Staged second =
        pipeline.stagingWriter().stage(placement, List.of(rows, rows.subList(0, 1))).get(1);
    assertThat(first.getFirst()).isEqualTo(Staged.NOTHING);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      StagingReader staging = log.staging();
      staging.expect(first.get(1));
      staging.expect(second);
      assertThat(staging.fetch(second)).contains(rows.subList(0, 1));
      assertThat(staging.fetch(first.get(1))).contains(rows);
      assertThat(staging.fetch(new Staged(0, second.hash()))).isEmpty();
      assertThat(staging.fetch(new Staged(2, second.hash()))).isEmpty();
      admin.deleteTopics(List.of(name + "._staging")).all().get();
      await(() -> staging.fetch(second).isEmpty());
    }
  }

  @Test
  void theFirstWordInTheCatalogStandsAndTopicsNeverCollide() {
    Catalog catalog = pipeline.catalog();
    Catalog.Binding first = catalog.bind(new Catalog.Binding("a", "x", 0));
    List<Catalog.Route> routes = new ArrayList<>();
    for (TableName table :
        List.of(
            new TableName("a_b", "c"),
            new TableName("a", "b_c"),
            new TableName("a", "b.c"),
            new TableName("a", "b-2Ec"),
            new TableName("_journal", "ü ".repeat(60)))) {
      routes.add(
          new Catalog.Route(1, new Placement(table, pipeline.topicFor(table), false, List.of(0))));
    }
    List<Placement> placed = catalog.add(routes).stream().map(Catalog.Route::placement).toList();
    pipeline.createTopics(placed);
    assertThat(placed.getFirst().topic()).isEqualTo(name + ".a_b.c");
    assertThat(placed).extracting(Placement::topic).doesNotHaveDuplicates();
    try (Pipeline other =
        Pipeline.open(new KafkaOptions(name, broker.bootstrap(), Map.of(), 5, true))) {
      assertThat(other.shards()).isEqualTo(2);
      assertThat(other.catalog().bind(new Catalog.Binding("b", "y", 0))).isEqualTo(first);
      Placement moved = new Placement(placed.get(1).table(), "elsewhere", true, List.of(1));
      assertThat(other.catalog().add(List.of(new Catalog.Route(2, moved))))
          .containsExactly(new Catalog.Route(2, placed.get(1)));
    }
    assertThat(catalog.routes()).hasSize(6);
  }

  @Test
  void aTopicThatTheBrokerMadeIsPutRightAndAnOperatorsChangeIsReported() throws Exception {
    Placement placement = placement(name, "orders", 0, 1);
    admin.createTopics(List.of(new NewTopic(placement.topic(), 1, (short) 1))).all().get();
    pipeline.catalog().add(List.of(new Catalog.Route(1, placement)));
    await(() -> pipeline.check().toString().contains("retention.ms=-1"));
    pipeline.createTopics(List.of(placement));
    await(() -> pipeline.check().isEmpty());
    assertThat(committed(pipeline, placement.topic(), 1)).isEmpty();

    var compact =
        new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, placement.topic());
    admin.incrementalAlterConfigs(Map.of(topic, List.of(compact))).all().get();
    await(() -> !pipeline.check().isEmpty());
    pipeline.createTopics(List.of(placement));
    assertThat(pipeline.check())
        .singleElement()
        .asString()
        .contains(placement.topic(), "cleanup.policy=delete");
  }

  @Test
  void aDeletedTableTopicDoesNotStopItsShard() throws Exception {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().change(lane, insert(1, 10, image("1")), Ending.LAST);
      commit(pipeline, log, 10);
      admin.deleteTopics(List.of(name + ".public.orders")).all().get();
      await(() -> !pipeline.destroy(false).contains(name + ".public.orders"));
      assertThat(emitted(pipeline, lane, 1, 1)).isEmpty();
      log.output().change(lane, insert(2, 20, image("2")), Ending.LAST);
      commit(pipeline, log, 20);
    }
    assertThat(emitted(pipeline, lane, 1, 2)).as("stops at the hole").isEmpty();
    assertThat(emitted(pipeline, lane, 2, 2)).hasSize(1);
  }

  @Test
  void theLargestUpdateFits() {
    Lane lane = lane("large", Format.JSON);
    byte[] noise = new byte[Image.MAX_BYTES - 16];
    Random random = new Random(1);
    for (int index = 0; index < noise.length; index++) {
      noise[index] = (byte) (' ' + random.nextInt(95));
    }
    Slice before = image("1", new String(noise, UTF_8));
    Slice after = image("2", new String(noise, UTF_8));
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().change(lane, new Change(1, 10, before, after, 5, 5, null), Ending.LAST);
      commit(pipeline, log, 10);
    }
    assertThat(emitted(pipeline, lane, 1, 1))
        .containsExactly(new Emission(1, 10, Op.UPDATE, 1, before, after, 5, 5, null));
  }

  @Test
  void nearlyEmptyRowsOfAVeryWideTableFit() {
    Random random = new Random(1);
    List<Column> columns =
        IntStream.range(0, 1500)
            .mapToObj(_ -> Samples.column(new BigInteger(200, random).toString(36), "text"))
            .toList();
    Capture narrow = lane("wide", Format.JSON).capture();
    Lane lane =
        new Lane(Samples.capture(narrow.placement(), narrow.settings(), columns, List.of()), 0);
    List<Slice> images = IntStream.range(0, 2500).mapToObj(row -> image("" + row)).toList();
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().rows(lane, 1, 10, Samples.segments(1, images).getFirst(), false, Ending.LAST);
      for (int row = 0; row < images.size(); row++) {
        log.output().early(lane, insert(row + 1, 10, images.get(row)));
      }
      commit(pipeline, log, 10);
    }
    assertThat(emitted(pipeline, lane, 1, 2500).stream().map(Emission::after)).isEqualTo(images);
  }

  @Test
  void theLargestUpdateFitsTheJournal() {
    byte[] batch = new byte[2 * Image.MAX_BYTES + (1 << 20)];
    try (JournalWriter writer = pipeline.journalWriter()) {
      writer.append(0, batch);
      await(() -> writer.durable() == 1);
      assertThat(writer.last(0).orElseThrow().length()).isEqualTo(batch.length);
    }
  }

  @Test
  void destroyRemovesOnlyThePipelinesTopics() throws Exception {
    lane("orders", Format.JSON);
    admin.createTopics(List.of(new NewTopic(name + ".foreign", 1, (short) 1))).all().get();
    assertThat(pipeline.destroy(true)).hasSize(8).contains(name + ".public.orders");
    await(() -> pipeline.destroy(false).isEmpty());
    assertThat(pipeline.exists()).isFalse();
    assertThat(admin.listTopics().names().get())
        .filteredOn(topic -> topic.startsWith(name + "."))
        .containsExactly(name + ".foreign");
  }

  private Lane lane(String table, Format format) {
    Placement placement = placement(name, table, 0);
    pipeline.catalog().add(List.of(new Catalog.Route(7, placement)));
    pipeline.createTopics(List.of(placement));
    return new Lane(Samples.capture(placement, format), 0);
  }

  private void append(int batches) {
    try (JournalWriter writer = pipeline.journalWriter()) {
      for (int index = 0; index < batches; index++) {
        writer.append(0, String.valueOf(index).getBytes(UTF_8));
      }
      await(() -> writer.durable() == batches);
    }
  }

  private long endOffset(String topic) {
    TopicPartition partition = new TopicPartition(topic, 0);
    var result = admin.listOffsets(Map.of(partition, OffsetSpec.latest()));
    return Futures.await("list offsets", result.partitionResult(partition)).offset();
  }

  private static void assertLost(ShardLog log) {
    assertThatThrownBy(() -> await(() -> log.poll(50).size() > 1_000))
        .isInstanceOf(JournalLostException.class);
  }
}
