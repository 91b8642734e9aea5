package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.ByHand;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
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
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Kafka's log of transactions is put back to an older copy, as by a power loss, while the shards'
 * partitions keep all. Each case has a pipeline of its own, so that they share the restarts.
 */
class LostTransactionLogIT {
  private static final Deque<AutoCloseable> OPENED = new ArrayDeque<>();
  private static Broker broker;
  private static Case refusedAbort;
  private static Case laterWriter;
  private static Case grantedAgain;
  private static Case unknown;

  @BeforeAll
  static void loseTheLogsEnd(@TempDir Path directory) {
    var settings = Map.of("transaction.state.log.num.partitions", "1");
    broker = Brokers.startCluster(directory, 1, settings).getFirst();
    OPENED.push(broker);
    refusedAbort = new Case("refused").takeOver().commit(1).leaveOpen(2);
    laterWriter = new Case("later").takeOver().commit(1).leaveOpen(2);
    grantedAgain = new Case("again").takeOver().commit(1);
    unknown = new Case("unknown");
    broker.close();
    Path log =
        Programs.filesBelow(directory)
            .map(Path::getParent)
            .filter(folder -> folder.endsWith("__transaction_state-0"))
            .findFirst()
            .orElseThrow();
    Programs.copy(log, directory.resolve("copy"));
    broker.restart();

    refusedAbort.commitAsItIs().takeOver().leaveOpen(3);
    laterWriter.takeOver().commit(2).leaveOpen(3);
    grantedAgain.takeOver().takeOver().commit(2).takeOver();
    unknown.takeOver().commit(1).commit(2).leaveOpen(3);
    broker.close();
    Programs.delete(log);
    Programs.copy(directory.resolve("copy"), log);
    broker.restart();
  }

  @AfterAll
  static void closeAll() throws Exception {
    for (AutoCloseable one : OPENED) {
      one.close();
    }
  }

  @Test
  void aShardGoesOnThoughItsIdIsAbortedUnderAnEpochThatHasWritten() {
    refusedAbort.assertThatItGoesOn();
  }

  @Test
  void aShardGoesOnThoughItsIdIsStuckBelowTheWriterOfItsCheckpoints() {
    try (ShardLog log = laterWriter.pipeline.openShard(0, "new-epoch")) {
      log.finishCommit();
    }
    laterWriter.assertThatItGoesOn();
  }

  @Test
  void noOwnerWritesUnderAProducerEpochThatIsGrantedAgain() {
    grantedAgain.assertThatItGoesOn();
  }

  @Test
  void aTransactionThatNoCoordinatorKnowsIsAborted() {
    unknown.assertThatItGoesOn();
  }

  @Test
  void anOwnerWhoseCommitIsHiddenByAForgottenTransactionGivesWayToOneThatAbortsIt() {
    Case hidden = new Case("hidden").takeOver().commit(1);
    hidden.openAnother("_shard-0-spare-9", "pos");

    assertThatThrownBy(() -> hidden.commit(2)).hasMessageContaining("transaction is open in");
    hidden.assertThatItGoesOn();
  }

  @ParameterizedTest
  @CsvSource({"listed, other, pos", "unmarked, _shard-0-spare-9, own"})
  void anotherProgramsTransactionIsLeftToThatProgram(String name, String id, String header) {
    Case shared = new Case(name).takeOver().commit(1);
    var other = shared.openAnother(id, header);
    shared.takeOver().commit(2);
    other.commitTransaction();

    Observe.await(() -> Observe.committed(shared.pipeline, shared.table.topic(), 0).size() == 3);
  }

  @Test
  void aTransactionInATopicThatThePipelineHasNotTakenIsLeftAlone() throws Exception {
    Case refused = new Case("taken");
    Placement foreign = Samples.placement("taken", "foreign", 0);
    try (Clients clients = new Clients(refused.options)) {
      clients
          .admin()
          .createTopics(List.of(new NewTopic(foreign.topic(), 1, (short) 1)))
          .all()
          .get();
    }
    var other = refused.openAnother(foreign.topic(), "_shard-0-spare-9", "pos");
    refused.pipeline.catalog().add(List.of(new Catalog.Route(2, foreign)));
    refused.takeOver();
    other.commitTransaction();

    Observe.await(() -> Observe.committed(refused.pipeline, foreign.topic(), 0).size() == 1);
  }

  private static final class Case {
    private final KafkaOptions options;
    private final Pipeline pipeline;
    private final Placement table;
    private KafkaShardLog log;

    Case(String name) {
      options = new KafkaOptions(name, broker.bootstrap(), Map.of(), 1, false);
      pipeline = Pipeline.open(options);
      OPENED.push(pipeline);
      pipeline.create();
      table = Samples.placement(name, "t", 0);
      pipeline.catalog().add(List.of(new Catalog.Route(1, table)));
      ByHand.createTopics(pipeline, List.of(table));
    }

    Case takeOver() {
      log = (KafkaShardLog) pipeline.openShard(0, "node");
      OPENED.push(log);
      var _ = log.recover();
      Findings findings = log.takeOver(List.of(table));
      assertThat(findings.holes()).isEqualTo(Holes.NONE);
      assertThat(findings.overtaken()).isEmpty();
      return this;
    }

    Case leaveOpen(int seq) {
      insert(seq);
      log.flush();
      var output = Set.of(new TopicPartition(table.topic(), 0));
      try (Clients clients = new Clients(options);
          BrokerClient client = clients.brokerClient("test")) {
        var coordinator = new TransactionCoordinator(client, options.name() + "._shard-0");
        Observe.await(() ->
            !new TransactionMarkers(client)
                .missing(output, coordinator.presentState().producerId())
                .isEmpty());
      }
      return this;
    }

    Case commit(int seq) {
      insert(seq);
      return commitAsItIs();
    }

    Case commitAsItIs() {
      AtomicBoolean committed = new AtomicBoolean();
      log.afterNextCommit(() -> committed.set(true));
      log.commit(new byte[1], new byte[1], null);
      while (!committed.get()) {
        var _ = log.poll(10);
      }
      return this;
    }

    KafkaProducer<byte[], byte[]> openAnother(String id, String header) {
      return openAnother(table.topic(), id, header);
    }

    /** Under an id that no owner fences, and with one record that has this header. */
    KafkaProducer<byte[], byte[]> openAnother(String topic, String id, String header) {
      Map<String, Object> properties = pipeline.clientProperties();
      properties.put("transactional.id", options.name() + "." + id);
      properties.put("transaction.timeout.ms", 900_000);
      var other =
          new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
      OPENED.push(() -> other.close(Duration.ZERO));
      other.initTransactions();
      other.beginTransaction();
      var record = new ProducerRecord<byte[], byte[]>(topic, "other".getBytes(UTF_8));
      record.headers().add(header, "0".getBytes(UTF_8));
      var _ = other.send(record);
      other.flush();
      return other;
    }

    /** After two commits, and with more than one owner. */
    void assertThatItGoesOn() {
      takeOver().commit(3).takeOver().commit(4);
      assertThat(Observe.committed(pipeline, table.topic(), 0))
          .map(record -> new String(record.headers().lastHeader("seq").value(), UTF_8))
          .containsExactly("1", "2", "3", "4");
    }

    private void insert(int seq) {
      Lane lane = new Lane(Samples.capture(table, Format.JSON), 0);
      log.output().change(lane, Samples.insert(seq, seq, Samples.image("1")), RecordFlags.LAST);
    }
  }
}
