package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.KnownIssue;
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
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.shard.KafkaShardLog;
import dev.tidemark.kafka.shard.LastCommit;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.local.Broker;
import dev.tidemark.merge.delivery.Findings;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.shard.JournalLostException;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes commit markers in some of a transaction's partitions, and has a fence abort the rest. */
class TornCommitIT {
  private static final AtomicInteger PIPELINES = new AtomicInteger();
  private static final int SUBSETS = 1 << 5;
  private static final int ALL_BUT_THE_TABLE = 0b01111;
  private static Broker broker;

  private final String name = "p" + PIPELINES.incrementAndGet();
  private final TopicNames names = new TopicNames(name);
  private final Placement table = Samples.placement(name, "t", 0);
  private final Lane lane = new Lane(Samples.capture(table, Format.JSON), 0);
  private final TopicPartition output = new TopicPartition(table.topic(), 0);
  private final List<TopicPartition> partitions =
      List.of(
          names.partition(Topic.CHECKPOINTS, 0),
          names.partition(Topic.PROGRESS, 0),
          names.partition(Topic.SCHEMAS, 0),
          names.partition(Topic.EARLY, 0),
          output);
  private final KafkaOptions options =
      new KafkaOptions(name, broker.bootstrap(), Map.of("request.timeout.ms", "5000"), 1, false);
  @AutoClose private final Pipeline pipeline = Pipeline.open(options);
  @AutoClose private final Clients clients = new Clients(options);
  @AutoClose private final BrokerClient brokerClient = clients.brokerClient("test");

  @BeforeAll
  static void startBroker(@TempDir Path directory) {
    var settings = Map.of("authorizer.class.name", DoomedCommits.class.getName());
    broker = Brokers.startCluster(directory, 1, settings).getFirst();
  }

  @AfterAll
  static void stopBroker() {
    broker.close();
  }

  @BeforeEach
  void createTable() {
    pipeline.create();
    pipeline.catalog().add(List.of(new Catalog.Route(1, table)));
    ByHand.createTopics(pipeline, List.of(table));
  }

  @Test
  void everyTearIsFinishedAndSoIsATornRepair() {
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
  }

  @Test
  void anUnansweredCommitIsAskedForAgainAndALateCopyOfItCommitsNothingMore() {
    try (var log = (KafkaShardLog) pipeline.openShard(0, DoomedCommits.UNHEARD)) {
      var coordinator = new TransactionCoordinator(brokerClient, names.transactionalId(0));
      var first = coordinator.presentState();
      insert(log, 1);
      commit(log, 1);
      insert(log, 2);
      log.flush();
      Observe.await(() -> {
        var _ = log.poll(0);
        return new Fetches(brokerClient, () -> {}).end(output) == 3;
      });

      var lateCopy =
          new EndTxnRequestData()
              .setTransactionalId(first.transactionalId())
              .setProducerId(first.producerId())
              .setProducerEpoch((short) first.producerEpoch())
              .setCommitted(true);
      var _ =
          coordinator.ask(
              new EndTxnRequest.Builder(lateCopy, false), brokerClient.retries("commit"));
    }

    takeOverAt(1);
    assertOutput(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {DoomedCommits.BLIND, DoomedCommits.WRITER})
  void aTornCommitWaitsForADenialToEnd(String node) {
    tear(1, ALL_BUT_THE_TABLE);
    try (ShardLog log = pipeline.openShard(0, node)) {
      assertThatThrownBy(log::recover).hasMessageContaining(table.topic());
    }

    takeOverAt(1);
    assertOutput(1);
  }

  @Test
  void abortedRecordsThatExpireFirstFailTheirTable() {
    tear(1, ALL_BUT_THE_TABLE);
    restartAndExpire();
    assertThat(findings().holes().topics()).containsExactly(table.topic());
  }

  @Test
  void aDeathBeforeATransactionsFirstWriteWaitsForNoDenial() {
    endBeforeAWrite();
    try (ShardLog log = pipeline.openShard(0, DoomedCommits.BLIND)) {
      assertThat(log.recover()).isPresent();
    }
  }

  @Test
  void aDeathBeforeATransactionsFirstWriteLetsTheLastCommitExpire() {
    endBeforeAWrite();
    restartAndExpire();
    takeOverAt(1);
  }

  private void endBeforeAWrite() {
    try (ShardLog log = open(DoomedCommits.BRIEF)) {
      insert(log, 1);
      Observe.commit(pipeline, log, 1);
      commitAndFail(log, 2);
    }
  }

  private void restartAndExpire() {
    pipeline.openShard(0, "fence").close();
    broker.restart();
    expire();
  }

  private void expire() {
    var all = Map.of(output, RecordsToDelete.beforeOffset(-1));
    Futures.await("expire", clients.admin().deleteRecords(all).all());
  }

  @Test
  void aLateMarkerAmongACommitsRecordsFinishesIt() {
    try (var log = (KafkaShardLog) pipeline.openShard(0, DoomedCommits.NODE)) {
      insert(log, 1);
      markLate(log, output);
      insert(log, 2);
      commitAndFail(log, 2);
    }

    takeOverAt(2);
    assertOutput(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void whatALateMarkerHasCommittedIsLeftOutByEachSuccessor(int earlier) {
    leaveAhead(earlier);
    try (ShardLog log = open("brief")) {
      insert(log, earlier + 1);
      commit(log, earlier + 1);
    }
    try (ShardLog log = open("successor")) {
      for (int pos = earlier + 1; pos <= 3; pos++) {
        insert(log, pos);
        commit(log, pos);
      }
      Observe.commit(pipeline, log, 3);
    }
    takeOverAt(3);
    assertOutput(3);
  }

  @Test
  void whatALateMarkerHasCommittedIsLeftOutOfABatchThatGoesOn() {
    leaveAhead(1);
    goOn(2, 5);
  }

  @Test
  void aSuccessorThatMakesOtherRecordsThanALateMarkerHasCommittedTakesItsJournalForLost() {
    leaveAhead(2);
    try (KafkaShardLog log = open("successor")) {
      log.output().change(lane, Samples.insert(3, 3, row(4)), RecordFlags.LAST);
      commit(log, 3);
      assertThatThrownBy(() -> log.poll(0)).isInstanceOf(JournalLostException.class);
    }
    takeOverAt(2);
  }

  @Test
  void aJournalThatEndsBeforeWhatALateMarkerHasCommittedIsTakenForLost() {
    leaveAhead(2);
    try (ShardLog log = open("successor")) {
      log.seek(0);
      assertThatThrownBy(() -> log.poll(0)).isInstanceOf(JournalLostException.class);
    }
  }

  @Test
  void anElectionAfterALateMarkerStopsNoShard() {
    leaveAhead(1);
    broker.restart();
    goOn(2, 4);
  }

  @Test
  @KnownIssue("a partition's first write has no intent, so it looks like lost checkpoints")
  void anElectionAfterALateMarkerAtAPartitionsFirstWriteStopsNoShard() {
    leaveAhead(0);
    broker.restart();

    assertThat(findings().overtaken()).isEmpty();
  }

  @Test
  @KnownIssue("only the records of tables and of early are left out after a late marker")
  void aSchemaThatALateMarkerHasCommittedComesOnce() {
    TopicPartition schemas = names.partition(Topic.SCHEMAS, 0);
    try (KafkaShardLog log = open("owner")) {
      commitWhole(log, 0);
      log.output().schema(lane, 1, 1);
      markLate(log, schemas);
    }
    try (ShardLog log = open("successor")) {
      log.output().schema(lane, 1, 1);
      commitWhole(log, 1);
    }

    assertThat(Observe.committed(pipeline, schemas.topic(), 0)).hasSize(1);
  }

  @Test
  void aTableFailsIfItsPartMayHaveBeenTheOnlyCommittedOneAndHasExpired() {
    tear(1, SUBSETS - 1);
    takeOverAt(1);
    tear(2, SUBSETS - 1 - ALL_BUT_THE_TABLE);
    pipeline.openShard(0, "fence").close();
    expire();

    assertEachOwnerFindsAHole();
  }

  @Test
  void aTableFailsIfItsExpiredPartHeldItsFirstRecords() {
    try (ShardLog log = open("owner")) {
      commitWhole(log, 0);
    }
    tear(1, SUBSETS - 1 - ALL_BUT_THE_TABLE);
    restartAndExpire();

    assertEachOwnerFindsAHole();
  }

  private void assertEachOwnerFindsAHole() {
    for (int owners = 0; owners < 2; owners++) {
      assertThat(findings().holes().tables()).containsExactly("public.t");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, true", "15, true", "16, true", "31, false"})
  void anUpgradeFindsATearWithoutFinishingIt(int committedIn, boolean isTorn) {
    try (ShardLog log = open("owner")) {
      commitWhole(log, 1);
    }
    tear(2, committedIn);
    pipeline.openShard(0, "fence").close();
    Topics topics = new Topics(options, clients);
    TopicPartition checkpoints = partitions.getFirst();
    long end = topics.extent(checkpoints).end();

    LastCommit last = LastCommit.read(brokerClient, topics, checkpoints, end).orElseThrow();

    assertThat(last.isTorn()).isEqualTo(isTorn);
    assertThat(topics.extent(checkpoints).end()).isEqualTo(end);
  }

  @Test
  void aFirstWriteThatTheCheckpointsMayHaveLostStopsEachOwner() {
    leaveAhead(0);
    broker.restart();

    for (int owners = 0; owners < 2; owners++) {
      assertThat(findings().overtaken()).containsExactly(table.topic());
    }
  }

  @Test
  void parkedRecordsThatALateMarkerHasCommittedStopNoShard() {
    parkAroundLateMarkers();
    try (ShardLog log = open("successor")) {
      commitWhole(log, 3);
    }
    assertOutput(3);
  }

  private void parkAroundLateMarkers() {
    for (int pos = 1; pos <= 3; pos++) {
      try (KafkaShardLog log = open(DoomedCommits.READER)) {
        insert(log, pos);
        commitWhole(log, pos);
        if (pos < 3) {
          insert(log, pos + 1);
          markLate(log, names.partition(Topic.PARKED, 0));
        }
      }
    }
  }

  @Test
  void drainedRecordsThatALateMarkerHasCommittedAreLeftOut() {
    try (ShardLog log = open(DoomedCommits.READER)) {
      insert(log, 1);
      commitWhole(log, 1);
    }
    try (KafkaShardLog log = open("owner")) {
      insert(log, 2);
      log.flush();
      Observe.await(() -> new Fetches(brokerClient, () -> {}).end(output) == 2);
      markLate(log, output);
    }
    goOn(2, 3);
  }

  @Test
  void aDeniedPartMayBeTheOnlyCommittedOne() {
    tear(1, SUBSETS - 1);
    tear(2, SUBSETS - 1 - ALL_BUT_THE_TABLE);
    try (ShardLog log = open(DoomedCommits.BLIND)) {
      insert(log, 2);
      insert(log, 3);
      commitWhole(log, 3);
    }
    goOn(4, 4);
  }

  private void goOn(int first, int last) {
    try (ShardLog log = open("successor")) {
      IntStream.rangeClosed(first, last).forEach(pos -> insert(log, pos));
      commitWhole(log, last);
    }
    takeOverAt(last);
    assertOutput(last);
  }

  private void commitWhole(ShardLog log, int pos) {
    AtomicBoolean committed = new AtomicBoolean();
    log.afterNextCommit(() -> committed.set(true));
    commit(log, pos);
    List<TopicPartition> all = new ArrayList<>(partitions);
    all.add(names.partition(Topic.PARKED, 0));
    Observe.await(() -> committed.get() && leftOpen(all).isEmpty());
  }

  @Test
  void aPlaceThatALateMarkerCommitsWithoutItsOffsetsDoesNotCount() {
    try (ShardLog log = open("owner")) {
      Observe.commit(pipeline, log, 1);
      Observe.commit(pipeline, log, 2);
    }
    try (var producer = beginByHand()) {
      for (var first : Observe.committed(pipeline, names.of(Topic.CHECKPOINTS), 0).subList(0, 3)) {
        var _ = producer.send(new ProducerRecord<>(first.topic(), 0, first.key(), first.value()));
      }
      producer.commitTransaction();
    }

    takeOverAt(2);
  }

  private KafkaProducer<byte[], byte[]> beginByHand() {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("transactional.id", names.transactionalId(0));
    var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  /** Of three records, so many are in a whole commit, and a late marker commits the others. */
  private void leaveAhead(int earlier) {
    try (KafkaShardLog log = open("owner")) {
      IntStream.rangeClosed(1, earlier).forEach(pos -> insert(log, pos));
      commitWhole(log, earlier);
      IntStream.rangeClosed(earlier + 1, 3).forEach(pos -> insert(log, pos));
      markLate(log, output);
    }
  }

  private void markLate(KafkaShardLog log, TopicPartition in) {
    log.flush();
    Observe.await(() -> !leftOpen(List.of(in)).isEmpty());
    leftOpen(List.of(in)).forEach(open -> new TransactionMarkers(brokerClient).write(open, true));
  }

  private KafkaShardLog open(String node) {
    var log = (KafkaShardLog) pipeline.openShard(0, node);
    var _ = log.recover();
    assertThat(log.takeOver(List.of(table)).overtaken()).isEmpty();
    return log;
  }

  private Findings findings() {
    try (ShardLog log = pipeline.openShard(0, "successor")) {
      assertThat(log.recover()).isPresent();
      return log.takeOver(List.of(table));
    }
  }

  private void insert(ShardLog log, int pos) {
    log.output().change(lane, Samples.insert(pos, pos, row(pos)), RecordFlags.LAST);
  }

  private void commit(ShardLog log, int pos) {
    byte[] saved = String.valueOf(pos).getBytes(UTF_8);
    log.commit(
        saved,
        saved,
        Fixtures.report(0, 0, pos, 0, 0, true, List.of(Samples.live(lane.capture(), pos))));
  }

  private void commitAndFail(ShardLog log, int pos) {
    commit(log, pos);
    assertThatThrownBy(() -> Observe.await(() -> !log.poll(0).isEmpty()))
        .isInstanceOf(PipelineException.class);
  }

  private void assertOutput(long last) {
    assertThat(Observe.committed(pipeline, table.topic(), 0))
        .extracting(TornCommitIT::pos)
        .isEqualTo(LongStream.rangeClosed(1, last).boxed().toList());
  }

  private void tear(int pos, int subset) {
    try (ShardLog log = pipeline.openShard(0, DoomedCommits.NODE)) {
      log.output().schema(lane, pos, pos);
      insert(log, pos);
      log.output().early(lane, Samples.insert(pos, pos, row(pos)));
      commitAndFail(log, pos);
    }
    commitIn(subset);
  }

  private void tearRepair(int subset) {
    try (ShardLog log = pipeline.openShard(0, DoomedCommits.NODE)) {
      assertThatThrownBy(log::finishCommit).hasMessageContaining("commit for");
    }
    commitIn(subset);
  }

  private Set<TransactionMarkers.Open> leftOpen(List<TopicPartition> in) {
    var state = new TransactionCoordinator(brokerClient, names.transactionalId(0)).state();
    return new TransactionMarkers(brokerClient).missing(in, state.producerId());
  }

  private void commitIn(int subset) {
    TransactionMarkers markers = new TransactionMarkers(brokerClient);
    leftOpen(partitions).stream()
        .filter(open -> (subset & (1 << partitions.indexOf(open.partition()))) != 0)
        .forEach(open -> markers.write(open, true));
  }

  private void takeOverAt(int pos) {
    try (ShardLog log = pipeline.openShard(0, "successor")) {
      Slice saved = Slice.utf8(String.valueOf(pos));
      assertThat(log.recover()).contains(new ShardLog.Saved(saved, saved));
      Findings findings = log.takeOver(List.of(table));
      assertThat(findings.holes()).isEqualTo(Holes.NONE);
      assertThat(findings.overtaken()).isEmpty();
    }
  }

  private void assertEachOnce() {
    for (TopicPartition partition : partitions.subList(1, partitions.size())) {
      assertThat(Observe.committed(pipeline, partition.topic(), 0))
          .as(partition.topic())
          .extracting(TornCommitIT::pos)
          .isEqualTo(LongStream.range(1, SUBSETS).boxed().toList());
    }
    assertThat(Observe.committed(pipeline, table.topic(), 0))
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
