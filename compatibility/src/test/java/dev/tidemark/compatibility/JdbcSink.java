package dev.tidemark.compatibility;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import java.io.IOException;

/**
 * A stock Kafka Connect worker with Debezium's JDBC sink, which has the manual's config. It writes
 * each table of the schema {@code public} into the database {@link #DATABASE}. Those that are named
 * {@code by_…} go through the default converter for headers, which parses the keys in them.
 */
final class JdbcSink implements AutoCloseable {
  static final String DATABASE = "billing";

  private final ConnectWorker worker;

  static JdbcSink deleting(Rig rig, PostgresServer server) throws IOException {
    return new JdbcSink(rig, server, manualBlock("properties", 1));
  }

  static JdbcSink marking(Rig rig, PostgresServer server) throws IOException {
    return new JdbcSink(rig, server, manualBlock("properties", 1) + manualBlock("properties", 2));
  }

  static String manualBlock(String language, int index) throws IOException {
    return Manual.block("from-debezium.md", language, index);
  }

  /**
   * The manual's connector for a rig and its server. Of two lines with one key, the later counts.
   */
  static String connector(PostgresServer server, String manual) {
    return manual.replace("orders2", Rig.NAME)
        + "connection.url=%s\nconnection.username=postgres\n".formatted(server.jdbcUrl(DATABASE));
  }

  private JdbcSink(Rig rig, PostgresServer server, String text) throws IOException {
    String manual = connector(server, text) + "topics.regex=" + Rig.NAME + "[.]public[.]";
    String parsing = manual.replaceFirst("header.converter=.*", "") + "by_.*\nname=parsing";
    worker = ConnectWorker.ofSinks(rig, manual + "(?!by_).*", parsing);
  }

  /** The log from the task's failure on; empty while there is none. */
  String failure() throws IOException {
    return worker.failure();
  }

  @Override
  public void close() {
    worker.close();
  }
}
