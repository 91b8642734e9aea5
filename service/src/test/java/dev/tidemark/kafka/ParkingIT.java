package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.commit;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two tables share a partition, which finds one record of the first too large. */
class ParkingIT extends OnOneBroker {
  /** Enough for several batches in flight at once, before and after the refused record. */
  private static final int MANY = 4000;

  private final Random random = new Random(1);
  private Lane large;
  private Lane other;
  private long pos;

  @BeforeEach
  void limitTheTopic() throws Exception {
    large = shared("large");
    other = shared("other");
    ByHand.createTopics(pipeline, placements());
    limit(200_000);
  }

  @Test
  void eachRecordArrivesOnceAndInOrderAcrossATakeover() throws Exception {
    try (ShardLog first = owner()) {
      commit(pipeline, first, ++pos, Samples.live(large.capture(), 0));
      for (int seq = 1; seq <= MANY; seq++) {
        write(first, large, seq, seq == MANY / 2 ? 1_000_000 : 6000);
        write(first, other, seq, 6000);
      }
      commit(pipeline, first, ++pos, Samples.live(large.capture(), MANY));

      Observe.await(() -> seqs(other).size() == MANY);
      assertThat(seqs(large)).isEqualTo(upTo(MANY / 2 - 1));
      LaneProgress shown = pipeline.progress().lanes(large.capture().placement()).getFirst();
      assertThat(shown.state()).isEqualTo(TableState.FAILED);
      assertThat(List.of(shown.seq(), shown.eventsTo())).containsExactly(0L, 1L);
    }
    try (ShardLog second = owner()) {
      write(second, large, MANY + 1, 10);
      write(second, other, MANY + 1, 10);
      commit(pipeline, second, ++pos);
      limit(2_000_000);
      drain(second);
      Observe.await(() -> parkedOffset(OffsetSpec.earliest()) == parkedOffset(OffsetSpec.latest()));
    }

    Observe.await(() -> seqs(large).size() > MANY);
    assertThat(seqs(large)).isEqualTo(seqs(other)).isEqualTo(upTo(MANY + 1));
  }

  @Test
  void aLargeRecordArrivesThoughItsMergerIsAlwaysAtWorkOnALargeRow() throws Exception {
    String text = noise(1_000_000) + "x".repeat(60 << 20);
    assertThat(LargeRowLock.isLarge(text.length() - (4 << 20))).isTrue();
    try (ShardLog log = owner()) {
      log.output().change(large, insert(1, 1, image("1", text)), RecordFlags.LAST);
      commit(pipeline, log, ++pos);
      assertThat(log.parkedTables()).isNotEmpty();
      limit(4_000_000);

      Observe.await(() ->
          LargeRowLock.step(() -> {
            LargeRowLock.acquire();
            commit(pipeline, log, ++pos);
            return log.parkedTables().isEmpty();
          }));
    }

    Observe.await(() -> seqs(large).equals(List.of(1L)));
  }

  @Test
  void onlyWhatCameBeforeADiscardIsGivenUp() {
    try (ShardLog log = owner()) {
      write(log, large, 1, 10);
      write(log, large, 2, 1_000_000);
      write(log, large, 3, 10);
      log.output().discard(large.capture().placement(), 0);
      write(log, large, 100, 10);
      commit(pipeline, log, ++pos);
      assertThat(log.parkedTables()).isEmpty();
    }

    Observe.await(() -> seqs(large).equals(List.of(1L, 100L)));
  }

  @Test
  void lostParkedRecordsAreAHoleInTheirTable() throws Exception {
    try (ShardLog first = owner()) {
      write(first, large, 1, 1_000_000);
      commit(pipeline, first, ++pos);
    }
    var parked = new TopicPartition(name + "._parked", 0);
    admin.deleteRecords(Map.of(parked, RecordsToDelete.beforeOffset(1))).all().get();

    try (ShardLog second = pipeline.openShard(0, "node")) {
      second.recover();
      assertThat(second.takeOver(placements()).holes().tables()).containsExactly("public.large");
    }
    assertThat(pipeline.destroy(false)).contains(name + "._parked", name + "._checkpoints");
  }

  private long parkedOffset(OffsetSpec which) {
    var parked = new TopicPartition(name + "._parked", 0);
    return Futures.await("look", admin.listOffsets(Map.of(parked, which)).partitionResult(parked))
        .offset();
  }

  private void drain(ShardLog log) {
    Observe.await(() -> {
      commit(pipeline, log, ++pos);
      return log.parkedTables().isEmpty();
    });
  }

  private Lane shared(String table) {
    var placement =
        new Placement(new TableName("public", table), name + ".tables", true, List.of(0));
    return new Lane(Samples.capture(placement, Format.JSON), 0);
  }

  private List<Placement> placements() {
    return List.of(large.capture().placement(), other.capture().placement());
  }

  private ShardLog owner() {
    ShardLog log = pipeline.openShard(0, "node");
    log.recover();
    assertThat(log.takeOver(placements()).holes().topics()).isEmpty();
    return log;
  }

  private void write(ShardLog log, Lane lane, long seq, int bytes) {
    log.output().change(lane, insert(seq, seq, image("1", noise(bytes))), RecordFlags.LAST);
  }

  private String noise(int bytes) {
    byte[] noise = new byte[bytes];
    random.nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise);
  }

  private void limit(int bytes) throws Exception {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, name + ".tables");
    var set =
        new AlterConfigOp(
            new ConfigEntry("max.message.bytes", "" + bytes), AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(topic, List.of(set))).all().get();
    Observe.await(() ->
        Futures.await("look", admin.describeConfigs(List.of(topic)).all())
            .get(topic)
            .get("max.message.bytes")
            .value()
            .equals("" + bytes));
  }

  private List<Long> seqs(Lane lane) {
    return Observe.committed(pipeline, name + ".tables", 0).stream()
        .filter(record -> Observe.header(record, "table").equals(lane.capture().name().toString()))
        .map(record -> Long.parseLong(Observe.header(record, "seq")))
        .toList();
  }

  private static List<Long> upTo(long last) {
    return LongStream.rangeClosed(1, last).boxed().toList();
  }
}
