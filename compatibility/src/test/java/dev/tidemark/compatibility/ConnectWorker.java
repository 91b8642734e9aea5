package dev.tidemark.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.tidemark.local.Ports;
import dev.tidemark.testing.Rig;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A stock standalone Kafka Connect worker, in a process of its own. */
final class ConnectWorker implements AutoCloseable {
  private final Path folder;
  private final Process process;

  /** With the sink's plugin, which brings its own release of Debezium. */
  static ConnectWorker ofSinks(Rig rig, String... connectors) throws IOException {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(jar -> !Path.of(jar).getFileName().toString().startsWith("debezium-"))
            .collect(joining(File.pathSeparator));
    return new ConnectWorker(rig, classPath, "plugin.path=target/plugins", connectors);
  }

  /** With Debezium's connector for PostgreSQL. */
  static ConnectWorker ofSource(Rig rig, String connector) throws IOException {
    return new ConnectWorker(rig, System.getProperty("java.class.path"), "", connector);
  }

  private ConnectWorker(Rig rig, String classPath, String setting, String... connectors)
      throws IOException {
    folder = Files.createTempDirectory(rig.directory(), "connect");
    // A sink may subscribe before a topic exists, and by default looks again after five minutes.
    String workerConfig =
        """
        bootstrap.servers=%s
        listeners=http://%s
        offset.storage.file.filename=%s
        consumer.metadata.max.age.ms=1000
        offset.flush.interval.ms=1000
        plugin.discovery=service_load
        key.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        """
            .formatted(rig.bootstrap(), Ports.freeAddress(), folder.resolve("offsets"));
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx700m",
                "-XX:TieredStopAtLevel=1",
                "-Duser.timezone=UTC",
                "-cp",
                classPath,
                "org.apache.kafka.connect.cli.ConnectStandalone",
                write(workerConfig + setting)));
    for (String connector : connectors) {
      command.add(write(connector));
    }
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("connect.log").toFile())
            .start();
  }

  /** The log from a task's failure on; empty while there is none. */
  String failure() throws IOException {
    String text = new String(Files.readAllBytes(folder.resolve("connect.log")), UTF_8);
    int from = process.isAlive() ? text.indexOf("unrecoverable exception") : 0;
    return from < 0 ? "" : text.substring(from);
  }

  /** Lets it commit its offsets and leave its groups. */
  void stop() {
    process.destroy();
    process.onExit().join();
  }

  private String write(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "config", ".properties"), text)
        .toString();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
