package dev.tidemark.acceptance.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.process.Daemon;
import dev.tidemark.acceptance.process.Deed;
import dev.tidemark.acceptance.process.Time;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Kafka and three nodes on this machine. */
final class Cluster implements AutoCloseable {
  final List<Daemon> nodes = new ArrayList<>();
  final Brokers brokers;
  final Operator operator;

  Cluster(Operator operator) throws IOException {
    this.operator = operator;
    brokers = new Brokers(operator);
  }

  void awaitBroker() throws Exception {
    brokers.awaitWhole();
    Time.await("check to pass", () -> operator.run("check").exit() == 0);
  }

  void startNodes() throws Exception {
    for (int i = 0; i < 3; i++) {
      nodes.add(
          new Daemon(
              operator.history().setup.bulky() ? "-Xmx4g" : Daemon.SMALL,
              operator.installation(),
              "node-" + i,
              "node",
              "--config",
              Operator.NODE_CONFIG));
    }
    awaitNodes();
  }

  /**
   * Waits until status lists every node, and returns it. A node that exits by itself fails the
   * trial.
   */
  JsonNode awaitNodes() throws Exception {
    List<JsonNode> seen = new ArrayList<>();
    Time.await(
        "every node to be in status",
        () -> {
          for (Daemon node : nodes) {
            assertThat(node.isAlive()).as("a node runs; its log:\n%s", node.log()).isTrue();
          }
          operator
              .status()
              .filter(status -> nodes.stream().allMatch(node -> roles(status, node) != null))
              .ifPresent(seen::add);
          return !seen.isEmpty();
        });
    return seen.getLast();
  }

  private static List<String> roles(JsonNode status, Daemon node) {
    return status
        .get("nodes")
        .valueStream()
        .filter(listed -> listed.get("pid").longValue() == node.pid())
        .map(listed -> listed.get("roles").valueStream().map(JsonNode::stringValue).toList())
        .findFirst()
        .orElse(null);
  }

  /** Of the nodes with that role, the one with the fewest others. */
  Daemon nodeWith(String role, JsonNode status) throws Exception {
    Optional<Daemon> found =
        nodes.stream()
            .filter(node -> roles(status, node).contains(role))
            .min(Comparator.comparingInt(node -> roles(status, node).size()));
    return found.isPresent() ? found.get() : nodeWith(role, awaitNodes());
  }

  void whileDead(Deed deed) throws Exception {
    Daemon.whileDead(nodes, deed);
  }

  void whileFrozen(Deed deed) throws Exception {
    Daemon.whileFrozen(nodes, deed);
  }

  @Override
  public void close() {
    nodes.forEach(Daemon::close);
    brokers.close();
  }
}
