package dev.tidemark.kafka.protocol.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.Observe;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.local.Broker;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Freezes a partition's leader just before a commit's marker is sent to it. */
class SilentBrokerIT {
  private static final String ID = "p._shard-0";
  private static final int TIMEOUT_MILLIS = 900_000;
  private static final TopicPartition PARTITION = new TopicPartition("p.t", 0);

  /** With no replica to wait for, the commit is decided while the leader still counts as alive. */
  private static final Map<String, String> LONE_COORDINATOR =
      Map.of(
          "transaction.state.log.num.partitions", "1",
          "transaction.state.log.replication.factor", "1",
          "transaction.state.log.min.isr", "1");

  private static final ProducerFencer.Past PAST =
      new ProducerFencer.Past(() -> Set.of(PARTITION), Assertions::fail);

  private final List<Broker> brokers = new ArrayList<>();
  @AutoClose private Pipeline pipeline;
  @AutoClose private Clients clients;
  @AutoClose private BrokerClient brokerClient;
  private Transactions owner;
  private Broker leader;

  @BeforeEach
  void commitAsTheLeaderFreezes(@TempDir Path directory) throws Exception {
    brokers.addAll(Brokers.startCluster(directory, 3, LONE_COORDINATOR));
    var options = new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), 1, false);
    pipeline = Pipeline.open(options);
    clients = new Clients(options);
    brokerClient = clients.brokerClient("test");
    owner = new Transactions(brokerClient, ID, TIMEOUT_MILLIS, PAST);
    int coordinator =
        clients.admin().describeTransactions(List.of(ID)).description(ID).get().coordinatorId();
    List<Integer> replicas = List.of((coordinator + 1) % 3, coordinator, (coordinator + 2) % 3);
    leader = brokers.get(replicas.getFirst());
    NewTopic topic = new NewTopic(PARTITION.topic(), Map.of(0, replicas));
    clients.admin().createTopics(List.of(topic)).all().get();

    var first = write(brokerClient, owner, "first");
    Programs.signal(leader.process().pid(), "STOP");
    owner.commit(first);
  }

  @AfterEach
  void stopBrokers() {
    brokers.forEach(Broker::close);
  }

  @Test
  @Tag("long")
  void theOwnerGoesOnUnderItsSpareIdWhichASuccessorFencesToo() {
    var second = write(brokerClient, owner, "second");
    owner.commit(second);
    var abandoned = write(brokerClient, owner, "abandoned");
    assertThat(owner.id()).isEqualTo(ID + "-spare");

    leader.close();
    Transactions successor = new Transactions(brokerClient, ID, TIMEOUT_MILLIS, PAST);
    assertThatThrownBy(() -> owner.commit(abandoned)).hasMessageContaining("another node");
    commit(successor, "third");

    assertThat(committed()).containsExactly("first", "second", "third");
  }

  @Test
  @Tag("long")
  void theOwnerReturnsToItsMainIdOnceThatIsFree() {
    commit(owner, "second");
    assertThat(owner.id()).isEqualTo(ID + "-spare");

    Programs.signal(leader.process().pid(), "CONT");
    List<String> values = new ArrayList<>(List.of("first", "second"));
    Observe.await(() -> {
      values.add("later " + values.size());
      commit(owner, values.getLast());
      return owner.id().equals(ID);
    });

    assertThat(committed()).isEqualTo(values);
  }

  /** The owner does nothing meanwhile, as if it had frozen with the broker. */
  @Test
  void aSuccessorPassesOverTheBlockedIdAndItsOwnerCannotGoOnWhenThatComesFree() {
    Transactions successor = new Transactions(brokerClient, ID, TIMEOUT_MILLIS, PAST);
    assertThat(successor.id()).isEqualTo(ID + "-spare");
    commit(successor, "second");
    assertThat(committed()).containsExactly("first", "second");

    Programs.signal(leader.process().pid(), "CONT");
    var _ = new TransactionCoordinator(brokerClient, ID).state();
    assertThatThrownBy(() -> write(brokerClient, owner, "late"))
        .hasMessageContaining("another node");
    commit(successor, "third");

    assertThat(committed()).containsExactly("first", "second", "third");
  }

  private void commit(Transactions writer, String value) {
    writer.commit(write(brokerClient, writer, value));
    writer.awaitCompletion();
  }

  private List<String> committed() {
    return Observe.committed(pipeline, PARTITION.topic(), 0).stream()
        .map(record -> new String(record.value(), UTF_8))
        .toList();
  }

  /** Returns where the record ends. */
  private static Map<TopicPartition, Long> write(
      BrokerClient brokerClient, Transactions owner, String value) {
    owner.join(List.of(PARTITION), () -> {});
    var batch = owner.number(PARTITION, EncodedBatch.of(Slice.utf8(value)));
    var offsets = new Appends(brokerClient, owner.id(), () -> {}).append(Map.of(PARTITION, batch));
    return Map.of(PARTITION, offsets.get(PARTITION) + 1);
  }
}
