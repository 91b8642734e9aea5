package dev.tidemark.acceptance.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Outcome;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Daemon;
import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Ports;
import dev.tidemark.acceptance.process.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A broker and three nodes, and an operator's commands, whose outcomes go into the history. */
final class Cluster implements AutoCloseable {
  static final String NODE_CONFIG = "node.toml";

  /** The same without the cap on reads, which would only make verify slow. */
  static final String COMMAND_CONFIG = "command.toml";

  final String bootstrap = "127.0.0.1:" + Ports.free();
  final List<Daemon> nodes = new ArrayList<>();
  final Daemon broker;

  private final Installation installation;
  private final History history;
  private final String sourceUrl;

  Cluster(Installation installation, History history, String sourceUrl, double readCapMbS)
      throws IOException {
    this.installation = installation;
    this.history = history;
    this.sourceUrl = sourceUrl;
    capReads(readCapMbS);
    Files.writeString(installation.folder().resolve(COMMAND_CONFIG), config(0));
    broker =
        new Daemon(installation, "broker", "broker", "--dir", "kafka", "--bootstrap", bootstrap);
  }

  /** Takes effect as nodes start. */
  void capReads(double readCapMbS) throws IOException {
    Files.writeString(installation.folder().resolve(NODE_CONFIG), config(readCapMbS));
  }

  private String config(double readCapMbS) {
    Setup setup = history.setup;
    StringBuilder config =
        new StringBuilder(
            """
            name = "%s"
            shards = %d
            [source]
            url = "%s"
            include = ["public.*"]
            max_connections = %d
            max_read_mb_s = %s
            [kafka]
            bootstrap = "%s"
            [output]
            topics = "%s"
            tombstones = true
            [copy]
            chunk_mb = 0.008
            [node]
            spill_directory = "."
            """
                .formatted(
                    Setup.PIPELINE,
                    setup.shards(),
                    sourceUrl,
                    Setup.MAX_CONNECTIONS,
                    readCapMbS,
                    bootstrap,
                    setup.topics()));
    for (Table table : Table.values()) {
      config.append(
          "[tables.\"%s\"]\nformat = \"%s\"\npartitions = %d\n"
              .formatted(table, setup.formatOf(table), table.lanes));
      config.append(table == Table.PEOPLE ? "exclude_columns = [\"note\"]\n" : "");
    }
    return config.toString();
  }

  void awaitBroker() throws Exception {
    Time.await("the broker", () -> run("check").exit() == 0);
  }

  void startNodes() throws Exception {
    for (int i = 0; i < 3; i++) {
      nodes.add(new Daemon(installation, "node-" + i, "node", "--config", NODE_CONFIG));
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
          Installation.Result result = run("status", "--json");
          history.diagnostics.add(result.output() + result.errors());
          if (result.exit() != 0) {
            return false;
          }
          seen.add(JsonMapper.shared().readTree(result.output()));
          return nodes.stream().allMatch(node -> roles(seen.getLast(), node) != null);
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

  /** Stops the trial if the tables do not go live, as nothing after that would mean much. */
  void awaitLive() throws Exception {
    Installation.Result result = run("status", "--wait-live", "240");
    assertThat(result.exit()).as("%s", result).isZero();
  }

  /** Runs a command on this pipeline, and records how it should have ended. */
  void expect(int exit, String text, String... arguments) throws Exception {
    record(exit, text, String.join(" ", arguments), run(arguments));
  }

  void record(int exit, String text, String command, Installation.Result result) {
    history.outcomes.add(
        new Outcome(command, exit, text, result.exit(), result.output() + result.errors()));
  }

  private Installation.Result run(String... arguments) throws Exception {
    return installation.run(
        Stream.concat(Stream.of(arguments), Stream.of("--config", COMMAND_CONFIG))
            .toArray(String[]::new));
  }

  @Override
  public void close() {
    nodes.forEach(Daemon::close);
    broker.close();
  }
}
