package dev.tidemark.kafka;

import static dev.tidemark.kafka.Observe.await;
import static dev.tidemark.kafka.Observe.commit;
import static dev.tidemark.output.Samples.image;
import static dev.tidemark.output.Samples.insert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.shard.KafkaShardLog;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.delivery.Findings;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.shard.JournalLostException;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Partitions are put back to older copies, as by an unclean election. Each case has a pipeline of
 * its own, so that they can share the broker's restarts.
 */
class PartitionGoesBackIT {
  @TempDir private Path directory;
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private Broker broker;

  @BeforeEach
  void startBroker() {
    broker = Brokers.start(directory.resolve("broker"));
    opened.push(broker);
  }

  @Test
  void nothingIsCommittedOnTopOfAHoleAndNothingTwice() throws Exception {
    Case stopped = new Case("stopped", "public.t");
    Case running = new Case("running", "public.t");
    Case forgetful = new Case("forgetful", "_checkpoints");
    Case untouched = new Case("untouched", "_staging");
    List<Case> all = List.of(stopped, running, forgetful, untouched);
    all.forEach(one -> one.takeOver().commitUpTo(1, 2));
    all.forEach(one -> await(() -> one.seqs().size() == 2));
    all.forEach(one -> one.takeOver());
    copy(all);
    all.forEach(one -> one.takeOver().commitUpTo(3, 4));
    all.forEach(one -> await(() -> one.seqs().size() == 4));
    running.takeOver();
    putBack(all);

    for (int takeovers = 0; takeovers < 6; takeovers++) {
      assertThat(stopped.takeOver().findings.holes().tables()).containsExactly("public.t");
    }

    // These records fill the partition up beyond the saved offset.
    assertThatThrownBy(() -> running.commitUpTo(5, 20))
        .hasMessageContaining("lost its last records");
    assertThat(running.takeOver().findings.holes().tables()).containsExactly("public.t");
    assertThat(running.seqs()).containsExactly(1L, 2L);

    // With those records goes all that the partition shows of the hole.
    running.deleteRecords();
    assertThat(running.takeOver().findings.holes().tables()).containsExactly("public.t");
    running.answerWith(21);
    assertThat(running.takeOver().findings.holes()).isEqualTo(Holes.NONE);

    assertThat(forgetful.takeOver().findings.overtaken()).containsExactly(forgetful.table.topic());
    untouched.takeOver().commitUpTo(5, 5);
    await(() -> untouched.seqs().contains(5L));
    assertThat(untouched.seqs()).containsExactly(1L, 2L, 3L, 4L, 5L);
    assertThat(untouched.findings.holes().tables()).isEmpty();
    assertThat(untouched.findings.overtaken()).isEmpty();
  }

  @Test
  void abortedRecordsThatExpireUnseenAreAHoleOnlyAfterAnElection() throws Exception {
    Case one = new Case("expired", "public.t");
    one.takeOver().answerWith(1);
    Lane lane = new Lane(Samples.capture(one.table, Format.JSON), 0);
    one.log.output().change(lane, insert(2, 20, image("2")), RecordFlags.LAST);
    ((KafkaShardLog) one.log).flush();
    one.abortAndExpire(3);
    assertThat(one.takeOver().findings.holes()).isEqualTo(Holes.NONE);

    copy(List.of(one));
    one.takeOver().answerWith(2);
    one.takeOver();
    putBack(List.of(one));
    assertThatThrownBy(() -> one.commitUpTo(3, 10)).hasMessageContaining("lost its last records");
    one.abortAndExpire(12);
    assertThat(one.takeOver().findings.holes().tables()).containsExactly("public.t");
  }

  @Test
  void aHoleThatIsFilledExactlyIsToldFromPartitionsThatHaveOnlyExpired() throws Exception {
    Case filled = new Case("filled", "public.t");
    Case idle = new Case("idle", "public.t");
    Case woken = new Case("woken", "public.t");
    List<Case> all = List.of(filled, idle, woken);
    all.forEach(one -> one.takeOver().answerWith(1));
    all.forEach(one -> one.takeOver());
    copy(List.of(filled));
    filled.takeOver().answerWith(2);
    filled.takeOver();
    putBack(List.of(filled));

    assertThatThrownBy(() -> filled.commitUpTo(3, 3)).hasMessageContaining("lost its last records");
    filled.abortAndExpire(3);
    assertThat(filled.takeOver().findings.holes().tables()).containsExactly("public.t");
    filled.answerWith(10);
    assertThat(filled.takeOver().findings.holes()).isEqualTo(Holes.NONE);

    idle.deleteRecords();
    assertThat(idle.takeOver().findings.holes()).isEqualTo(Holes.NONE);

    woken.deleteRecords();
    Lane lane = new Lane(Samples.capture(woken.table, Format.JSON), 0);
    woken.log.output().change(lane, insert(2, 20, image("2")), RecordFlags.LAST);
    ((KafkaShardLog) woken.log).flush();
    woken.abort(3);
    assertThat(woken.takeOver().findings.holes()).isEqualTo(Holes.NONE);
  }

  @Test
  void aHoleWhoseWriteAndIntentAreBothGoneIsFoundAfterAnOutageBeyondTheRetention()
      throws Exception {
    Case filled = new Case("filled", "public.t");
    Case brief = new Case("brief", "public.t", Map.of("topic.retention.ms", "86400000"));
    Case expired = new Case("expired", "public.t");
    List<Case> all = List.of(filled, brief, expired);
    all.forEach(one -> one.takeOver().answerWith(1));
    expired.deleteRecords();
    all.forEach(one -> one.takeOver());
    copy(List.of(filled));
    filled.takeOver().answerWith(2);
    filled.takeOver();
    broker.close();
    Path checkpoints = directory.resolve("broker/data/filled._checkpoints-0");
    Programs.copy(checkpoints, directory.resolve("without-intent"));
    putBack(List.of(filled));

    assertThatThrownBy(() -> filled.commitUpTo(3, 3)).hasMessageContaining("lost its last records");
    filled.abort(3);
    broker.close();
    Programs.delete(checkpoints);
    Programs.copy(directory.resolve("without-intent"), checkpoints);
    broker.restart();
    filled.expireByRetention();
    expired.expireByRetention();
    brief.deleteRecords();

    assertThat(filled.takeOver().findings.holes().tables()).containsExactly("public.t");
    assertThat(filled.takeOver().findings.holes().tables()).containsExactly("public.t");
    assertThat(brief.takeOver().findings.holes()).isEqualTo(Holes.NONE);
    assertThat(expired.takeOver().findings.holes()).isEqualTo(Holes.NONE);
  }

  /** Kafka writes a commit's marker even to a partition that has refused all its records. */
  @Test
  void theMarkersOfRefusedRecordsFillNoHole() throws Exception {
    Case parked = new Case("parked", "public.t", Map.of("topic.max.message.bytes", "2000"));
    parked.takeOver().answerWith(1);
    copy(List.of(parked));
    parked.takeOver().answerWith(2);
    String noise = new BigInteger(80_000, new Random(1)).toString(36);
    Lane lane = new Lane(Samples.capture(parked.table, Format.JSON), 0);
    parked.log.output().change(lane, insert(3, 30, image(noise)), RecordFlags.LAST);
    parked.commitUntilItEndsAt(6);
    putBack(List.of(parked));

    assertThatThrownBy(() -> parked.commitUntilItEndsAt(6))
        .hasMessageContaining("lost its last records");
    assertThat(parked.takeOver().findings.holes().tables()).containsExactly("public.t");
    assertThat(parked.seqs()).containsExactly(1L);
  }

  @Test
  void aLossInEarlyConcernsTheShardsTables() {
    Case early = new Case("copying", "early");
    early.takeOver().commitEarly(1);
    copy(List.of(early));
    early.takeOver().commitEarly(2);
    putBack(List.of(early));

    assertThat(early.takeOver().findings.holes()).isEqualTo(new Holes(Set.of(), Set.of(), true));
  }

  @Test
  void aLostSchemaStopsTheShardHoweverManyMarkersAreLeft() {
    Case one = new Case("described", "schemas").takeOver();
    for (int seq = 1; seq <= 3; seq++) {
      one.describe(seq);
    }
    copy(List.of(one));
    one.describe(4);
    putBack(List.of(one));

    for (int takeovers = 0; takeovers < 2; takeovers++) {
      assertThatThrownBy(one::takeOver)
          .isInstanceOf(JournalLostException.class)
          .hasMessageContaining("lost records of described.schemas");
    }
  }

  @Test
  void aLossInADroppedTablesTopicConcernsTheNextOfThatName() {
    Case dropped = new Case("dropped", "public.t");
    dropped.takeOver().commitUpTo(1, 2);
    copy(List.of(dropped));
    dropped.takeOver().commitUpTo(3, 4);
    await(() -> dropped.seqs().size() == 4);
    dropped.takeOver(List.of());
    commit(dropped.pipeline, dropped.log, 45);
    putBack(List.of(dropped));

    assertThat(dropped.takeOver(List.of()).findings.holes().topics())
        .containsExactly(dropped.table.topic());
    assertThat(dropped.takeOver().findings.holes().tables()).containsExactly("public.t");
  }

  @Test
  void aForgottenTableIsWatchedThroughTakeoversAndFoundByItsTopic() {
    List<Case> cases = List.of(new Case("gone", "public.t"));
    cases.forEach(one -> one.takeOver().commitUpTo(1, 2));
    cases.forEach(one -> await(() -> one.seqs().size() == 2));
    copy(cases);
    for (Case one : cases) {
      one.takeOver().commitUpTo(3, 4);
      one.forget(4);
      for (int pos = 50; pos < 53; pos++) {
        assertThat(one.takeOver(List.of()).findings.holes()).isEqualTo(Holes.NONE);
        commit(one.pipeline, one.log, pos);
      }
    }
    putBack(cases);

    for (Case one : cases) {
      one.takeOver(List.of());
      Set<String> topics = one.takeOver(List.of()).findings.holes().topics();
      assertThat(topics).containsExactly(one.table.topic());
      assertThat(one.log.forgotten())
          .map(lane -> lane.capture().placement())
          .containsExactly(one.table);
    }
  }

  private void copy(List<Case> cases) {
    broker.close();
    cases.forEach(one -> Programs.copy(one.partition(), one.copy()));
    broker.restart();
  }

  private void putBack(List<Case> cases) {
    broker.close();
    for (Case one : cases) {
      Programs.delete(one.partition());
      Programs.copy(one.copy(), one.partition());
    }
    broker.restart();
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable one : opened) {
      one.close();
    }
  }

  private final class Case {
    private final Pipeline pipeline;
    private final Placement table;
    private final String folder;
    private ShardLog log;
    private Findings findings;
    private long idlePos = 1000;

    Case(String name, String goesBack) {
      this(name, goesBack, Map.of());
    }

    Case(String name, String goesBack, Map<String, String> properties) {
      pipeline = Pipeline.open(new KafkaOptions(name, broker.bootstrap(), properties, 1, false));
      opened.push(pipeline);
      pipeline.create();
      table = Samples.placement(name, "t", 0);
      pipeline.catalog().add(List.of(new Catalog.Route(7, table)));
      ByHand.createTopics(pipeline, List.of(table));
      folder = name + "." + goesBack + "-0";
    }

    Path partition() {
      return directory.resolve("broker/data").resolve(folder);
    }

    Path copy() {
      return directory.resolve(folder);
    }

    Case takeOver() {
      return takeOver(List.of(table));
    }

    Case takeOver(List<Placement> started) {
      log = pipeline.openShard(0, "node");
      opened.push(log);
      log.recover();
      findings = log.takeOver(started);
      return this;
    }

    void commitUpTo(long firstSeq, long lastSeq) {
      Lane lane = new Lane(Samples.capture(table, Format.JSON), 0);
      for (long seq = firstSeq; seq <= lastSeq; seq++) {
        log.output().change(lane, insert(seq, 10 * seq, image("" + seq)), RecordFlags.LAST);
      }
      commit(pipeline, log, 10 * lastSeq);
    }

    void commitUntilItEndsAt(long offset) throws Exception {
      var partition = new TopicPartition(table.topic(), 0);
      var latest = Map.of(partition, OffsetSpec.latest());
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker.bootstrap()))) {
        do {
          commit(pipeline, log, ++idlePos);
        } while (admin.listOffsets(latest).partitionResult(partition).get().offset() < offset);
      }
    }

    void answerWith(long seq) {
      commitUpTo(seq, seq);
      await(() -> seqs().contains(seq));
    }

    void abortAndExpire(long offset) throws Exception {
      abort(offset);
      deleteRecords();
    }

    /** The open transaction, once it has come so far. Whoever fences it looks at nothing. */
    void abort(long offset) throws Exception {
      var partition = new TopicPartition(table.topic(), 0);
      try (var consumer = Clients.stockConsumer(Map.of("bootstrap.servers", broker.bootstrap()))) {
        await(() -> consumer.endOffsets(List.of(partition)).get(partition) == offset);
        pipeline.openShard(0, "node").close();
        await(() -> consumer.endOffsets(List.of(partition)).get(partition) > offset);
      }
    }

    void deleteRecords() throws Exception {
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", broker.bootstrap()))) {
        var all = Map.of(new TopicPartition(table.topic(), 0), RecordsToDelete.beforeOffset(-1));
        admin.deleteRecords(all).all().get();
      }
    }

    void expireByRetention() throws Exception {
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, table.topic());
      var second =
          new AlterConfigOp(new ConfigEntry("retention.ms", "1000"), AlterConfigOp.OpType.SET);
      var partition = List.of(new TopicPartition(table.topic(), 0));
      Map<String, Object> properties = Map.of("bootstrap.servers", broker.bootstrap());
      try (Admin admin = Admin.create(properties);
          var consumer = Clients.stockConsumer(properties)) {
        admin.incrementalAlterConfigs(Map.of(topic, List.of(second))).all().get();
        await(() -> consumer.beginningOffsets(partition).equals(consumer.endOffsets(partition)));
      }
    }

    void forget(long lastSeq) {
      Capture capture = Samples.capture(table, Format.JSON);
      ShardProgress last =
          Fixtures.report(0, 1, 45, 0, 0, false, List.of(Samples.live(capture, lastSeq)));
      log.output().schema(new Lane(capture, 0, 0, last), lastSeq + 1, 45);
      commit(pipeline, log, 45);
    }

    void describe(long seq) {
      log.output().schema(new Lane(Samples.capture(table, Format.JSON), 0), seq, 10 * seq);
      commit(pipeline, log, 10 * seq);
    }

    void commitEarly(long seq) {
      Lane lane = new Lane(Samples.capture(table, Format.JSON), 0);
      log.output().early(lane, insert(seq, 10 * seq, image("" + seq)));
      commit(pipeline, log, 10 * seq);
    }

    List<Long> seqs() {
      return Observe.committed(pipeline, table.topic(), 0).stream()
          .map(record -> Long.parseLong(Observe.header(record, "seq")))
          .toList();
    }
  }
}
