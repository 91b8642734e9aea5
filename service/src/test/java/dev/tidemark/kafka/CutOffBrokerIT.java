package dev.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.ClusterMessage;
import dev.tidemark.cluster.ClusterMessage.Ping;
import dev.tidemark.cluster.MailboxMessage;
import dev.tidemark.config.Addresses;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.local.BrokerSettings;
import dev.tidemark.local.Ports;
import dev.tidemark.testing.TcpProxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Broker 1 loses the controller, which is broker 0, while its clients can still reach it. */
class CutOffBrokerIT implements ControlTopics.Listener {
  private static final TopicPartition LEAD = new TopicPartition("p._lead", 0);

  private final List<Long> heard = new ArrayList<>();
  private long said;

  @Test
  void nodesHearEachOtherAgainOnceKafkaHasReplacedIt(@TempDir Path directory) {
    List<InetSocketAddress> addresses =
        Stream.generate(CutOffBrokerIT::freeAddress).limit(2).toList();
    InetSocketAddress controller = freeAddress();
    List<Broker> brokers = new ArrayList<>();
    try (TcpProxy proxy = new TcpProxy(controller.getPort())) {
      String first = "CLIENT://" + Addresses.format(addresses.getFirst());
      String second = "CLIENT://" + Addresses.format(addresses.getLast());
      String proxied = "127.0.0.1:" + proxy.port();
      // A broker goes on to the address that the controller advertises, so that is the proxy's too.
      List<Map<String, String>> overrides =
          List.of(
              Map.of(
                  "controller.quorum.voters",
                  "0@" + Addresses.format(controller),
                  "advertised.listeners",
                  first + ",CONTROLLER://" + proxied),
              Map.of(
                  "controller.quorum.voters",
                  "0@" + proxied,
                  "process.roles",
                  "broker",
                  "listeners",
                  second,
                  "advertised.listeners",
                  second));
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
      var options = new KafkaOptions("p", brokers.getFirst().bootstrap(), Map.of(), 1, false);
      try (Pipeline pipeline = Pipeline.open(options);
          Admin admin =
              Admin.create(
                  Map.of("bootstrap.servers", "127.0.0.1:" + addresses.getFirst().getPort()));
          ControlTopics control = new ControlTopics(pipeline, "node")) {
        for (List<Integer> replicas : List.of(List.of(1), List.of(1, 0))) {
          var move = Map.of(LEAD, Optional.of(new NewPartitionReassignment(replicas)));
          Futures.await("move", admin.alterPartitionReassignments(move).all());
          Observe.await(() ->
              Futures.await("look", admin.listPartitionReassignments().reassignments()).isEmpty());
        }
        control.join(this);
        awaitEcho(control);

        proxy.cut(TcpProxy.Cut.BOTH);
        Observe.await(() -> {
          ping(control);
          return pipeline.livingBrokers(LEAD.topic()).brokers().size() == 1;
        });

        awaitEcho(control);
        assertThat(heard).doesNotHaveDuplicates().isSorted();
      }
    } finally {
      brokers.forEach(Broker::close);
    }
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

  private static InetSocketAddress freeAddress() {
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
