package dev.tidemark.acceptance.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Outcome;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.history.Trait;
import dev.tidemark.acceptance.process.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Writes a pipeline's config, and runs commands on it, whose outcomes go into the history. */
record Operator(
    Installation installation,
    History history,
    String sourceUrl,
    List<String> replicaUrls,
    String bootstrap) {
  static final String NODE_CONFIG = "node.toml";

  /** The same without the cap on reads, which would only make verify slow. */
  static final String COMMAND_CONFIG = "command.toml";

  /** Takes effect as nodes start. */
  void configure(double readCapMbS, Table... withoutNotes) throws IOException {
    Files.writeString(installation.folder().resolve(NODE_CONFIG), config(readCapMbS, withoutNotes));
    Files.writeString(installation.folder().resolve(COMMAND_CONFIG), config(0, withoutNotes));
  }

  private String config(double readCapMbS, Table... withoutNotes) {
    Setup setup = history.setup;
    StringBuilder config =
        new StringBuilder(
            """
            name = "%s"
            %s
            source.url = "%s"
            %s
            source.include = ["public.*"]
            # Its rewrites are there to cause copies. MigrationTrial has the default.
            source.on_schema_change = "copy"
            source.exclude = ["public.Vault", "public.safe", "public.card%%", "public.secerts"]
            kafka.bootstrap = "%s"
            %s
            output.tombstones = true
            node.spill_directory = "."
            """
                .formatted(
                    setup.pipeline(),
                    setup.has(Trait.DEFAULTS) ? "" : tuning(readCapMbS),
                    sourceUrl,
                    replicaUrls.isEmpty()
                        ? ""
                        : "source.replicas = "
                            + JsonMapper.shared().writeValueAsString(replicaUrls),
                    bootstrap,
                    topics(setup)));
    for (Table table : Table.values()) {
      config.append(
          "[tables.\"%s\"]\nformat = \"%s\"\npartitions = %d\n"
              .formatted(table, setup.formatOf(table), table.lanes));
      config.append(
          table == Table.PEOPLE || List.of(withoutNotes).contains(table)
              ? "exclude_columns = [\"note\"]\n"
              : "");
      if (setup.topics().equals("named") && Setup.IN_THE_YARD.contains(table)) {
        config.append("topic = \"" + setup.topicOf(table) + "\"\n");
      }
    }
    return config.toString();
  }

  private static String topics(Setup setup) {
    String layout =
        setup.topics().equals("named")
            ? "output.topic = \"" + setup.namedTopic("{table}") + "\"\n"
            : "output.topics = \"" + setup.topics() + "\"\n";
    // The checker needs every record, so compaction stays further behind than it can fall.
    // Only with "delete" in its policy can a topic be purged.
    String compaction =
        """
        kafka.properties."topic.cleanup.policy" = "compact,delete"
        kafka.properties."topic.segment.ms" = "10000"
        kafka.properties."topic.min.cleanable.dirty.ratio" = "0"
        kafka.properties."topic.min.compaction.lag.ms" = "90000"
        """;
    return layout + (setup.has(Trait.COMPACTED) ? compaction : "");
  }

  /** Small chunks and a steady cap make a copy of small tables last through its faults. */
  private String tuning(double readCapMbS) {
    return """
    shards = %d
    source.max_connections = %d
    source.max_slowdown_percent = 0
    source.max_read_mb_s = %s
    copy.chunk_mb = %s
    """
        .formatted(
            history.setup.shards(), Setup.MAX_CONNECTIONS, readCapMbS, chunkMb(history.setup));
  }

  static long chunkBytes(Setup setup) {
    return (long) (chunkMb(setup) * (1 << 20));
  }

  private static double chunkMb(Setup setup) {
    if (setup.has(Trait.WHOLE_TABLES)) {
      return 4;
    }
    return setup.bulky() ? 0.25 : 0.004;
  }

  /** Empty if the command fails, as it does while Kafka is down. */
  Optional<JsonNode> status() throws Exception {
    Installation.Result result = run("status", "--json");
    history.diagnostics.add(result.output() + result.errors());
    return result.exit() == 0
        ? Optional.of(JsonMapper.shared().readTree(result.output()))
        : Optional.empty();
  }

  static Stream<String> states(JsonNode status) {
    return status.get("tables").valueStream().map(table -> table.get("state").stringValue());
  }

  /** The position that all output had reached. */
  static long reachedPos(JsonNode status) {
    return status
        .get("tables")
        .valueStream()
        .mapToLong(table -> table.get("pos").longValue())
        .min()
        .orElseThrow();
  }

  static void announce(Setup setup, Object happening, JsonNode status) {
    System.out.printf(
        "%tT %s: %s, with tables %s%n",
        System.currentTimeMillis(),
        setup,
        happening,
        states(status)
            .collect(Collectors.groupingBy(state -> state, TreeMap::new, Collectors.counting())));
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
    synchronized (history.outcomes) {
      history.outcomes.add(
          new Outcome(command, exit, text, result.exit(), result.output() + result.errors()));
    }
  }

  Installation.Result run(String... arguments) throws Exception {
    return installation.run(
        Stream.concat(Stream.of(arguments), Stream.of("--config", COMMAND_CONFIG))
            .toArray(String[]::new));
  }

  static String[] resnapshot(Table... tables) {
    return Stream.concat(Stream.of("resnapshot"), Stream.of(tables).map(Table::toString))
        .toArray(String[]::new);
  }

  Admin kafka() {
    return Admin.create(Map.of("bootstrap.servers", bootstrap));
  }
}
