package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static dev.tidemark.kafka.Observe.commit;
import static dev.tidemark.kafka.Observe.committed;
import static dev.tidemark.kafka.Observe.emitted;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static dev.tidemark.output.Samples.placement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.merge.shard.JournalLostException;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testing.Programs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** A shard's journal, checkpoints and staged chunks, also when they are lost. */
class ShardLogIT extends OnOneBroker {
  @Test
  void aSuccessorFencesTheOwnerAndDropsItsOpenTransaction() {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog old = pipeline.openShard(0, "a")) {
      assertThat(old.recover()).isEmpty();
      old.output().change(lane, insert(1, 10, image("1")), RecordFlags.LAST);
      commit(pipeline, old, 10);
      long before = endOffset(name + ".public.orders");
      for (Segment segment : Samples.segments(1, Samples.images(100_000))) {
        old.output().rows(lane, new CopiedRows(2, 20, 0, segment, false), RecordFlags.MORE);
      }
      await(() -> endOffset(name + ".public.orders") > before + 1);
      try (ShardLog next = pipeline.openShard(0, "b")) {
        assertThat(next.recover().orElseThrow().place().text()).isEqualTo("10");
        next.checkOwner();
        assertThatThrownBy(old::checkOwner).hasMessageContaining("another node");
        assertThatThrownBy(() -> commit(pipeline, old, 20))
            .isInstanceOf(PipelineException.class)
            .hasMessageContaining("another node");
        next.output().change(lane, insert(2, 30, image("2")), RecordFlags.LAST);
        commit(pipeline, next, 30);
      }
    }
    assertThat(emitted(pipeline, lane, 1, 99)).extracting(OutputRow::pos).containsExactly(10L, 30L);
  }

  @Test
  void theJournalKeepsOrderAndItsLastBatchOutlivesATrim() {
    appendWithAPauseBeforeTheLast(500);
    try (ShardLog log = pipeline.openShard(0, "a");
        JournalWriter writer = pipeline.journalWriter()) {
      assertThat(read(log, 500))
          .isEqualTo(IntStream.range(0, 500).mapToObj(n -> n + "=" + n).toList());
      log.trim(500, Map.of());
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
  void theJournalIsCompressedAndAPollOpensLittleOfIt() throws Exception {
    try (JournalWriter writer = pipeline.journalWriter()) {
      for (int batch = 0; batch < 200; batch++) {
        writer.append(0, new byte[256 << 10]);
      }
      await(() -> writer.durable() == 200);
    }
    var folder = admin.describeLogDirs(List.of(0)).allDescriptions().get().get(0).values();
    var stored = folder.iterator().next().replicaInfos();
    assertThat(stored.get(new TopicPartition(name + "._journal", 0)).size()).isLessThan(1 << 20);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      log.seek(-1);
      List<Long> offsets = new ArrayList<>();
      await(() -> {
        List<Journaled> polled = log.poll(50);
        assertThat(polled.size()).isLessThanOrEqualTo(4);
        polled.forEach(batch -> offsets.add(batch.offset()));
        return offsets.size() >= 200;
      });
      assertThat(offsets).isEqualTo(LongStream.range(0, 200).boxed().toList());
    }
  }

  @Test
  void aPollEndsWhileItsStepHasTheTurnAndSmallBatchesTrickleIn() throws Exception {
    try (ShardLog log = pipeline.openShard(0, "a");
        JournalWriter writer = pipeline.journalWriter()) {
      log.seek(-1);
      var polled =
          CompletableFuture.supplyAsync(
              () ->
                  LargeRowLock.step(() -> {
                    LargeRowLock.acquire();
                    return log.poll(50);
                  }),
              Thread::startVirtualThread);
      for (int batch = 0; batch < 100 && !polled.isDone(); batch++) {
        writer.append(0, new byte[100]);
        Thread.sleep(100);
      }
      boolean ended = polled.isDone();
      assertThat(polled.get()).isNotEmpty();
      assertThat(ended).as("the poll ended while batches still came").isTrue();
    }
  }

  @Test
  void aJournalMadeAnewIsLostEvenIfItHasTheOffset() throws Exception {
    append(0, 3);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      commit(pipeline, log, 1);
      admin.deleteTopics(List.of(name + "._journal")).all().get();
      assertLost(log);
    }
    append(0, 10);
    try (ShardLog log = pipeline.openShard(0, "b")) {
      assertThat(log.recover()).isPresent();
      log.seek(3);
      assertLost(log);
      log.seek(-1);
      await(() -> !log.poll(50).isEmpty());
    }
    assertThat(ByHand.check(pipeline)).isEmpty();
  }

  @Test
  void checkpointsOfEitherEnvelopeVersionAreRecovered() throws Exception {
    try (ShardLog log = pipeline.openShard(0, "a")) {
      commit(pipeline, log, 1);
    }
    var stored = committed(pipeline, name + "._checkpoints", 0);
    assertThat(stored).map(record -> (int) record.value()[0]).containsExactly(1, 3, 1, 2);
    // The place "part" as 0.2.0 seals it inside a transaction, for a journal whose id is zero.
    byte[] part = HexFormat.of().parseHex("020000000000000000000000000000000070617274ecd7afd2");
    byte[] withoutOffsets = Envelope.seal(1, Envelope.open("a place", 2, Slice.of(part)));
    var bytes = new ByteArraySerializer();
    for (byte[] value : List.of(part, withoutOffsets)) {
      try (var producer = new KafkaProducer<>(pipeline.clientProperties(), bytes, bytes)) {
        var place = new ProducerRecord<>(name + "._checkpoints", 0, "place".getBytes(UTF_8), value);
        producer.send(place).get();
      }
      try (ShardLog log = pipeline.openShard(0, "b")) {
        assertThat(log.recover()).contains(new ShardLog.Saved(Slice.utf8("1"), Slice.utf8("part")));
      }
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
      assertThat(log.lastReport()).map(found -> found.pos()).contains(1L);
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
      staging.expect(List.of(first.get(1)));
      staging.expect(List.of(second));
      assertThat(staging.fetch(second)).contains(rows.subList(0, 1));
      assertThat(staging.fetch(first.get(1))).contains(rows);
      assertThat(staging.fetch(new Staged(0, second.hash()))).isEmpty();
      assertThat(staging.fetch(new Staged(2, second.hash()))).isEmpty();
      admin.deleteTopics(List.of(name + "._staging")).all().get();
      await(() -> staging.fetch(second).isEmpty());
    }
  }

  @Test
  void aTrimThatIsDoneIsNotRepeatedInAStagingTopicMadeAnew() throws Exception {
    List<List<Segment>> rows = List.of(Samples.segments(1, Samples.images(10)));
    Placement placement = placement(name, "t", 0);
    appendWithAPauseBeforeTheLast(9);
    try (ShardLog log = pipeline.openShard(0, "a")) {
      read(log, 9);
      Staged old = pipeline.stagingWriter().stage(placement, rows).getFirst();
      log.trim(3, Map.of(Staged.OWN_PARTITION, old.offset() + 1));
      commit(pipeline, log, 1);
      await(() -> log.staging().fetch(old).isEmpty());
      admin.deleteTopics(List.of(name + "._staging")).all().get();
      await(() -> !Futures.await("list", admin.listTopics().names()).contains(name + "._staging"));
      pipeline.create();
      Staged fresh = pipeline.stagingWriter().stage(placement, rows).getFirst();
      log.trim(9, Map.of(Staged.OWN_PARTITION, old.offset() + 1));
      commit(pipeline, log, 2);
      await(() -> committed(pipeline, name + "._journal", 0).size() == 1);
      assertThat(log.staging().fetch(fresh)).contains(rows.getFirst());
    }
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

  private void append(int from, int to) {
    try (JournalWriter writer = pipeline.journalWriter()) {
      for (int index = from; index < to; index++) {
        writer.append(0, String.valueOf(index).getBytes(UTF_8));
      }
      await(() -> writer.durable() == to - from);
    }
  }

  /** The journal is trimmed only at the first record of a second. */
  private void appendWithAPauseBeforeTheLast(int batches) {
    append(0, batches - 1);
    Programs.sleep(Duration.ofSeconds(1));
    append(batches - 1, batches);
  }

  private static List<String> read(ShardLog log, int batches) {
    log.seek(-1);
    List<String> read = new ArrayList<>();
    await(() -> {
      log.poll(50).forEach(stored -> read.add(stored.offset() + "=" + stored.batch().text()));
      return read.size() >= batches;
    });
    return read;
  }

  private static void assertLost(ShardLog log) {
    assertThatThrownBy(() -> await(() -> log.poll(50).size() > 1_000))
        .isInstanceOf(JournalLostException.class);
  }
}
