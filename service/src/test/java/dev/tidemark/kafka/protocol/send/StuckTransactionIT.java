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
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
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
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Aborts a transaction in some partitions, as a dying coordinator can, and then has its commit
 * accepted. Kafka never completes that commit.
 */
class StuckTransactionIT {
  private static final AtomicInteger PIPELINES = new AtomicInteger();
  private static final int TIMEOUT_MILLIS = 900_000;
  private static Broker broker;

  private final String name = "p" + PIPELINES.incrementAndGet();
  private final TopicNames names = new TopicNames(name);
  private final String id = names.transactionalId(0);
  private final Placement table = Samples.placement(name, "t", 0);
  private final Lane lane = new Lane(Samples.capture(table, Format.JSON), 0);
  private final TopicPartition output = new TopicPartition(table.topic(), 0);
  private final TopicPartition checkpoints = names.partition(Topic.CHECKPOINTS, 0);
  private final List<TopicPartition> partitions =
      List.of(checkpoints, names.partition(Topic.PROGRESS, 0), output);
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

  /** Each bit says whether one partition has the abort marker. */
  @ParameterizedTest
  @ValueSource(ints = {0b001, 0b100, 0b011, 0b111})
  void aSuccessorGoesOnWithEachRecordOnce(int aborted) {
    commitAsNewOwner(1);
    leaveStuck(id, 2, aborted);

    int saved = aborted == 0b111 ? 1 : 2;
    try (ShardLog log = pipeline.openShard(0, "successor")) {
      assertThat(log.recover().orElseThrow().place().text()).isEqualTo(String.valueOf(saved));
    }
    for (int pos = saved + 1; pos <= 3; pos++) {
      commitAsNewOwner(pos);
    }
    assertThat(positions()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aShardOutlastsAnyNumberOfStuckIdsAndARestartOfKafka() {
    commitAsNewOwner(1);
    leaveStuck(id, 2, 0b100);
    open("successor").close();
    leaveStuck(id + "-spare", 3, 0b001);
    broker.restart();

    commitAsNewOwner(4);
    assertThat(positions()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void aNewEpochFinishesTheCommitOfAStuckId() {
    commitAsNewOwner(1);
    leaveStuck(id, 2, 0b100);

    try (ShardLog log = pipeline.openShard(0, "operator")) {
      log.finishCommit();
    }
    assertThat(positions()).containsExactly(1L, 2L);
  }

  @Test
  void anOwnerWhoseCommitSticksGivesUpAndTrimsNothing() {
    AtomicBoolean acted = new AtomicBoolean();
    try (KafkaShardLog log = open("owner")) {
      insert(log, 1);
      log.flush();
      Observe.await(() -> !leftOpen(id).isEmpty());
      abort(id, 0b100);
      log.afterNextCommit(() -> acted.set(true));
      commit(log, 1);

      assertThatThrownBy(() -> Observe.await(() -> !log.poll(0).isEmpty()))
          .hasMessageContaining("aborted part of a commit");
    }
    assertThat(acted).isFalse();
  }

  @Test
  void anOwnerThatWasPassedOverDoesNotGoOnWhenItsIdComesFree() throws Exception {
    Transactions first = stuckOwner();
    assertThat(fence().id()).isEqualTo(id + "-spare");
    assertThat(first.isCurrent(brokerClient)).isFalse();

    free();
    assertThatThrownBy(first::awaitCompletion).hasMessageContaining("another node");
  }

  /** Its successor has fenced none of its ids, so no question about those could stop it. */
  @Test
  void anOwnerWhoseIdsWereBothPassedOverDoesNotGoOnWhenTheyComeFree() throws Exception {
    var past = new ProducerFencer.Past(() -> Set.copyOf(partitions), Assertions::fail);
    var ids = new TransactionalIds(brokerClient, id, TIMEOUT_MILLIS, past);
    ids.confirmOwner();
    stick(ids.main());
    stick(ids.spare());
    assertThat(fence().id()).isEqualTo(id + "-spare-2");

    free();
    assertThat(ids.areAllHeld(brokerClient)).isTrue();
    assertThatThrownBy(ids::confirmOwner).hasMessageContaining("another node");
  }

  @Test
  void anOwnerRenewsItsIdsOnlyOnceTheMainOneIsFreeAndIfNobodyHasPassedOverThat() throws Exception {
    var past = new ProducerFencer.Past(() -> Set.copyOf(partitions), Assertions::fail);
    var ids = new TransactionalIds(brokerClient, id, TIMEOUT_MILLIS, past);
    stick(ids.main());
    assertThat(ids.renew()).isFalse();
    Transactions successor = fence();

    free();
    assertThatThrownBy(ids::renew).hasMessageContaining("another node");
    assertThat(successor.isCurrent(brokerClient)).isTrue();
  }

  @Test
  void anOwnerOfALaterIdIsFencedWhenTheEarlierOnesComeFree() throws Exception {
    var _ = stuckOwner();
    var _ = stuckOwner();
    Transactions third = fence();
    assertThat(third.id()).isEqualTo(id + "-spare-2");

    free();
    assertThat(fence().id()).isEqualTo(id);
    assertThatThrownBy(() -> third.join(List.of(checkpoints), () -> {}))
        .hasMessageContaining("another node");
  }

  /** The rival acts as one to whom a deposed coordinator has shown the main id as stuck. */
  @Test
  void anOwnerGivesWayToOneThatHasClaimedTheShardUnderALaterId() {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("transactional.id", id + "-spare");
    try (ShardLog log = pipeline.openShard(0, "owner");
        var rival =
            new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      rival.initTransactions();
      rival.beginTransaction();
      byte[] claim = "claim".getBytes(UTF_8);
      var _ = rival.send(new ProducerRecord<>(checkpoints.topic(), 0, claim, claim));
      rival.commitTransaction();

      assertThatThrownBy(log::recover).hasMessageContaining("another node has written");
    }
  }

  private Transactions fence() {
    var past = new ProducerFencer.Past(() -> Set.copyOf(partitions), Assertions::fail);
    return new Transactions(brokerClient, id, TIMEOUT_MILLIS, past);
  }

  private Transactions stuckOwner() {
    Transactions owner = fence();
    owner.join(List.of(output), () -> {});
    var batch = owner.number(output, EncodedBatch.of(Slice.utf8("aborted")));
    new Appends(brokerClient, owner.id(), () -> {}).append(Map.of(output, batch));
    abort(owner.id(), 0b100);
    owner.commit(Map.of());
    return owner;
  }

  /** A coordinator that starts sends the markers again, and a missing topic refuses none. */
  private void free() throws Exception {
    clients.admin().deleteTopics(List.of(output.topic())).all().get();
    broker.restart();
    var _ = new TransactionCoordinator(brokerClient, id).state();
  }

  private void leaveStuck(String stuckId, int pos, int aborted) {
    try (ShardLog log = pipeline.openShard(0, DoomedCommits.NODE)) {
      insert(log, pos);
      commit(log, pos);
      assertThatThrownBy(() -> Observe.await(() -> !log.poll(0).isEmpty()))
          .hasMessageContaining("commit for");
    }
    commitAfterAbort(stuckId, aborted);
  }

  private void stick(ProducerEpoch one) {
    one.coordinator()
        .insist(
            AddPartitionsToTxnRequest.Builder.forClient(
                one.id(), one.producerId(), one.producerEpoch(), List.of(output)),
            Errors.NONE,
            brokerClient.retries("join"));
    var batch =
        EncodedBatch.of(Slice.utf8("aborted")).seal(one.producerId(), one.producerEpoch(), 0);
    new Appends(brokerClient, one.id(), () -> {}).append(Map.of(output, batch));
    commitAfterAbort(one.id(), 0b100);
  }

  private void commitAfterAbort(String stuckId, int aborted) {
    abort(stuckId, aborted);
    var coordinator = new TransactionCoordinator(brokerClient, stuckId);
    var state = coordinator.presentState();
    var request =
        new EndTxnRequestData()
            .setTransactionalId(stuckId)
            .setProducerId(state.producerId())
            .setProducerEpoch((short) state.producerEpoch())
            .setCommitted(true);
    coordinator.insist(
        new EndTxnRequest.Builder(request, false), Errors.NONE, brokerClient.retries("commit"));
  }

  private Set<TransactionMarkers.Open> leftOpen(String of) {
    long producerId = new TransactionCoordinator(brokerClient, of).presentState().producerId();
    return new TransactionMarkers(brokerClient).missing(partitions, producerId);
  }

  /** A fence's abort markers have the next producer epoch. */
  private void abort(String of, int subset) {
    for (TransactionMarkers.Open open : leftOpen(of)) {
      if ((subset & (1 << partitions.indexOf(open.partition()))) != 0) {
        var fenced =
            new TransactionMarkers.Open(
                open.partition(),
                open.producerId(),
                open.producerEpoch() + 1,
                Math.max(0, open.coordinatorEpoch()),
                open.startOffset());
        new TransactionMarkers(brokerClient).write(fenced, false);
      }
    }
  }

  private KafkaShardLog open(String node) {
    var log = (KafkaShardLog) pipeline.openShard(0, node);
    var _ = log.recover();
    Findings findings = log.takeOver(List.of(table));
    assertThat(findings.holes()).isEqualTo(Holes.NONE);
    assertThat(findings.overtaken()).isEmpty();
    return log;
  }

  private void commitAsNewOwner(int pos) {
    AtomicBoolean committed = new AtomicBoolean();
    try (ShardLog log = open("owner")) {
      insert(log, pos);
      log.afterNextCommit(() -> committed.set(true));
      commit(log, pos);
      Observe.await(committed::get);
    }
  }

  private void insert(ShardLog log, int pos) {
    log.output().change(lane, Samples.insert(pos, pos, Samples.image("1")), RecordFlags.LAST);
  }

  private void commit(ShardLog log, int pos) {
    byte[] saved = String.valueOf(pos).getBytes(UTF_8);
    log.commit(
        saved,
        saved,
        Fixtures.report(0, 0, pos, 0, 0, true, List.of(Samples.live(lane.capture(), pos))));
  }

  private List<Long> positions() {
    return Observe.committed(pipeline, table.topic(), 0).stream()
        .map(one -> Long.parseLong(new String(one.headers().lastHeader("pos").value(), UTF_8)))
        .toList();
  }
}
