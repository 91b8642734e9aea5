package dev.tidemark.testing;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterView;
import dev.tidemark.config.Addresses;
import dev.tidemark.kafka.ClusterWatch;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.local.Broker;
import dev.tidemark.local.JavaProcess;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Inflicts and heals {@link FailoverBenchmark}'s faults, and prints the lag that each causes.
 *
 * <pre>
 * FAULT = (kill | freeze | stop | cut | mute | isolate | deafen) - (relay | coordinator | merger)
 *       | freeze-broker0 to 2
 * </pre>
 *
 * {@code cut} parts a node from the source, {@code mute} does so only for what the node sends, and
 * {@code isolate} parts it from Kafka, and {@code deafen} only from Kafka's replies. A frozen
 * broker stands for one whose machine has died: it closes no connection.
 */
record Strikes(
    List<TestNode> nodes,
    List<Broker> brokers,
    ClusterWatch cluster,
    WorstLag lag,
    LongSupplier copiedBytes) {
  private static final Duration SETTLE = Duration.ofSeconds(3);

  /** Long enough for a shard that went on under its spare id to return to its main one. */
  private static final Duration BROKER_ABSENCE = Duration.ofSeconds(60);

  void strike(String fault) {
    String how = fault.substring(0, fault.indexOf('-'));
    String whom = fault.substring(how.length() + 1);
    if (whom.startsWith("broker")) {
      int index = Integer.parseInt(whom.substring(6));
      JavaProcess broker = brokers.get(index).process();
      measure(fault, List.of(), () -> freezeBroker(index));
      measure("  its absence", List.of(), () -> Programs.sleep(BROKER_ABSENCE));
      measure("  its return", List.of(), () -> Programs.signal(broker.pid(), "CONT"));
      Programs.sleep(SETTLE.multipliedBy(5));
      return;
    }
    ClusterView view = cluster.view();
    Assignment roles = view.assignment().orElseThrow();
    String id =
        switch (whom) {
          case "relay" -> roles.relay();
          case "coordinator" -> roles.coordinator();
          default ->
              roles.mergers().stream()
                  .filter(node -> !node.equals(roles.relay()) && !node.equals(roles.coordinator()))
                  .findFirst()
                  .orElseThrow();
        };
    long pid =
        view.nodes().stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow().pid();
    TestNode node =
        nodes.stream().filter(one -> one.process().pid() == pid).findFirst().orElseThrow();
    List<Integer> spared =
        new ArrayList<>(IntStream.range(0, roles.mergers().size()).boxed().toList());
    spared.removeIf(shard -> id.equals(roles.relay()) || id.equals(roles.mergers().get(shard)));
    measure(
        fault,
        spared,
        switch (how) {
          case "kill" -> node::kill;
          case "freeze" -> node::freeze;
          case "stop" -> node::beginStop;
          case "cut" -> () -> node.toSource().cut(TcpProxy.Cut.BOTH);
          case "mute" -> () -> mute(node, id);
          case "isolate" -> () -> node.toKafka().cut(TcpProxy.Cut.BOTH);
          case "deafen" -> () -> node.toKafka().cut(TcpProxy.Cut.REPLIES);
          default -> throw new IllegalArgumentException("there is no fault " + fault);
        });
    measure("  its return", List.of(), () -> heal(how, node));
  }

  /** Prints how long Kafka itself takes, which no client can beat. */
  private void freezeBroker(int index) {
    String witness = brokers.get(index).bootstrap().split(",", -1)[(index + 1) % brokers.size()];
    InetSocketAddress address = Addresses.parse("a broker", witness);
    Node other = new Node(-1, address.getHostString(), address.getPort());
    try (Clients clients = new Clients(new KafkaOptions("p", witness, Map.of(), 1, false));
        BrokerClient link = clients.brokerClient("witness")) {
      Instant began = Instant.now();
      Programs.signal(brokers.get(index).process().pid(), "STOP");
      Programs.await(
          "Kafka gives the broker up",
          () ->
              link.call(other, new MetadataRequest.Builder(List.of(), false))
                      instanceof MetadataResponse answer
                  && answer.brokers().size() < brokers.size());
      System.out.printf(
          "Kafka gave it up after %d ms%n", Duration.between(began, Instant.now()).toMillis());
    }
  }

  /** A relay goes on for a while after this, and the lag comes when it is replaced. */
  private void mute(TestNode node, String id) {
    node.toSource().cut(TcpProxy.Cut.REQUESTS);
    Programs.await(
        "another node is the relay",
        () -> cluster.view().assignment().stream().anyMatch(now -> !now.relay().equals(id)));
  }

  private void heal(String how, TestNode node) {
    switch (how) {
      case "freeze" -> node.wake();
      case "cut", "mute" -> node.toSource().cut(TcpProxy.Cut.NONE);
      case "isolate", "deafen" -> node.toKafka().cut(TcpProxy.Cut.NONE);
      default -> {
        node.close();
        node.start();
      }
    }
    Programs.await(
        "the node has work again",
        () ->
            cluster.view().nodes().stream()
                .anyMatch(one ->
                    one.pid() == node.process().pid()
                        && !List.of("reader").containsAll(one.roles())));
  }

  /** {@code spared} are the shards that do not depend on the victim. */
  void measure(String what, List<Integer> spared, Runnable action) {
    lag.take();
    Instant began = Instant.now();
    long copiedBefore = copiedBytes.getAsLong();
    action.run();
    Programs.sleep(SETTLE);
    Programs.await("every shard has caught up", lag::isCaughtUp);
    List<Long> worst = lag.take();
    System.out.printf(
        "%s at %s: worst %d ms, spared shards %s, all %s, %d MB/s copied%n",
        what,
        began,
        worst.stream().max(Long::compare).orElseThrow(),
        spared.stream()
            .map(worst::get)
            .max(Long::compare)
            .map(millis -> millis + " ms")
            .orElse("none"),
        worst,
        (copiedBytes.getAsLong() - copiedBefore)
            / Duration.between(began, Instant.now()).toMillis()
            / 1000);
  }
}
