package dev.tidemark.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.tidemark.local.Ports;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A stock Kafka Connect worker with Debezium's JDBC sink, which has the manual's config. It writes
 * each table of the schema {@code public} into the database {@link #DATABASE}. Those that are named
 * {@code by_…} go through the default converter for headers, which parses the keys in them.
 */
final class JdbcSink implements AutoCloseable {
  static final String DATABASE = "billing";

  private final Path log;
  private final Process worker;

  static JdbcSink deleting(Rig rig, PostgresServer server) throws IOException {
    return new JdbcSink(rig, server, manualBlock("properties", 0));
  }

  static JdbcSink marking(Rig rig, PostgresServer server) throws IOException {
    return new JdbcSink(rig, server, manualBlock("properties", 0) + manualBlock("properties", 1));
  }

  static String manualBlock(String language, int index) throws IOException {
    return Manual.block("from-debezium.md", language, index);
  }

  private JdbcSink(Rig rig, PostgresServer server, String connector) throws IOException {
    log = rig.directory().resolve("connect.log");
    // A sink may subscribe before a topic exists, and by default looks again after five minutes.
    String workerConfig =
        """
        bootstrap.servers=%s
        listeners=http://%s
        offset.storage.file.filename=%s
        consumer.metadata.max.age.ms=1000
        plugin.path=target/plugins
        plugin.discovery=service_load
        key.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        """
            .formatted(rig.bootstrap(), Ports.freeAddress(), rig.directory().resolve("offsets"));
    // Of two lines with one key, the later counts.
    String manual =
        connector.replace("orders2", Rig.NAME)
            + """
            connection.url=%s
            connection.username=postgres
            topics.regex=%s[.]public[.]\
            """
                .formatted(server.jdbcUrl(DATABASE), Rig.NAME);
    String parsing = manual.replaceFirst("header.converter=.*", "") + "by_.*\nname=parsing";
    // The sink brings its own release of Debezium.
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .filter(jar -> !Path.of(jar).getFileName().toString().startsWith("debezium-"))
            .collect(joining(File.pathSeparator));
    worker =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx700m",
                "-XX:TieredStopAtLevel=1",
                "-Duser.timezone=UTC",
                "-cp",
                classPath,
                "org.apache.kafka.connect.cli.ConnectStandalone",
                write(rig, "worker.properties", workerConfig),
                write(rig, "manual.properties", manual + "(?!by_).*"),
                write(rig, "parsing.properties", parsing))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
  }

  /** The log from the task's failure on; empty while there is none. */
  String failure() throws IOException {
    String text = new String(Files.readAllBytes(log), UTF_8);
    int from = worker.isAlive() ? text.indexOf("unrecoverable exception") : 0;
    return from < 0 ? "" : text.substring(from);
  }

  private static String write(Rig rig, String file, String text) throws IOException {
    return Files.writeString(rig.directory().resolve(file), text).toString();
  }

  @Override
  public void close() {
    worker.destroyForcibly().onExit().join();
  }
}
