package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static dev.tidemark.kafka.Observe.commit;
import static dev.tidemark.kafka.Observe.committed;
import static dev.tidemark.kafka.Observe.header;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.merge.delivery.Tails;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Change;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plain batches on a real broker, and what a successor makes of those after the last commit. */
class TailsIT extends OnOneBroker {
  private Tails tails;

  @ParameterizedTest
  @EnumSource
  void eachRecordComesOnceThroughTwoTakeoversAndAZombie(Format format) {
    Lane lane = lane("orders", format);
    try (ShardLog first = owner(pipeline)) {
      commit(pipeline, first, 5);
      write(first, lane, 1, 3);
      await(() -> seqs("public.orders").size() == 3 && seqs("early").size() == 3);
      try (ShardLog second = owner(pipeline)) {
        assertThatThrownBy(
                () -> {
                  write(first, lane, 4, 4);
                  await(() -> first.poll(10).size() > 1);
                })
            .hasMessageContaining("another node");
        write(second, lane, 1, 5);
        await(() -> seqs("public.orders").contains(5L) && seqs("early").contains(5L));
      }
    }
    try (ShardLog third = owner(pipeline)) {
      assertThat(tails.lastPos()).isEqualTo(50);
      write(third, lane, 1, 7);
      assertThat(tails.broken()).isEmpty();
      commit(pipeline, third, 70);
    }
    assertThat(seqs("public.orders")).isEqualTo(seqs("early")).isEqualTo(upTo(7));
  }

  @Test
  void aTailMayEndWithinASegment() {
    Lane lane = lane("orders", Format.JSON);
    Segment rows = Samples.segments(1, Samples.images(10)).getFirst();
    try (ShardLog first = owner(pipeline)) {
      commit(pipeline, first, 5);
      Segment part = Samples.segments(1, Samples.images(4)).getFirst();
      first.output().rows(lane, 1, 10, part, false, RecordFlags.MORE);
      first.flush();
      await(() -> seqs("public.orders").size() == 4);
    }
    try (ShardLog second = owner(pipeline)) {
      second.output().rows(lane, 1, 10, rows, false, RecordFlags.LAST);
      commit(pipeline, second, 10);
    }
    assertThat(Observe.emitted(pipeline, lane, 1, 99)).hasSize(10);
    assertThat(seqs("public.orders")).isEqualTo(upTo(10));
  }

  @Test
  void withheldRecordsNeedTheirCommitAndPlainOnesFollowIt() {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog first = owner(pipeline)) {
      commit(pipeline, first, 5);
      first.output().withhold();
      write(first, lane, 1, 2);
      commit(pipeline, first, 20);
      write(first, lane, 3, 3);
      await(() -> seqs("public.orders").size() == 3);
      first.output().withhold();
      first.output().change(lane, insert(99, 40, image("lost")), RecordFlags.LAST);
      first.flush();
      await(() -> endOffset(name + ".public.orders") == 6);
    }
    try (ShardLog second = owner(pipeline)) {
      write(second, lane, 3, 4);
      commit(pipeline, second, 40);
    }
    assertThat(seqs("public.orders")).isEqualTo(upTo(4));
  }

  @ParameterizedTest
  @EnumSource
  void aDeletedTailGivesItsTableUp(Format format) throws Exception {
    Lane lane = lane("orders", format);
    try (ShardLog first = owner(pipeline)) {
      commit(pipeline, first, 5);
      write(first, lane, 1, 2);
      await(() -> seqs("public.orders").size() == 2);
    }
    var all =
        Map.of(new TopicPartition(name + ".public.orders", 0), RecordsToDelete.beforeOffset(-1));
    admin.deleteRecords(all).all().get();
    try (ShardLog second = owner(pipeline)) {
      write(second, lane, 1, 3);
      assertThat(tails.broken()).containsExactly("public.orders");
      commit(pipeline, second, 30);
    }
    assertThat(seqs("public.orders")).isEmpty();
  }

  @Test
  void anOwnerThatKeepsToTransactionsStillReadsTheTail() {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog first = owner(pipeline)) {
      assertThat(first.isPlain()).isTrue();
      commit(pipeline, first, 5);
      write(first, lane, 1, 2);
      await(() -> seqs("public.orders").size() == 2);
    }
    // 0.3.0 reads the versions 1 and 2.
    assertThat(committed(pipeline, name + "._checkpoints", 0))
        .anyMatch(record -> record.value()[0] == 3);
    var always = new KafkaOptions(name, broker.bootstrap(), Map.of(), 2, false, true, false);
    try (Pipeline careful = Pipeline.open(always);
        ShardLog second = owner(careful)) {
      assertThat(second.isPlain()).isFalse();
      write(second, lane, 1, 3);
      commit(pipeline, second, 30);
    }
    assertThat(seqs("public.orders")).isEqualTo(upTo(3));
  }

  @Test
  void aZombieGetsNothingIntoATopicThatWasMadeAgain() throws Exception {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog first = owner(pipeline)) {
      commit(pipeline, first, 5);
      try (ShardLog second = owner(pipeline)) {
        write(second, lane, 1, 3);
        commit(pipeline, second, 30);
        makeAgain(lane);
        assertThatThrownBy(
                () -> {
                  write(first, lane, 1, 3);
                  await(() -> first.poll(10).size() > 1);
                })
            .hasMessageContaining("another node");
      }
    }
    assertThat(seqs("public.orders")).isEmpty();
  }

  @Test
  void aNewTablesFirstRecordsDoNotComeAgainInATopicThatWasMadeAgain() throws Exception {
    Lane lane;
    try (ShardLog first = pipeline.openShard(0, "node")) {
      first.recover();
      first.readTails(List.of());
      lane = lane("orders", Format.JSON);
      first.output().withhold();
      first.output().schema(lane, 1, 5);
      commit(pipeline, first, 5);
      write(first, lane, 1, 2);
      await(() -> seqs("public.orders").size() == 2);
    }
    makeAgain(lane);
    try (ShardLog second = owner(pipeline)) {
      write(second, lane, 1, 3);
      commit(pipeline, second, 30);
      assertThat(seqs("public.orders")).isEmpty();
      assertThat(tails.broken()).containsExactly("public.orders");
    }
  }

  @Test
  void aTopicThatIsUsedAgainHasItsTailAtItsEnd() throws Exception {
    Lane lane = lane("orders", Format.JSON);
    try (ShardLog earlier = owner(pipeline)) {
      write(earlier, lane, 1, 2);
      commit(pipeline, earlier, 20);
    }
    var all =
        Map.of(new TopicPartition(name + ".public.orders", 0), RecordsToDelete.beforeOffset(-1));
    admin.deleteRecords(all).all().get();
    try (ShardLog first = pipeline.openShard(0, "node")) {
      first.recover();
      first.readTails(List.of());
      first.output().withhold();
      first.output().schema(lane, 3, 25);
      commit(pipeline, first, 25);
    }
    try (ShardLog second = owner(pipeline)) {
      write(second, lane, 3, 4);
      assertThat(tails.broken()).isEmpty();
      commit(pipeline, second, 40);
    }
    await(() -> seqs("public.orders").equals(List.of(3L, 4L)));
  }

  private void makeAgain(Lane lane) throws Exception {
    String topic = lane.capture().placement().topic();
    admin.deleteTopics(List.of(topic)).all().get();
    await(() -> !Futures.await("list topics", admin.listTopics().names()).contains(topic));
    pipeline.createTopics(List.of(lane.capture().placement()));
  }

  private ShardLog owner(Pipeline on) {
    ShardLog log = on.openShard(0, "node");
    log.recover();
    tails = log.readTails(List.of(Samples.placement(name, "orders", 0)));
    tails.beginAfter(Cursor.after(5));
    return log;
  }

  private static void write(ShardLog log, Lane lane, long firstSeq, long lastSeq) {
    for (long seq = firstSeq; seq <= lastSeq; seq++) {
      Change change = insert(seq, 10 * seq, image("" + seq));
      log.output().change(lane, change, RecordFlags.LAST);
      log.output().early(lane, change);
    }
    log.flush();
  }

  private List<Long> seqs(String topic) {
    return committed(pipeline, name + "." + topic, 0).stream()
        .map(record -> Long.parseLong(header(record, "seq")))
        .toList();
  }

  private static List<Long> upTo(long last) {
    return LongStream.rangeClosed(1, last).boxed().toList();
  }
}
