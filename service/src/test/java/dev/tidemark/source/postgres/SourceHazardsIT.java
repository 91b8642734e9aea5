package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What being set up for Tidemark can cost a database, and what its users can do to the output. */
class SourceHazardsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);

  /** As after a dump that leaves out all of them. */
  @Test
  void aDatabaseThatWasRestoredWithoutTidemarksTablesWorksAndCanBeSetUpAgain() {
    database.execute(
        "CREATE TYPE mood AS ENUM ('sad')", "CREATE TABLE whole (m mood) PARTITION BY LIST (m)");
    database.execute("CREATE TABLE t PARTITION OF whole FOR VALUES IN ('sad')");
    database.capture("t");
    database.disconnect();
    database.execute(
        names.sql(
            """
            DROP MATERIALIZED VIEW @name@.tidemark_state, @name@.tidemark_upgrade;
            DROP SEQUENCE @name@.stamp_boot, @name@.stamp_pos;
            DROP TABLE @name@.tidemark_scratch_types, @name@.tidemark_scratch_child,
              @name@.tidemark_scratch_parent
            """));

    database.execute(
        "SET default_transaction_isolation = 'repeatable read'",
        "ALTER TABLE whole ADD n int DEFAULT 1",
        "ALTER TYPE mood ADD VALUE 'glad'",
        "CREATE TABLE u PARTITION OF whole DEFAULT",
        "ALTER TABLE t REPLICA IDENTITY DEFAULT",
        "UPDATE t SET n = 2");

    Shape shape = database.capture("t");
    database.execute("ALTER TABLE whole ALTER n TYPE int USING 3");
    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void aRoleThatMayWriteEveryTableCannotRunItsOwnSqlAsTheAdministrator() {
    database.events();
    String role = "writer_" + database.name;
    database.execute(
        "CREATE ROLE " + role + " IN ROLE pg_write_all_data",
        names.sql("INSERT INTO @name@.tidemark_scratch_parent DEFAULT VALUES"),
        "BEGIN; SET LOCAL ROLE " + role,
        names.sql("SET LOCAL @name@.question = 'current_user'"),
        names.sql("DELETE FROM @name@.tidemark_scratch_parent"));
    String cursor = database.query(names.sql("SHOW @name@.cursor"));

    assertThat(database.query("FETCH " + Names.quote(cursor))).isEqualTo(role);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TABLE u ()", "ALTER TABLE t ADD c int"})
  void ddlLeavesTheSessionsLastValueAlone(String ddl) {
    database.execute("CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (START 7000))");
    database.capture("t");

    database.execute("INSERT INTO t DEFAULT VALUES", ddl);

    assertThat(database.query("SELECT lastval()")).isEqualTo("7000");
  }

  @Test
  void checkNamesARoleThatCanReadTheSecret() {
    String role = "analyst_" + database.name;
    database.execute("CREATE ROLE " + role + " LOGIN IN ROLE pg_read_all_data");
    String problems = new Administrator(database).source().admin().check().toString();
    String underASuperuser = database.source().admin().check().toString();
    database.execute("DROP ROLE " + role);

    assertThat(problems).contains(role + " can read Tidemark's secret");
    assertThat(underASuperuser).contains(role + " can read Tidemark's secret");
  }

  /** The bundled server lacks pglogical, so this asks what that asks of a table. */
  @Test
  @KnownIssue("a new table has no index as its identity, which pglogical demands")
  void aNewTableCanJoinAReplicationSet() {
    database.session();

    database.execute("CREATE TABLE t (n int PRIMARY KEY)");

    assertThat(database.query("SELECT pg_get_replica_identity_index('t')")).isEqualTo("t_pkey");
  }

  @Test
  void ddlGoesThroughWhileAJobRefreshesEveryView() {
    database.execute("CREATE TABLE t (n int)");
    database.capture("t");
    database
        .client()
        .execute("BEGIN", names.sql("REFRESH MATERIALIZED VIEW @name@.tidemark_state"));

    assertThatCode(() -> database.execute("ALTER TABLE t ADD c int")).doesNotThrowAnyException();
  }

  /** A restore ends by refreshing the views. The publication is as an earlier version has it. */
  @Test
  void updatesWorkAfterAMoveTo18ByTheManualsDump() throws IOException {
    assumeTrue(SERVER.majorVersion() >= 18);
    database.execute("CREATE TABLE t (id int, twice int GENERATED ALWAYS AS (2 * id) STORED)");
    database.capture("t");
    database.disconnect();
    database.execute(
        "SET event_triggers = off",
        names.sql("ALTER PUBLICATION @name@ SET (publish_generated_columns = none)"));
    Matcher advice =
        Pattern.compile("--exclude-table='tidemark_\\*\\.(.*?)'")
            .matcher(Files.readString(Path.of("../docs/postgresql.md")));
    assertThat(advice.find()).isTrue();

    String dumped =
        database.query(
            names
                .sql(
                    """
                    SELECT string_agg(relname, ',') FROM pg_class WHERE relname !~ '^%s$'
                      AND relnamespace = '@name@'::regnamespace AND relkind IN ('r', 'S', 'm')
                    """)
                .formatted(advice.group(1).replace("*", ".*")));

    assertThat(dumped).isEqualTo("tidemark_upgrade");
    database.execute(
        "SET event_triggers = off", names.sql("REFRESH MATERIALIZED VIEW @name@." + dumped));
    assertThatCode(() -> database.execute("UPDATE t SET id = 1")).doesNotThrowAnyException();
  }

  /** The bundled server has no pg_upgrade, so this makes the publication as that restores it. */
  @Test
  @KnownIssue(
      "after a pg_upgrade to 18 with no statistics, updates fail until ANALYZE or a node runs")
  void updatesWorkAfterAnUpgradeThatCarriesNoStatistics() {
    assumeTrue(SERVER.majorVersion() >= 18);
    database.execute("CREATE TABLE t (id int, twice int GENERATED ALWAYS AS (2 * id) STORED)");
    database.capture("t");
    database.disconnect();

    database.execute(
        "SET event_triggers = off",
        names.sql("ALTER PUBLICATION @name@ SET (publish_generated_columns = none)"));

    assertThatCode(() -> database.execute("UPDATE t SET id = 1")).doesNotThrowAnyException();
  }
}
