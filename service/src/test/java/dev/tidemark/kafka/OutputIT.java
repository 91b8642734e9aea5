package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static dev.tidemark.kafka.Observe.commit;
import static dev.tidemark.kafka.Observe.committed;
import static dev.tidemark.kafka.Observe.emitted;
import static dev.tidemark.kafka.Observe.header;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Change;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Output on its way into Kafka and back, in every format and at the largest sizes. */
class OutputIT extends OnOneBroker {
  @Test
  void aStockConsumerReadsKeysHeadersAndValues() {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().schema(lane, 1, 40);
      log.output().change(lane, insert(1, 40, image("7", "é", "t")), RecordFlags.EXACT);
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
  void aReportCountsTheSchemasOfItsOwner() {
    Lane lane = lane("orders", Format.JSON);
    for (int owner = 1; owner <= 2; owner++) {
      try (ShardLog log = pipeline.openShard(0, "a")) {
        log.recover();
        log.takeOver(List.of());
        log.output().schema(lane, 1, owner);
        log.output().schema(lane, 2, owner);
        commit(pipeline, log, owner);
      }
    }
    await(() -> committed(pipeline, name + ".schemas", 0).size() == 4);

    var schemas = committed(pipeline, name + ".schemas", 0);
    JsonNode count =
        new JsonMapper()
            .readTree(committed(pipeline, name + ".progress", 0).getLast().value())
            .get("schemas");
    assertThat(count.get("records").asLong()).isEqualTo(2);
    assertThat(count.get("offset").asLong())
        .isBetween(schemas.get(1).offset() + 1, schemas.get(2).offset());
  }

  @Test
  void aCommandReadsOnWhenOldRecordsExpireUnderIt() {
    Lane lane = lane("orders", Format.JSON);
    Random random = new Random(1);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      for (int seq = 1; seq <= 6; seq++) {
        byte[] noise = new byte[2 << 20];
        random.nextBytes(noise);
        Slice row = image("1", Base64.getEncoder().encodeToString(noise));
        log.output().change(lane, insert(seq, seq, row), RecordFlags.LAST);
        commit(pipeline, log, seq);
      }
    }
    TopicPartition partition = new TopicPartition(name + ".public.orders", 0);
    await(() -> committed(pipeline, partition.topic(), 0).size() == 6);
    var kept =
        RecordsToDelete.beforeOffset(committed(pipeline, partition.topic(), 0).getLast().offset());
    List<Long> seqs = new ArrayList<>();

    pipeline
        .topicReader()
        .read(
            lane.capture().placement(),
            0,
            0,
            record -> {
              admin
                  .deleteRecords(Map.of(partition, kept))
                  .all()
                  .toCompletionStage()
                  .toCompletableFuture()
                  .join();
              return seqs.add(record.lastSeq());
            });

    assertThat(seqs).containsExactly(1L, 6L);
  }

  @Test
  void everyFormatIsReadBackFromAnySeq() {
    List<Slice> images = Samples.images(30_000);
    for (Format format : Format.values()) {
      Lane lane = lane("t_" + format, format);
      try (ShardLog log = pipeline.openShard(0, "a")) {
        long seq = 1;
        for (Segment segment : Samples.segments(1, images)) {
          log.output().rows(lane, new CopiedRows(seq, 50, 0, segment, false), RecordFlags.MORE);
          seq += segment.entries();
        }
        log.output().change(lane, insert(seq, 50, image("-1")), RecordFlags.MORE);
        log.output().change(lane, insert(seq + 1, 50, image("-2")), RecordFlags.LAST);
        commit(pipeline, log, pipeline.progress().pos(0) + 50);
      }
      assertThat(emitted(pipeline, lane, 1, 30_000).stream().map(OutputRow::after).toList())
          .isEqualTo(images);
      assertThat(emitted(pipeline, lane, 30_001, Long.MAX_VALUE))
          .extracting(OutputRow::after)
          .containsExactly(image("-1"), image("-2"));
      assertThat(emitted(pipeline, lane, 12_345, 12_346))
          .extracting(OutputRow::after)
          .isEqualTo(images.subList(12_344, 12_346));
      assertThat(
              pipeline
                  .emitted(Path.of(System.getProperty("java.io.tmpdir")))
                  .read(lane, 1, 9, 49, _ -> {}))
          .isZero();
    }
  }

  @Test
  void aDeletedTableTopicDoesNotStopItsShard() throws Exception {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().change(lane, insert(1, 10, image("1")), RecordFlags.LAST);
      commit(pipeline, log, 10);
      admin.deleteTopics(List.of(name + ".public.orders")).all().get();
      await(() -> !pipeline.destroy(false).contains(name + ".public.orders"));
      assertThat(emitted(pipeline, lane, 1, 1)).isEmpty();
      log.output().change(lane, insert(2, 20, image("2")), RecordFlags.LAST);
      commit(pipeline, log, 20);
    }
    assertThat(emitted(pipeline, lane, 1, 2)).as("stops at the hole").isEmpty();
    assertThat(emitted(pipeline, lane, 2, 2)).hasSize(1);
  }

  @Test
  void theMissingTopicOfAPlacementThatItsTableIsLeavingDoesNotStopItsShard() {
    Placement left = Samples.placement(name, "orders", 0);
    pipeline.catalog().add(List.of(new Catalog.Route(7, left)));
    Lane old = new Lane(Samples.capture(left, Format.JSON), 0);
    Lane next =
        new Lane(
            Samples.capture(left.withTopic(name + ".root").withVersion(1, 100), Format.JSON), 0);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.output().change(old, insert(1, 10, image("1")), RecordFlags.LAST);
      log.output().early(next, insert(101, 20, image("2")));
      commit(pipeline, log, 20);
    }
    assertThat(emitted(pipeline, old, 1, 1)).hasSize(1);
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
      log.output().change(lane, new Change(1, 10, before, after, 5, 5, null), RecordFlags.LAST);
      commit(pipeline, log, 10);
    }
    assertThat(emitted(pipeline, lane, 1, 1))
        .containsExactly(new OutputRow(1, 10, Op.UPDATE, 1, before, after, 5, 5, null));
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
      log.output()
          .rows(
              lane,
              new CopiedRows(1, 10, 0, Samples.segments(1, images).getFirst(), false),
              RecordFlags.LAST);
      for (int row = 0; row < images.size(); row++) {
        log.output().early(lane, insert(row + 1, 10, images.get(row)));
      }
      commit(pipeline, log, 10);
    }
    assertThat(emitted(pipeline, lane, 1, 2500).stream().map(OutputRow::after)).isEqualTo(images);
  }
}
