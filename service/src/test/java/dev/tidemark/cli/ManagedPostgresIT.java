package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Ports;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.TcpProxy;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** From the first {@code check} on, with an administrator who is no superuser. */
class ManagedPostgresIT {
  private static final String CONFIG =
      """
      name = "orders"
      shards = 2
      source.url = "postgresql://capture@127.0.0.1:%d/postgres"
      source.exclude = [%s]
      kafka.bootstrap = "%s"
      kafka.embedded = true
      output.topics = "shared"
      copy.chunk_mb = 0.1
      tables."public.people".exclude_columns = ["mail"]
      tables."public.visits".exclude_columns = ["mail"]
      """;

  @TempDir Path directory;
  private final String bootstrap = Ports.freeAddress();
  private PostgresServer postgres;
  private Operator operator;

  @Test
  void fromTheFirstCheckToAVerifiedCopy() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Operator commands = new Operator(directory)) {
      postgres = server;
      operator = commands;
      createTables();
      checkNamesAPooler();
      theFirstCheckIsShortAndOnlyNotesAMaterializedView();
      theScriptRunsWithoutASuperusersRights();
      aTableOfAnotherOwnerFailsAlone();
      grantsOnTheCapturedColumnsAreEnough();
      aNewColumnWithoutAGrantNamesIt();
      aNewColumnWithoutAGrantReachesNoTopic();
    }
  }

  private void createTables() throws SQLException {
    postgres.execute(
        "CREATE ROLE admin LOGIN CREATEROLE REPLICATION",
        "ALTER DATABASE postgres OWNER TO admin",
        "CREATE ROLE vendor",
        "CREATE TABLE theirs AS SELECT 1 AS id",
        "ALTER TABLE theirs REPLICA IDENTITY FULL, OWNER TO vendor");
    asAdministrator(
        """
        CREATE ROLE capture LOGIN;
        CREATE TABLE people (id int PRIMARY KEY, mail text, note text);
        INSERT INTO people SELECT n, 'm', md5(n::text) FROM generate_series(1, 20000) n;
        CREATE TABLE visits AS SELECT id % 7 AS id, mail, note FROM people;
        GRANT SELECT (id, note) ON people, visits TO capture;
        CREATE TABLE tiny AS SELECT 1 AS id;
        GRANT SELECT (id) ON tiny TO capture;
        CREATE MATERIALIZED VIEW totals AS SELECT 1;
        CREATE TABLE scans (day int) PARTITION BY LIST (day);
        DO $$ BEGIN FOR day IN 1..30 LOOP
          EXECUTE format('CREATE TABLE scans_%s PARTITION OF scans FOR VALUES IN (%1$s)', day);
        END LOOP; END $$;
        """);
    postgres.execute("GRANT SELECT ON theirs TO capture");
  }

  /** The proxy stands for a pooler in that it makes up the process id in BackendKeyData. */
  private void checkNamesAPooler() throws IOException {
    try (TcpProxy pooler = new TcpProxy(postgres.port())) {
      pooler.watch(() ->
          (request, bytes, length) -> {
            int key =
                new String(bytes, 0, length, StandardCharsets.ISO_8859_1).indexOf("K\0\0\0\14");
            if (!request && key >= 0) {
              bytes[key + 5] ^= 0x40;
            }
          });
      operator.configure(CONFIG.formatted(pooler.port(), "", bootstrap));
      assertThat(failingCheck().get(1)).contains("connection pooler");
    }
  }

  private void theFirstCheckIsShortAndOnlyNotesAMaterializedView() throws IOException {
    configure("");
    List<String> lines = failingCheck();
    assertThat(lines).hasSizeLessThan(20).noneMatch(line -> line.contains("pooler"));
    assertThat(lines).anyMatch(line -> line.contains("note: public.totals is a materialized view"));
    assertThat(lines.get(1)).contains("check --sql", "fixes these");
    assertThat(String.join("\n", lines))
        .contains("33 tables lack REPLICA IDENTITY FULL", "30 tables may not be read");
    assertThat(failingCheck("--all"))
        .filteredOn(line -> line.contains("ALTER TABLE \"public\".\"scans_"))
        .hasSize(30);

    configure("'public.totals'");
    assertThat(failingCheck()).noneMatch(line -> line.contains("totals"));
  }

  /** Stock PostgreSQL keeps event triggers to superusers, where managed services allow them. */
  private void theScriptRunsWithoutASuperusersRights() throws SQLException {
    String script = operator.ok("check", "--sql");
    List<String> handedOver = asAdministrator(script);
    assertThat(handedOver).anyMatch(warning -> warning.contains("CREATE EVENT TRIGGER"));
    assertThat(String.join("\n", failingCheck())).contains("event triggers");

    handedOver.forEach(warning -> postgres.execute(warning.substring(warning.indexOf('\n'))));

    assertThat(asAdministrator(operator.ok("check", "--sql"))).isEmpty();
  }

  private void aTableOfAnotherOwnerFailsAlone() {
    assertThat(failingCheck().subList(0, 3).toString())
        .contains("1 problem", "public.theirs belongs to vendor", "GRANT \"vendor\" TO \"admin\"");
    operator.ok("up", "--nodes=1", "--heap-mb=256");
    Programs.await("the others are live", () -> tablesIn("live").size() == 33);
    assertThat(tablesIn("failed").toString()).contains("public.theirs belongs to vendor");

    postgres.execute("GRANT vendor TO admin");

    Programs.await("it is live too", () -> tablesIn("live").size() == 34);
    operator.ok("check");
  }

  private void grantsOnTheCapturedColumnsAreEnough() throws SQLException {
    asAdministrator(
        """
        UPDATE people SET note = 'changed' WHERE id = 1;
        CREATE TABLE scans_31 PARTITION OF scans FOR VALUES IN (31);
        INSERT INTO scans VALUES (31);
        ALTER TABLE visits ALTER id TYPE bigint;
        """);
    Programs.await("the new partition is live", () -> tablesIn("live").size() == 35);
    operator.ok("status", "--wait-live=120");

    assertThat(operator.ok("verify")).contains("Exact: 35 tables, 40,003 rows");
    assertThat(postgres.query("SELECT has_column_privilege('capture', 'people', 'mail', 'SELECT')"))
        .isEqualTo("f");
  }

  private void aNewColumnWithoutAGrantReachesNoTopic() throws SQLException {
    asAdministrator("ALTER TABLE tiny ADD salary text; INSERT INTO tiny VALUES (2, 'not granted')");
    Programs.await("the table fails", () -> tablesIn("failed").toString().contains("salary"));
    assertThat(operator.tail("public.tiny").toString())
        .contains("\"id\":1")
        .doesNotContain("\"id\":2", "not granted");

    asAdministrator("GRANT SELECT (salary) ON tiny TO capture");

    Programs.await("it is live again", () -> tablesIn("live").size() == 35);
    operator.ok("verify", "tiny");
    assertThat(operator.tail("public.tiny").toString()).contains("not granted");
  }

  private void aNewColumnWithoutAGrantNamesIt() throws SQLException {
    asAdministrator("ALTER TABLE people ADD age int DEFAULT 1");
    String fix = "GRANT SELECT (\"age\") ON \"public\".\"people\" TO \"capture\"";
    assertThat(failingCheck()).anyMatch(line -> line.contains(fix));
    Programs.await(
        "status says so too",
        () -> tablesIn("failed").stream().anyMatch(t -> t.get("error").asString().contains(fix)));

    asAdministrator(fix);

    Programs.await("it is live again", () -> tablesIn("live").size() == 35);
    operator.ok("verify", "people");
  }

  private void configure(String excluded) throws IOException {
    operator.configure(CONFIG.formatted(postgres.port(), excluded, bootstrap));
  }

  private List<String> failingCheck(String... options) {
    CommandResult result = operator.run("check", options);
    assertThat(result.code()).as("%s", result).isEqualTo(1);
    return result.out().lines().toList();
  }

  private List<JsonNode> tablesIn(String state) {
    return operator
        .run("status", "--json")
        .json()
        .path("tables")
        .valueStream()
        .filter(table -> table.get("state").asString().equals(state))
        .toList();
  }

  /** Returns the warnings. */
  private List<String> asAdministrator(String sql) throws SQLException {
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SET SESSION AUTHORIZATION admin; SET client_min_messages = warning");
      statement.setEscapeProcessing(false);
      statement.execute(sql);
      List<String> warnings = new ArrayList<>();
      for (SQLWarning next = statement.getWarnings(); next != null; next = next.getNextWarning()) {
        warnings.add(next.getMessage());
      }
      return warnings;
    }
  }
}
