package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * No error within the event triggers leaves a table published in a way that refuses its updates.
 */
class AuditTriggersIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String LOG_IT = "INSERT INTO ddl_log VALUES (tg_tag)";
  private static final String ALWAYS = "ALTER EVENT TRIGGER audit ENABLE ALWAYS";
  private static final String LOSE_THE_IDENTITY = "ALTER TABLE t REPLICA IDENTITY DEFAULT";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);
  private final Names names = Names.of(database.name);
  private Shape shape;

  @BeforeEach
  void captureATable() {
    database.execute(
        "CREATE TABLE t AS SELECT 1 AS n",
        "CREATE TABLE ddl_log (tag text)",
        "CREATE DOMAIN ddl_tag AS text");
    shape = database.capture("t");
  }

  @AfterEach
  void allowDdl() {
    database.execute("DROP EVENT TRIGGER IF EXISTS audit");
  }

  /** The second error has the code of a table that is not in the publication. */
  @ParameterizedTest
  @CsvSource({
    "ddl_command_end, " + LOG_IT + ", ddl_log",
    "ddl_command_end, PERFORM to_json(CAST(tg_tag AS ddl_tag)), ddl_tag",
    "ddl_command_start, " + LOG_IT + ", ddl_log",
    "sql_drop, " + LOG_IT + ", ddl_log"
  })
  void ddlFailsWithTheCauseIfItsTableCannotLeaveThePublication(
      String event, String action, String cause) {
    audit(event, action);
    database.execute(ALWAYS);

    assertThatThrownBy(() -> administrator.run(LOSE_THE_IDENTITY))
        .hasMessageContainingAll("public.t", "publication", cause);

    assertUpdatable();
    assertThat(database.alterations(shape)).isEmpty();
  }

  @Test
  void aVirtualColumnFailsWithTheCauseIfItsTableCannotLeaveThePublication() {
    assumeTrue(SERVER.majorVersion() >= 18);
    audit("ddl_command_end", LOG_IT);
    database.execute(ALWAYS);

    assertThatThrownBy(() -> administrator.run("ALTER TABLE t ADD v int GENERATED ALWAYS AS (n)"))
        .hasMessageContaining("ddl_log");

    assertUpdatable();
  }

  @Test
  void aTableLeavesThePublicationIfAFailingTriggerCanBeKeptFromFiring() {
    audit("ddl_command_end", LOG_IT);

    administrator.run(LOSE_THE_IDENTITY);

    assertUpdatable();
    assertThat(database.query(names.sql("SELECT @name@.published('t'::regclass)"))).isNull();
  }

  @Test
  void aNewTableJoinsThePublicationIfAFailingTriggerCanBeKeptFromFiring() {
    audit("ddl_command_end", LOG_IT);

    assertThatANewTableIsLogged();
  }

  @Test
  @KnownIssue("an event trigger that always fires, and fails on Tidemark's DDL, fails a new table")
  void aNewTableJoinsThePublicationThoughAFailingTriggerAlwaysFires() {
    audit("ddl_command_end", LOG_IT);
    database.execute(ALWAYS);

    assertThatANewTableIsLogged();
  }

  @Test
  @KnownIssue("after a hundred new tables, an error in the triggers fails the migration")
  void aTableThatMayNotJoinFailsNoLargeMigration() {
    audit(
        "ddl_command_end",
        "IF tg_tag = 'ALTER PUBLICATION' AND to_regclass('public.u101') IS NOT NULL THEN RAISE 'no'; END IF");

    assertThatCode(() ->
            administrator.run(
                "DO $$ BEGIN FOR n IN 1..101 LOOP EXECUTE 'CREATE TABLE u' || n || ' ()'; END LOOP; END $$"))
        .doesNotThrowAnyException();
  }

  @Test
  void otherDdlGoesThroughAndIsFollowed() {
    audit("ddl_command_end", LOG_IT);

    database.execute("ALTER TABLE t ADD c int DEFAULT 1");

    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void aTableLeavesThePublicationThoughTidemarksOwnTriggerHasFailed() {
    database.execute(names.sql("ALTER FUNCTION @name@.spread RENAME TO gone"));

    assertThat(administrator.run(LOSE_THE_IDENTITY)).contains("could not follow");

    assertUpdatable();
    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void aTableThatCannotBeReleasedHoldsUpNoOther() {
    database.execute("CREATE TABLE u (n int)");
    database.capture("u");
    audit(
        "sql_drop",
        "PERFORM 1 / (SELECT count(*) FROM pg_event_trigger_dropped_objects() WHERE address_names[2] = 'u')");
    database.execute(ALWAYS);

    database.session().release(List.of(new TableName("public", "t"), new TableName("public", "u")));

    assertThat(database.query(names.sql("SELECT @name@.published('u'::regclass)"))).isNull();
  }

  /** Names with no schema are found under the application's search path, but not Tidemark's. */
  private void audit(String event, String action) {
    database.execute(
        "CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN %s; END $$"
            .formatted(action),
        "CREATE EVENT TRIGGER audit ON " + event + " EXECUTE FUNCTION audit()");
  }

  private void assertThatANewTableIsLogged() {
    administrator.run("CREATE TABLE u (n int); INSERT INTO u VALUES (1)");

    assertThat(database.events()).hasAtLeastOneElementOfType(Changed.class);
  }

  private void assertUpdatable() {
    assertThatCode(() -> database.execute("UPDATE t SET n = 2")).doesNotThrowAnyException();
  }
}
