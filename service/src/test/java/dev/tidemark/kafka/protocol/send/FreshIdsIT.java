package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.ByHand;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.shard.KafkaShardLog;
import dev.tidemark.local.Broker;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Change;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Samples;
import dev.tidemark.testbed.Brokers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where topics are compacted, a shard writes under no producer id that has had an abort. */
class FreshIdsIT {
  private static final AtomicInteger PIPELINES = new AtomicInteger();
  private static final int TIMEOUT_MILLIS = 900_000;

  /** More than the 39,000 keys that the broker's cleaner takes in at a time. */
  private static final int ROWS = 60_000;

  private static final int DELETED = 100;
  private static Broker broker;

  private final String name = "p" + PIPELINES.incrementAndGet();
  private final String id = new TopicNames(name).transactionalId(0);
  private final Placement table = Samples.placement(name, "t", 0);
  private final TopicPartition output = new TopicPartition(table.topic(), 0);
  private final KafkaOptions options =
      KafkaOptions.of(
          Config.parse(
              """
              name = '%s'
              shards = 1
              kafka.bootstrap = '%s'
              source.url = 'store://s:1'
              tables.'public.t' = { format = 'debezium', compact = true }
              """
                  .formatted(name, broker.bootstrap())));
  @AutoClose private final Pipeline pipeline = Pipeline.open(options);
  @AutoClose private final Clients clients = new Clients(options);
  @AutoClose private final BrokerClient brokerClient = clients.brokerClient("test");
  private long seq;

  @BeforeAll
  static void startBroker(@TempDir Path directory) {
    var settings =
        Map.of(
            "log.cleaner.dedupe.buffer.size", String.valueOf((1 << 20) + 24),
            "log.cleaner.threads", "1",
            "log.cleaner.backoff.ms", "100");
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
  void aLateConsumerThatGoesByTombstonesKeepsNoDeletedKeyAfterAnAbort() throws Exception {
    try (KafkaShardLog dying = open()) {
      change(dying, null, 0);
      dying.flush();
      Observe.await(this::isOpen);
    }
    seq = 0;
    try (KafkaShardLog log = open()) {
      IntStream.rangeClosed(0, ROWS).forEach(key -> change(log, null, key));
      IntStream.rangeClosed(1, DELETED).forEach(key -> change(log, key, null));
      Observe.commit(pipeline, log, seq);
      compactAtOnce();
      Observe.await(() -> {
        change(log, 0, 0);
        Observe.commit(pipeline, log, seq);
        return Observe.committed(pipeline, table.topic(), 0).stream()
            .allMatch(record -> record.value() != null);
      });
    }

    Set<String> keys = new HashSet<>();
    Observe.committed(pipeline, table.topic(), 0)
        .forEach(record -> keys.add(new String(record.key(), UTF_8)));
    assertThat(keys.size()).isEqualTo(1 + ROWS - DELETED);
  }

  @Test
  void aShardKeepsItsIdsAsLongAsNothingIsAborted() {
    new OldestPair(brokerClient, id).establish();
    fence();
    Transactions second = fence();
    second.commit(write(second));

    assertThat(fence().id()).isEqualTo(id);
  }

  @Test
  void theIdThatHoldsTheOldestPairLeavesKafkaTimeToReplicateIt() {
    new OldestPair(brokerClient, id).establish();

    var state = new TransactionCoordinator(brokerClient, id + "-oldest").presentState();
    assertThat(state.transactionTimeoutMs()).isGreaterThanOrEqualTo(10_000);
  }

  @Test
  void anAbortFromBeforeCompactionWasAskedForCountsToo() {
    write(fence());
    Transactions second = fence();
    second.commit(write(second));
    assertThat(fence().producerId()).isEqualTo(second.producerId());

    new OldestPair(brokerClient, id).establish();
    assertThat(fence().producerId()).isNotEqualTo(second.producerId());
  }

  @Test
  void everyOwnerIsFencedThoughTheOldestIdsAreLeftToExpire() {
    new OldestPair(brokerClient, id).establish();
    List<Long> producers = new ArrayList<>();
    Transactions owner = fence();
    for (int abort = 0; abort < 6; abort++) {
      Transactions former = owner;
      producers.add(former.producerId());
      var abandoned = write(former);
      owner = fence();
      assertThatThrownBy(() -> former.commit(abandoned)).hasMessageContaining("another node");
    }
    int firstEpoch = new TransactionCoordinator(brokerClient, id).presentState().producerEpoch();
    Transactions last = fence();

    assertThat(producers).doesNotHaveDuplicates().doesNotContain(last.producerId());
    assertThat(new OldestPair(brokerClient, id).read()).hasValue(4);
    assertThat(new TransactionCoordinator(brokerClient, id).presentState().producerEpoch())
        .isEqualTo((short) firstEpoch);
    assertThat(last.producerIdsAfter(producers.getFirst())).contains(last.producerId());
    assertThat(last.producerIdsAfter(producers.getLast())).contains(last.producerId()).hasSize(2);
    assertThat(last.producerIdsAfter(last.producerId())).isEmpty();
  }

  /**
   * The ids between the first pair and this owner's are unknown, as if Kafka had forgotten them.
   */
  @Test
  void anOwnerWhoseIdLiesBeyondForgottenOnesIsFencedBeforeItsSuccessorGoesOn() {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.put("transactional.id", id + "-spare-6");
    try (var owner =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      byte[] claim = "claim".getBytes(UTF_8);
      String checkpoints = new TopicNames(name).of(Topic.CHECKPOINTS);
      Runnable commit =
          () -> {
            owner.beginTransaction();
            var _ = owner.send(new ProducerRecord<>(checkpoints, 0, claim, claim));
            owner.commitTransaction();
          };
      owner.initTransactions();
      commit.run();

      open().close();

      assertThatThrownBy(commit::run).isInstanceOf(KafkaException.class);
    }
  }

  @Test
  void ofSuccessorsThatRaceAtMostOneCanWrite() {
    new OldestPair(brokerClient, id).establish();
    for (int round = 0; round < 20; round++) {
      write(fence());
      List<BrokerClient> rivals =
          IntStream.range(0, 3).mapToObj(one -> clients.brokerClient("rival" + one)).toList();
      List<CompletableFuture<Optional<Transactions>>> races =
          rivals.stream()
              .map(client ->
                  CompletableFuture.supplyAsync(
                      () -> tryToFence(client), Thread::startVirtualThread))
              .toList();
      List<Transactions> owners = races.stream().flatMap(race -> race.join().stream()).toList();

      assertThat(owners.stream().filter(one -> one.isCurrent(brokerClient)).count())
          .isLessThanOrEqualTo(1);
      rivals.forEach(BrokerClient::close);
    }
  }

  private Optional<Transactions> tryToFence(BrokerClient client) {
    try {
      return Optional.of(fence(client));
    } catch (PipelineException e) {
      assertThat(e).hasMessageContaining("another node");
      return Optional.empty();
    }
  }

  private Transactions fence() {
    return fence(brokerClient);
  }

  private Transactions fence(BrokerClient client) {
    var past = new ProducerFencer.Past(() -> Set.of(output), Assertions::fail);
    return new Transactions(client, id, TIMEOUT_MILLIS, past);
  }

  private Map<TopicPartition, Long> write(Transactions owner) {
    owner.join(List.of(output), () -> {});
    var batch = owner.number(output, EncodedBatch.of(Slice.utf8("row")));
    var offsets = new Appends(brokerClient, owner.id(), () -> {}).append(Map.of(output, batch));
    return Map.of(output, offsets.get(output) + 1);
  }

  private boolean isOpen() {
    long producerId = new TransactionCoordinator(brokerClient, id).presentState().producerId();
    return !new TransactionMarkers(brokerClient).missing(List.of(output), producerId).isEmpty();
  }

  private KafkaShardLog open() {
    var log = (KafkaShardLog) pipeline.openShard(0, "owner");
    var _ = log.recover();
    var _ = log.takeOver(List.of(table));
    return log;
  }

  private void change(KafkaShardLog log, Integer before, Integer after) {
    var settings = Fixtures.settings(Format.DEBEZIUM, false, false, false, false, true, false);
    Capture capture =
        Samples.capture(table, settings, List.of(Samples.column("id", "bigint")), List.of(0));
    seq++;
    Change change = new Change(seq, seq, image(before), image(after), seq, 1, null);
    log.output().change(new Lane(capture, 0), change, RecordFlags.LAST);
  }

  private static Slice image(Integer key) {
    return key == null ? null : Samples.image(key.toString());
  }

  private void compactAtOnce() throws Exception {
    List<AlterConfigOp> settings =
        Map.of(
                "cleanup.policy", "compact",
                "segment.ms", "200",
                "delete.retention.ms", "1000",
                "min.cleanable.dirty.ratio", "0")
            .entrySet()
            .stream()
            .map(one -> new ConfigEntry(one.getKey(), one.getValue()))
            .map(one -> new AlterConfigOp(one, AlterConfigOp.OpType.SET))
            .toList();
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, table.topic());
    clients.admin().incrementalAlterConfigs(Map.of(topic, settings)).all().get();
  }
}
