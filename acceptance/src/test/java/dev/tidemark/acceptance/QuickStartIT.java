package dev.tidemark.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import dev.tidemark.acceptance.process.Installation;
import dev.tidemark.acceptance.process.Ports;
import dev.tidemark.acceptance.source.Psql;
import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the commands of docs/quick-start.md on a database with stock settings. Only the ports are
 * changed. The bundled PostgreSQL has no psql, so the test does what the page asks of PostgreSQL's
 * programs, with the arguments that the shell gives them.
 */
class QuickStartIT {
  private static final Pattern BLOCK = Pattern.compile("```sh\\n(.*?)```", Pattern.DOTALL);
  private static final Pattern COMMAND =
      Pattern.compile("[^\\n]*<<'END'\\n.*?\\nEND\\n|[^\\n]+\\n", Pattern.DOTALL);

  private static final String NEXT_DAY =
      """
      CREATE TABLE scan_log_0106 PARTITION OF scan_log FOR VALUES IN ('2027-01-06');
      INSERT INTO scan_log SELECT 7, '2027-01-06' FROM generate_series(1, 100);
      """;

  @TempDir(cleanup = ON_SUCCESS)
  Path folder;

  private String administrator;

  /** For "admin", the test also does what a managed service's console and its own roles would. */
  @ParameterizedTest
  @ValueSource(strings = {"postgres", "admin"})
  void endsWithAVerifiedCopyAndLeavesNothingBehind(String role) throws Exception {
    administrator = role;
    Installation installation = Installation.in(folder);
    try (PostgresServer server =
        PostgresServer.start("wal_level = replica", "max_slot_wal_keep_size = -1")) {
      server.execute(
          "CREATE ROLE admin LOGIN CREATEROLE REPLICATION", "CREATE DATABASE orders OWNER " + role);
      run(
          server,
          "orders",
          """
          CREATE TABLE shipments (id bigint PRIMARY KEY, state text);
          INSERT INTO shipments SELECT generate_series(1, 1000), 'sent';
          CREATE TABLE scan_log (depot_id int, day date) PARTITION BY LIST (day);
          CREATE TABLE scan_log_0105 PARTITION OF scan_log FOR VALUES IN ('2027-01-05');
          INSERT INTO scan_log SELECT 7, '2027-01-05' FROM generate_series(1, 400);
          """);
      Psql.run(server, "orders", "CREATE PUBLICATION theirs FOR ALL TABLES;");
      shell(installation, "tar -czf tidemark-0.tar.gz bin");

      String output = follow(installation, server);

      assertThat(output)
          .contains("\"after\":{\"id\":1,\"state\":\"delivered\"}", "Exact: 3 tables, 1,500 rows");
      try (Connection connection = server.connect("orders");
          Statement statement = connection.createStatement();
          ResultSet left =
              statement.executeQuery(
                  """
                  SELECT slot_name FROM pg_replication_slots UNION ALL SELECT evtname FROM pg_event_trigger
                  UNION ALL SELECT pubname FROM pg_publication WHERE pubname <> 'theirs'
                  UNION ALL SELECT oid::text FROM pg_largeobject_metadata
                  """)) {
        assertThat(left.next()).isFalse();
      }
    } finally {
      installation.run("down", "--dir", "run");
    }
  }

  private String follow(Installation installation, PostgresServer server) throws Exception {
    String page =
        Files.readString(Installation.CHECKOUT.resolve("docs/quick-start.md"))
            .replace(":5432", ":" + server.port())
            .replace(":9092", ":" + Ports.free());
    List<String> commands =
        BLOCK
            .matcher(page)
            .results()
            .flatMap(block -> COMMAND.matcher(block.group(1)).results())
            .map(command -> command.group())
            .toList();
    StringBuilder exports = new StringBuilder();
    StringBuilder output = new StringBuilder();
    for (String command : commands) {
      if (command.startsWith("export ")) {
        exports.append(command);
      } else if (command.equals("pg_ctl restart\n")) {
        if (!administrator.equals("postgres")) {
          server.configure("wal_level = logical", "max_slot_wal_keep_size = 1GB");
        }
        server.restart();
      } else if (command.startsWith("psql ")) {
        if (command.contains("UPDATE")) {
          run(server, "orders", NEXT_DAY);
        }
        psql(server, shell(installation, exports + "printf '%s\\n' " + command).lines().toList());
      } else {
        output.append(shell(installation, exports + command));
      }
    }
    return output.toString();
  }

  private void psql(PostgresServer server, List<String> words) throws Exception {
    String database = words.get(words.indexOf("-d") + 1);
    for (int i = 1; i < words.size(); i += 2) {
      String value = words.get(i + 1);
      switch (words.get(i)) {
        case "-c" -> run(server, database, value + ";");
        case "-f" -> run(server, database, withIncludes(value));
        default -> assertThat(words.get(i)).isIn("-d", "-v");
      }
    }
  }

  private String withIncludes(String file) throws IOException {
    String script = Files.readString(folder.resolve(file));
    Matcher include = Pattern.compile("\\\\set ON_ERROR_STOP on\\n\\\\ir '(.*)'").matcher(script);
    return include.find()
        ? script.replace(include.group(), Files.readString(folder.resolve(include.group(1))))
        : script;
  }

  /** A step that the script hands over to a superuser is run as one. */
  private void run(PostgresServer server, String database, String script) throws Exception {
    try (Connection connection = server.connect(database)) {
      String session = "SET SESSION AUTHORIZATION " + administrator + ";";
      for (String warning : Psql.run(connection, session + script)) {
        assertThat(warning).startsWith("admin may not do this step");
        Psql.run(server, database, warning.substring(warning.indexOf('\n')));
      }
    }
  }

  private String shell(Installation installation, String script) throws Exception {
    Installation.Result result =
        installation.run(new ProcessBuilder("sh", "-c", script).directory(folder.toFile()));
    assertThat(result.exit())
        .as("%s gave %s", script, result)
        .isEqualTo(script.endsWith("# exits 1\n") ? 1 : 0);
    return result.output();
  }
}
