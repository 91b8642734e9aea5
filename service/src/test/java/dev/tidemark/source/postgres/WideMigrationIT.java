package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.testing.PostgresServer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One transaction alters many tables, one by one. */
class WideMigrationIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String FOR_EACH =
      "DO $$ BEGIN FOR n IN 1..300 LOOP EXECUTE format('%s', n); END LOOP; END $$";
  private static final String WIDEN = FOR_EACH.formatted("ALTER TABLE w%s ADD e e%1$s, ADD p pair");

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private Shape shape;

  @BeforeEach
  void createTables() {
    database.execute(
        FOR_EACH.formatted("CREATE TABLE w%s (); CREATE TYPE e%1$s AS ENUM (''a'')"),
        "CREATE TYPE state AS ENUM ('new'); CREATE TYPE pair AS (a int, s state)",
        "CREATE TYPE mood AS ENUM ('sad'); CREATE TYPE crate AS (a int)",
        "CREATE TABLE template (x int); CREATE TABLE t (n int)");
    shape = database.capture("t");
  }

  @Test
  void theTriggersTakeABoundedNumberOfLocks() {
    database.client().execute("BEGIN", WIDEN);

    assertThat(database.query("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
        .asInt()
        .isLessThan(128);
  }

  /** That list grows with the migration, so reading it for each command takes quadratic time. */
  @Test
  void theTriggersDoNotListTheServersLocks() {
    Client migration = database.client().execute("BEGIN", "SET LOCAL track_functions = 'all'");
    database.execute(
        "CREATE FUNCTION listed() RETURNS boolean LANGUAGE plpgsql"
            + " AS $$ BEGIN RETURN true; END $$",
        "SET allow_system_table_mods = on",
        "DO $$ BEGIN EXECUTE format('CREATE OR REPLACE VIEW pg_catalog.pg_locks AS %s"
            + " WHERE (SELECT public.listed())', rtrim(pg_get_viewdef('pg_locks'), ';')); END $$");

    migration.execute(WIDEN, "SELECT count(*) FROM pg_locks");

    assertThat(migration.query("SELECT pg_stat_get_xact_function_calls('listed'::regproc)"))
        .isEqualTo("1");
  }

  @ParameterizedTest(name = "{1} / {2}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | ALTER TABLE t ADD m mood         | ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'
          true  | ALTER TABLE t ADD b crate[] | ALTER TYPE crate ADD ATTRIBUTE b int
          true  | ALTER TABLE t ADD r template     | ALTER TABLE template ADD y int
          false | ALTER TABLE t ADD m mood         | ALTER TABLE template ADD y int
          """)
  void aTypeThatIsChangedBeforeItCommitsIsNotMissed(boolean changes, String join, String change) {
    Client migration = database.client().execute("BEGIN", WIDEN, join);
    Client changing = database.client().execute("BEGIN", change);

    migration.execute("COMMIT");
    changing.execute("COMMIT");

    assertThat(database.alterations(shape).stream().anyMatch(Altered::imagesChanged))
        .isEqualTo(changes);
  }
}
