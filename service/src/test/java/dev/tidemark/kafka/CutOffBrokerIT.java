package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.ClusterMessage;
import dev.tidemark.cluster.ClusterMessage.Ping;
import dev.tidemark.cluster.MailboxMessage;
import dev.tidemark.config.Addresses;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.protocol.connection.Retries;
import dev.tidemark.local.Broker;
import dev.tidemark.local.BrokerSettings;
import dev.tidemark.local.Ports;
import dev.tidemark.merge.delivery.Holes;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Samples;
import dev.tidemark.testing.TcpProxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Broker 1 loses the controller, which is broker 0, or its clients, but not both. */
class CutOffBrokerIT implements ControlTopics.Listener {
  private static final TopicPartition LEAD = new TopicPartition("p._lead", 0);
  private static final Duration STOCK_SESSION = Duration.ofSeconds(9);

  private final List<InetSocketAddress> addresses =
      Stream.generate(CutOffBrokerIT::freeAddress).limit(2).toList();
  private final InetSocketAddress controller = freeAddress();
  @AutoClose private final TcpProxy toController = new TcpProxy(controller.getPort());
  @AutoClose private final TcpProxy toSecond = new TcpProxy(addresses.getLast().getPort());
  private final List<Broker> brokers = new ArrayList<>();
  private final List<Long> heard = new ArrayList<>();
  private long said;

  @TempDir private Path directory;

  private void startBrokers(Duration session) {
    String first = "CLIENT://" + Addresses.format(addresses.getFirst());
    String proxied = "127.0.0.1:" + toController.port();
    // A broker goes on to the address that the controller advertises, so that is the proxy's too.
    List<Map<String, String>> overrides =
        List.of(
            Map.of(
                "controller.quorum.voters",
                "0@" + Addresses.format(controller),
                "broker.session.timeout.ms",
                String.valueOf(session.toMillis()),
                "advertised.listeners",
                first + ",CONTROLLER://" + proxied),
            Map.of(
                "controller.quorum.voters",
                "0@" + proxied,
                "process.roles",
                "broker",
                "listeners",
                "CLIENT://" + Addresses.format(addresses.getLast()),
                "advertised.listeners",
                "CLIENT://127.0.0.1:" + toSecond.port()));
    for (int index = 0; index < 2; index++) {
      brokers.add(
          new Broker(
              new BrokerSettings(
                  directory.resolve("b" + index),
                  addresses,
                  List.of(controller, controller),
                  index,
                  overrides.get(index))));
    }
    brokers.forEach(Broker::launch);
    brokers.forEach(Broker::awaitReady);
  }

  @AfterEach
  void stopBrokers() {
    brokers.forEach(Broker::close);
  }

  @Test
  void nodesHearEachOtherAgainOnceKafkaHasReplacedIt() {
    startBrokers(STOCK_SESSION);
    try (Pipeline pipeline = open(brokers.getFirst().bootstrap());
        ControlTopics control = new ControlTopics(pipeline, "node")) {
      letSecondLead(LEAD);
      control.join(this);
      awaitEcho(control);

      toController.cut(TcpProxy.Cut.BOTH);
      Observe.await(() -> {
        ping(control);
        return pipeline.clients().lostBrokers().contains(1);
      });

      awaitEcho(control);
      assertThat(heard).doesNotHaveDuplicates().isSorted();
    }
  }

  @Test
  void aMergerReadsOnOnceKafkaHasReplacedIt() {
    startBrokers(STOCK_SESSION);
    try (Pipeline relay = open(Addresses.format(addresses.getFirst()));
        Pipeline merger = open(Addresses.format(addresses.getLast()))) {
      relay.create();
      letSecondLead(new TopicPartition("p._journal", 0));
      try (ShardLog log = merger.openShard(0, "a")) {
        log.seek(-1);
        assertThat(appendAndRead(relay, log)).containsExactly(0L);

        toController.cut(TcpProxy.Cut.BOTH);
        Observe.await(() -> log.poll(50).isEmpty() && merger.clients().lostBrokers().contains(1));

        assertThat(appendAndRead(relay, log)).containsExactly(1L);
      }
    }
  }

  @Test
  void aNodeSaysSoWhileItCannotReachABrokerThatIsAlive() {
    startBrokers(STOCK_SESSION);
    try (Pipeline pipeline = open(Addresses.format(addresses.getFirst()))) {
      assertThat(pipeline.unreachedBroker()).isEmpty();

      toSecond.cut(TcpProxy.Cut.BOTH);
      Observe.await(
          () -> pipeline.unreachedBroker().filter(why -> why.contains("broker 1")).isPresent());

      toSecond.cut(TcpProxy.Cut.NONE);
      Observe.await(() -> pipeline.unreachedBroker().isEmpty());
    }
  }

  /** The broker stands for one that is far behind in making the logs of new topics. */
  @Test
  void aTakeoverDoesNotWaitForATopicThatItsLeaderHasYetToMake() {
    startBrokers(Duration.ofHours(1));
    try (Pipeline pipeline = open(Addresses.format(addresses.getFirst()))) {
      pipeline.create();
      Placement table = Samples.placement("p", "t", 0);
      pipeline.catalog().add(List.of(new Catalog.Route(1, table)));
      try (ShardLog log = pipeline.openShard(0, "owner")) {
        Observe.commit(pipeline, log, 1);
      }

      toController.cut(TcpProxy.Cut.BOTH);
      createLedBySecond(pipeline, table.topic());
      Observe.await(() -> pipeline.topics().exists(table.topic()));

      try (ShardLog log = pipeline.openShard(0, "successor")) {
        assertThat(log.recover()).isPresent();
        assertThat(log.takeOver(List.of()).holes()).isEqualTo(Holes.NONE);
      }
    }
  }

  /** An admin client might ask the second broker to, which cannot pass that on. */
  private void createLedBySecond(Pipeline pipeline, String name) {
    var topic =
        new CreatableTopic().setName(name).setNumPartitions(-1).setReplicationFactor((short) -1);
    topic.assignments().add(new CreatableReplicaAssignment().setBrokerIds(List.of(1, 0)));
    var request = new CreateTopicsRequestData().setTimeoutMs(30_000);
    request.topics().add(topic);
    Node first = new Node(0, addresses.getFirst().getHostString(), addresses.getFirst().getPort());
    try (BrokerClient brokerClient = pipeline.clients().brokerClient("test")) {
      assertThat(Retries.cause(brokerClient.call(first, new CreateTopicsRequest.Builder(request))))
          .isEqualTo(Errors.NONE);
    }
  }

  private static Pipeline open(String bootstrap) {
    return Pipeline.open(new KafkaOptions("p", bootstrap, Map.of(), 1, false));
  }

  private void letSecondLead(TopicPartition partition) {
    try (Admin admin =
        Admin.create(Map.of("bootstrap.servers", Addresses.format(addresses.getFirst())))) {
      for (List<Integer> replicas : List.of(List.of(1), List.of(1, 0))) {
        var move = Map.of(partition, Optional.of(new NewPartitionReassignment(replicas)));
        Futures.await("move", admin.alterPartitionReassignments(move).all());
        Observe.await(() ->
            Futures.await("look", admin.listPartitionReassignments().reassignments()).isEmpty());
      }
    }
  }

  /** Returns the offsets that the first poll with a record brings. */
  private static List<Long> appendAndRead(Pipeline relay, ShardLog log) {
    try (JournalWriter writer = relay.journalWriter()) {
      writer.append(0, new byte[100]);
      Observe.await(() -> writer.durable() == 1);
    }
    List<Long> offsets = new ArrayList<>();
    Observe.await(() -> {
      log.poll(50).forEach(stored -> offsets.add(stored.offset()));
      return !offsets.isEmpty();
    });
    return offsets;
  }

  /** Waits for ten of the messages that it sends from now on. */
  private void awaitEcho(ControlTopics control) {
    long before = said;
    Observe.await(() -> {
      ping(control);
      return heard.stream().filter(number -> number > before).count() >= 10;
    });
  }

  private void ping(ControlTopics control) {
    control.say(new Ping("node", ++said));
    control.poll(100, this);
  }

  static InetSocketAddress freeAddress() {
    return Addresses.parse("a port", Ports.freeAddress());
  }

  @Override
  public void hear(ClusterMessage message) {
    heard.add(((Ping) message).sentMillis());
  }

  @Override
  public void deliver(MailboxMessage letter) {
    throw new AssertionError("nobody sends mail");
  }
}
