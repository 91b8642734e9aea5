package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.testing.CommandResult;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs commands on one config file and one folder, and remembers all that it was shown. */
final class Operator implements AutoCloseable {
  private static final JsonMapper JSON = new JsonMapper();

  private final Path config;
  private final Path folder;
  private final StringBuilder seen = new StringBuilder();

  Operator(Path directory) {
    config = directory.resolve("a config.toml");
    folder = directory.resolve("a folder");
  }

  void configure(String toml) throws IOException {
    Files.writeString(config, toml);
  }

  Path folder() {
    return folder;
  }

  LocalCluster cluster() {
    return new LocalCluster(folder);
  }

  CommandResult run(String command, String... arguments) {
    List<String> line = new ArrayList<>(List.of(command));
    if (!command.equals("down")) {
      line.add("--config=" + config);
    }
    if (command.equals("up") || command.equals("down")) {
      line.add("--dir=" + folder);
    }
    line.addAll(List.of(arguments));
    CommandResult result = CommandResult.of(line);
    seen.append(result.out()).append(result.err());
    return result;
  }

  String ok(String command, String... arguments) {
    return run(command, arguments).succeeded().out();
  }

  /** Returns the one line that the command must fail with. */
  String fails(int code, String command, String... arguments) {
    CommandResult result = run(command, arguments);
    assertThat(result.code()).as("%s", result).isEqualTo(code);
    assertThat(result.err()).startsWith("tidemark: ").hasLineCount(1);
    return result.err();
  }

  JsonNode status() {
    return JSON.readTree(ok("status", "--json"));
  }

  List<JsonNode> tail(String... arguments) {
    return ok("tail", arguments).lines().map(JSON::readTree).toList();
  }

  /** This path from every node, as one text. */
  String fetch(String path) throws IOException, InterruptedException {
    StringBuilder bodies = new StringBuilder();
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (JsonNode node : status().get("nodes")) {
        URI uri = URI.create(node.get("http").asString() + path);
        bodies.append(
            http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                .body());
      }
    }
    seen.append(bodies);
    return bodies.toString();
  }

  /** What the commands printed, what the nodes served, and the nodes' logs. */
  String everythingShown() throws IOException {
    StringBuilder all = new StringBuilder(seen);
    try (var logs = Files.newDirectoryStream(folder, "node-*.log")) {
      for (Path log : logs) {
        all.append(Files.readString(log));
      }
    }
    return all.toString();
  }

  @Override
  public void close() {
    cluster().nodes().forEach(JavaProcess::kill);
    cluster().broker().ifPresent(JavaProcess::kill);
  }
}
