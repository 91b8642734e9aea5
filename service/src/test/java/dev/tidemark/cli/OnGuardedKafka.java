package dev.tidemark.cli;

import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a pipeline's name, a database of that name, and an operator. */
abstract class OnGuardedKafka {
  private static final AtomicInteger NAMES = new AtomicInteger();

  @AutoClose static PostgresServer postgres;
  @AutoClose static GuardedKafka kafka;

  final String name = "p" + NAMES.incrementAndGet();
  @AutoClose Operator operator;

  @BeforeAll
  static void startSource() {
    postgres = PostgresServer.start();
  }

  @BeforeEach
  void createDatabase(@TempDir Path directory) {
    postgres.execute("CREATE DATABASE " + name);
    operator = new Operator(directory);
  }

  void configure(String user, String... more) throws IOException {
    operator.configure(kafka.config(name, postgres.url(name), user) + String.join("\n", more));
  }

  void sql(String statements) throws SQLException {
    try (Connection connection = postgres.connect(name);
        Statement statement = connection.createStatement()) {
      statement.execute(statements);
    }
  }

  void table(String table, int rows) throws SQLException {
    sql(
        """
        CREATE TABLE %s (id int PRIMARY KEY, phone text);
        ALTER TABLE %1$s REPLICA IDENTITY FULL;
        INSERT INTO %1$s SELECT id, md5(id::text) FROM generate_series(1, %d) id
        """
            .formatted(table, rows));
  }

  void up() {
    operator.ok("up", "--nodes=1", "--heap-mb=512", "--jvm-option=-XX:TieredStopAtLevel=1");
  }

  String topic(String table) {
    return name + ".public." + table;
  }

  /** Waits until the table is in this state, and returns its error. */
  String await(String table, String state) {
    String[] error = {""};
    Programs.await(
        table + " is " + state,
        () ->
            operator
                .status()
                .get("tables")
                .valueStream()
                .filter(each -> each.get("name").asString().equals("public." + table))
                .peek(each -> error[0] = each.path("error").asString(""))
                .anyMatch(each -> each.get("state").asString().equals(state)));
    return error[0];
  }
}
