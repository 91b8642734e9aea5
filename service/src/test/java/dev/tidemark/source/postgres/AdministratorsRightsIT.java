package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Neither the set-up script nor Tidemark's own DDL runs a role's code as the administrator. */
class AdministratorsRightsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String PUBLISHED =
      "SELECT string_agg(DISTINCT tablename, ' ' ORDER BY tablename) FROM pg_publication_tables";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);
  private final Names names = Names.of(database.name);
  private final Spy application = Spy.in(database);

  @BeforeEach
  void auditDdlInATableOfTheApplications() {
    application.execute("CREATE TABLE ddl_log (tag text, n int DEFAULT spy())");
    database.execute(
        """
        CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO public.ddl_log VALUES (tg_tag); END';
        CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION audit()
        """);
  }

  @AfterEach
  void endTheAudit() {
    database.execute("DROP EVENT TRIGGER IF EXISTS audit");
  }

  @Test
  void anAuditSeesOnlyTheApplicationsCommands() {
    database.execute(script());
    database.closeLater(administrator.source().tail("relay"));
    Session session = database.closeLater(administrator.source().connect("node"));
    session.capture(List.of(new TableName("public", "ddl_log")));

    application.execute(
        "CREATE TABLE t (n int); CREATE TABLE u (n int); ALTER TABLE u REPLICA IDENTITY DEFAULT");

    application.assertGainedNothing();
    assertThat(database.query("SELECT string_agg(tag, ', ') FROM ddl_log"))
        .isEqualTo("CREATE TABLE, CREATE TABLE, ALTER TABLE");
    assertThat(database.query(PUBLISHED)).isEqualTo("ddl_log t");
  }

  @Test
  void anAuditThatCannotBeKeptFromFiringStopsTidemarksCommands() {
    database.execute(script(), "ALTER EVENT TRIGGER audit ENABLE ALWAYS");

    application.execute("SET client_min_messages = error", "CREATE TABLE t (n int)");

    assertThatThrownBy(() -> database.client().execute(script()))
        .hasMessageContaining("event trigger audit");
    assertThat(administrator.source().admin().check().toString()).contains("event trigger audit");
    assertThat(database.query(PUBLISHED)).isNull();
    application.assertGainedNothing();
  }

  @Test
  void anAdministratorWhoIsNoSuperuserNeedsTheRightToKeepItFromFiring() {
    assumeTrue(SERVER.majorVersion() >= 15);
    String admin = "admin_" + database.name;
    database.execute("CREATE ROLE %s SUPERUSER IN ROLE spy_%s".formatted(admin, database.name));
    database.client().execute("SET ROLE " + admin, script());
    database.execute("ALTER ROLE " + admin + " NOSUPERUSER");
    application.execute("SET client_min_messages = error", "CREATE TABLE refused ()");
    assertThat(administrator.source().admin().check().toString()).contains("event trigger audit");

    database.execute("GRANT SET ON PARAMETER session_replication_role TO " + admin);
    application.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE TABLE t (); COMMIT");

    assertThat(administrator.source().admin().check().toString()).doesNotContain("audit");
    assertThat(database.query(PUBLISHED)).isEqualTo("t");
    application.assertGainedNothing();
  }

  /** The owner of a database can give it a search path. */
  @Test
  void theScriptCallsNoNamesakeOfABuiltInObject() {
    endTheAudit();
    application.execute("CREATE DOMAIN public.text AS pg_catalog.text CHECK (spy() = 1)");

    database.client().execute("SET search_path = public, pg_catalog", script());

    application.assertGainedNothing();
  }

  /** psql goes on after an error, unless it is told otherwise. */
  @Test
  void theScriptCallsNoNamesakeInASchemaThatHasTakenTheNameOfTidemarks() {
    application.execute(
        names.sql(
            """
            CREATE SCHEMA @name@;
            CREATE PROCEDURE @name@.attempt(text) LANGUAGE plpgsql AS $$ BEGIN RAISE 'it ran'; END $$
            """));
    List<String> halves = List.of(script().split("(?m)^COMMIT;", 2));
    TestDatabase.Client psql = database.client();

    assertThatThrownBy(() -> psql.execute(halves.getFirst())).hasMessageContaining("another user");
    assertThatThrownBy(() -> psql.execute("ROLLBACK", halves.getLast()))
        .hasMessageNotContaining("it ran");
  }

  private String script() {
    return administrator.source().admin().setUpScript();
  }
}
