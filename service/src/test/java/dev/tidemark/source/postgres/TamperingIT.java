package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.sql.SQLException;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the log when the event triggers or the publication have been interfered with. */
class TamperingIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER EVENT TRIGGER @name@_start DISABLE        | SELECT 1
          ALTER EVENT TRIGGER @name@_start DISABLE        | ALTER EVENT TRIGGER @name@_start ENABLE ALWAYS
          ALTER EVENT TRIGGER @name@_new DISABLE          | ALTER EVENT TRIGGER @name@_new ENABLE ALWAYS
          DROP EVENT TRIGGER @name@_owned                 | SELECT 1
          DROP EVENT TRIGGER @name@_start                 | SELECT 1
          DROP SCHEMA @name@ CASCADE                      | SELECT 1
          DROP PUBLICATION @name@                         | SELECT 1
          ALTER PUBLICATION @name@ SET (publish = insert) | SELECT 1
          ALTER PUBLICATION @name@ SET (publish = insert) | ALTER PUBLICATION @name@ SET (publish = 'insert, update, delete, truncate')
          ALTER EVENT TRIGGER @name@_start DISABLE        | ALTER EVENT TRIGGER @name@_start ENABLE ALWAYS; ALTER PUBLICATION @name@ SET (publish_via_partition_root = off)
          """)
  void passesOverALogThatWasWrittenUnguarded(String tamper, String restore) {
    database.execute("CREATE TABLE t AS SELECT 1 AS id");
    database.capture("t");
    database.disconnect();
    Names names = Names.of(database.name);
    database.execute(
        names.sql(tamper),
        "ALTER TABLE t ALTER id TYPE int USING 2",
        "UPDATE t SET id = 3",
        names.sql(restore));
    long written = Long.parseLong(database.query("SELECT pg_current_wal_lsn() - '0/0'"));

    assertThat(database.log().tail().start()).isGreaterThanOrEqualTo(written);
    Shape shape = database.capture("t");
    database.execute("ALTER TABLE t ALTER id TYPE int USING 4");
    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void aNewOwnerOfThePublicationCostsNoEvent() {
    Names names = Names.of(database.name);
    database.execute("CREATE TABLE t (id int)", names.sql("CREATE ROLE @name@ SUPERUSER"));
    Shape shape = database.capture("t");
    database.disconnect();

    database.execute(
        "INSERT INTO t VALUES (1)",
        names.sql("ALTER PUBLICATION @name@ OWNER TO @name@"),
        names.sql("ALTER PUBLICATION @name@ OWNER TO postgres"));

    assertThat(database.replay(shape)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"OWNER TO @name@", "DISABLE; ALTER EVENT TRIGGER @name@_end ENABLE ALWAYS"})
  @KnownIssue("any change to one of Tidemark's event triggers costs the unread log")
  void aHarmlessChangeToATriggerCostsNoEvent(String change) {
    Names names = Names.of(database.name);
    database.execute("CREATE TABLE t (id int)", names.sql("CREATE ROLE @name@ SUPERUSER"));
    Shape shape = database.capture("t");
    database.disconnect();

    database.execute(
        names.sql("ALTER EVENT TRIGGER @name@_end " + change), "INSERT INTO t VALUES (1)");

    assertThat(database.replay(shape)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"NOSUPERUSER, SUPERUSER", "SUPERUSER, NOSUPERUSER"})
  void aPassingChangeOfTheAdministratorsRightsHidesNoDdl(String usual, String passing) {
    String admin = "admin_" + database.name;
    database.execute(
        "CREATE ROLE " + admin + " SUPERUSER",
        "CREATE TABLE t AS SELECT 1 AS id",
        "ALTER TABLE t OWNER TO " + admin);
    Administrator administrator = new Administrator(database);
    administrator.run("SET ROLE " + admin + ";" + administrator.source().admin().setUpScript());
    database.execute("ALTER ROLE " + admin + " " + usual);
    Shape shape = database.capture("t");
    database.disconnect();

    database.execute(
        "ALTER ROLE " + admin + " " + passing,
        "ALTER TABLE t ALTER id TYPE int USING 2",
        "ALTER ROLE " + admin + " " + usual);

    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void aRunningTailStopsAtTheFirstMarkAfterATriggerIsDisabled() {
    database.events();
    database.execute(Names.of(database.name).sql("ALTER EVENT TRIGGER @name@_end DISABLE"));
    assertThatThrownBy(database::events).hasMessageContaining("tampered");
  }

  @Test
  void aRenameThatTheTriggerCouldNotFollowLetsNoExcludedValueOut() throws SQLException {
    database.exclude("t", Set.of("ssn"));
    database.execute("CREATE TABLE t (id int, ssn text)");
    database.capture("t");
    database.execute(Names.of(database.name).sql("ALTER FUNCTION @name@.spread RENAME TO gone"));

    try (var statement = database.client().connection().createStatement()) {
      statement.execute("ALTER TABLE t RENAME ssn TO ssn_old; ALTER TABLE t ADD ssn text");
    }
    database.execute("INSERT INTO t VALUES (1, 'secret', 'secret')");

    assertThat(database.events()).isNotEmpty().hasOnlyElementsOfType(Altered.class);
  }

  @Test
  void aFailingTriggerLetsTheDdlThroughAndDistrustsEveryTable() throws SQLException {
    database.execute("CREATE TABLE t (id int)", "CREATE TABLE u (id int)");
    database.capture("t");
    Shape other = database.capture("u");
    database.execute(Names.of(database.name).sql("ALTER FUNCTION @name@.spread RENAME TO gone"));

    try (var statement = database.client().connection().createStatement()) {
      statement.execute("ALTER TABLE t ADD c int DEFAULT 1");
      assertThat((Throwable) statement.getWarnings()).hasMessageContaining("could not follow");
    }
    assertThat(database.alterations(other)).singleElement().matches(Altered::imagesChanged);
  }
}
