package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.testing.PostgresServer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Setting up beside what else works on the database: autovacuum, pglogical and Debezium. */
class NeighboursIT {
  @AutoClose
  private static final PostgresServer SERVER = PostgresServer.start("autovacuum_naptime = 1s");

  private static final String CURE = "message.prefix.exclude.list=tidemark_.*";
  private static final String PREPARED =
      "SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relreplident = 'f'";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);

  @Test
  void anAutovacuumGivesWayToTheScript() {
    database.execute(
        "CREATE TABLE busy (n int) WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)",
        "INSERT INTO busy SELECT generate_series(1, 200000)",
        "CREATE TABLE later (n int)");
    database.disconnect();
    database.await("count(*) > 0 FROM pg_stat_progress_vacuum WHERE relid = 'busy'::regclass");

    administrator.setUp();

    assertThat(database.query(PREPARED)).isEqualTo("busy later");
  }

  @Test
  void aTableInUseIsNamedAndHoldsUpNoOther() {
    database.execute("CREATE TABLE busy (n int)", "CREATE TABLE later (n int)");
    database.client().execute("BEGIN", "TABLE busy");
    String script = administrator.source().admin().setUpScript();

    // As in psql, the last call has a transaction of its own.
    String report =
        script.lines().filter(line -> line.endsWith(".report_busy();")).findAny().orElseThrow();
    assertThatThrownBy(() -> administrator.run(script.replace(report, "COMMIT;" + report)))
        .hasMessageContaining("were left as they are: public.busy\n");

    assertThat(database.query(PREPARED)).isEqualTo("later");
  }

  /**
   * The bundled server lacks pglogical, so this leaves the traces that a subscription of it does.
   */
  @Test
  void noTableIsAlteredInADatabaseThatPglogicalFills() {
    database.execute(
        "CREATE TABLE fed (id int PRIMARY KEY)",
        "CREATE TABLE own (id int PRIMARY KEY)",
        "ALTER TABLE own REPLICA IDENTITY FULL",
        "UPDATE pg_extension SET extname = 'pglogical' WHERE extname = 'plpgsql'");
    String script = administrator.source().admin().setUpScript();
    assertThat(script).contains("prepare(E'public', E'fed')");
    database.execute("SELECT pg_replication_origin_create('pgl_down_up_feed')");

    assertThat(administrator.run(script)).contains("public.fed cannot be captured");

    assertThat(database.query(PREPARED)).isEqualTo("own");
    assertThat(administrator.source().admin().check())
        .singleElement()
        .extracting(Problem::cause)
        .asString()
        .startsWith("public.fed is in a database that pglogical fills");
  }

  @Test
  void nothingIsLoggedBesideDebeziumBeforeItsCureIsConfirmed() {
    database.execute("SELECT pg_create_logical_replication_slot('debezium', 'pgoutput')");

    assertThat(database.source().admin().check()).singleElement().matches(Problem::fatal);
    assertThatThrownBy(administrator::setUp).hasMessageContaining(CURE);
    assertThatThrownBy(database::log).hasMessageContaining(CURE);
    assertThat(database.query("SELECT count(*) FROM pg_event_trigger")).isEqualTo("0");

    database.acceptedRisks.add("debezium");
    database.events();
  }

  @Test
  @KnownIssue("a Debezium connector that comes later gets Tidemark's messages, on which it stalls")
  void aConnectorThatComesLaterGetsNoneOfTidemarksMessages() {
    database.events();
    database.execute(
        "CREATE PUBLICATION dbz",
        "SELECT pg_create_logical_replication_slot('dbz_late', 'pgoutput', true)");

    database.events();

    assertThat(
            database.query(
                """
                SELECT count(*) FROM pg_logical_slot_peek_binary_changes('dbz_late', NULL, NULL,
                  'proto_version', '1', 'publication_names', 'dbz', 'messages', 'true')
                WHERE position('tidemark_' IN data) > 0
                """))
        .isEqualTo("0");
  }

  @Test
  void aConnectorThatComesLaterIsNamedAndStopsNothing() {
    database.events();
    database.execute("SELECT pg_create_logical_replication_slot('dbz_orders', 'pgoutput')");
    Source source = database.source();

    assertThat(source.admin().check())
        .singleElement()
        .matches(Problem::tolerated)
        .asString()
        .contains(CURE);
    source.tail("relay").close();
  }
}
