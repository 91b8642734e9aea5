package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the event triggers do about a new table that is no partition. All roles are ordinary. */
class NewTableTriggersIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String CREATE = "CREATE TABLE fresh (id int, n int)";
  private static final String GRANT = "GRANT SELECT ON fresh TO ROLE";
  private static final String FULL = "ALTER TABLE fresh REPLICA IDENTITY FULL";
  private static final String READ_ALL = "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ROLE";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final String role = database.name + "_capture";
  private TestDatabase.Client application;
  private Session session;
  private LogRecorder log;

  @BeforeEach
  void setUp() {
    String owner = database.name + "_owner";
    database.execute(
        "CREATE ROLE " + role + " LOGIN REPLICATION; CREATE ROLE " + owner,
        "GRANT CREATE ON DATABASE %s TO %s; GRANT CREATE ON SCHEMA public TO %2$s"
            .formatted(database.name, owner));
    application = database.client().execute("SET SESSION AUTHORIZATION " + owner);
    Source source =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
    database.execute(source.admin().setUpScript());
    session = database.closeLater(source.connect("test"));
    log = database.closeLater(new LogRecorder(source.tail("relay")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        READ_ALL + "|" + CREATE,
        READ_ALL + "|BEGIN ISOLATION LEVEL SERIALIZABLE|SELECT 1|" + CREATE,
        READ_ALL + "|DO $$ BEGIN " + CREATE + "; END $$",
        READ_ALL + "|BEGIN|CREATE TABLE fresh AS SELECT 7 AS id, 7 AS n|" + FULL,
        "BEGIN|" + CREATE + "|" + GRANT,
        "BEGIN ISOLATION LEVEL REPEATABLE READ|" + CREATE + "|" + FULL + "|" + GRANT,
        CREATE + "|" + GRANT + "|" + FULL
      })
  void logsItFromItsFirstChangeIfTheRoleMayReadIt(String migration) {
    run(migration + "|INSERT INTO fresh VALUES (1)|UPDATE fresh SET n = 2 WHERE id = 1|COMMIT");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(2);
  }

  @Test
  void neitherGrantsNorAltersOneThatTheRoleMayNotRead() {
    run(CREATE + "|INSERT INTO fresh VALUES (1)");

    assertThat(database.query("SELECT relacl FROM pg_class WHERE relname = 'fresh'")).isNull();
    assertLeftAlone();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE secret (id int, code text)|CREATE TABLE fresh (LIKE secret, n int)",
        "CREATE TABLE secret (id int, code text)|CREATE TABLE fresh () INHERITS (secret)",
        "CREATE TABLE people (id int, ssn text)|CREATE TABLE fresh (id int, ssn_2 text)",
        "CREATE TABLE whole (n int, id int) PARTITION BY LIST (id)|" + CREATE,
        "CREATE UNLOGGED TABLE fresh (id int)"
      })
  void leavesAloneOneThatMayBeACopyOfSecretsOrAPartitionToBe(String migration) {
    select("'{*}', '{public.secret}', '{public.people}'");

    run(READ_ALL + "|" + migration + "|INSERT INTO fresh VALUES (1)");

    assertLeftAlone();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'{*}', '{public.fr*}'", "'{other.*}', '{}'"})
  void leavesAloneOneThatIsNotSelected(String patterns) {
    select(patterns);

    run(READ_ALL + "|" + CREATE + "|INSERT INTO fresh VALUES (1)");

    assertLeftAlone();
  }

  @Test
  void takesOneThatSharesOnlyAKeyWithAnExcludedTable() {
    select("'{*}', '{public.secret}'");

    run(READ_ALL + "|CREATE TABLE secret (id int, a int, b int)");
    run("CREATE TABLE fresh (id int, c int, d int)");

    assertThat(published()).isEqualTo("public.fresh");
  }

  /** Its earlier changes have no events, so it must get the gap of a start by the coordinator. */
  @Test
  void oneThatAVacuumHasEmptiedIsNotNew() {
    run(CREATE + "|INSERT INTO fresh VALUES (1)|DELETE FROM fresh");
    TestDatabase.await(() ->
        application.execute("VACUUM fresh").query("SELECT pg_relation_size('fresh')").equals("0"));

    run(GRANT + "|" + FULL);

    assertThat(published()).isNull();
  }

  @Test
  void anIdentityThatTheApplicationChoosesStands() {
    run(READ_ALL + "|BEGIN|" + CREATE + "|ALTER TABLE fresh REPLICA IDENTITY DEFAULT");
    run("ALTER TABLE fresh ADD c int|INSERT INTO fresh VALUES (1)|DELETE FROM fresh|COMMIT");

    assertThat(identity()).isEqualTo("d");
    assertThat(published()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE fresh SET UNLOGGED",
        "alter table if exists only\n\"public\" . FRESH /* why; */ add c int,set\tunlogged",
        "BEGIN ISOLATION LEVEL SERIALIZABLE|ALTER TABLE \"fresh\" SET UNLOGGED|COMMIT",
        "DO $$ BEGIN EXECUTE 'ALTER TABLE fresh SET UN' || 'LOGGED'; END $$"
      })
  void itCanStillBeMadeUnlogged(String command) {
    run(READ_ALL + "|CREATE SCHEMA other|GRANT USAGE ON SCHEMA other TO ROLE");
    run(CREATE + "|CREATE TABLE other.fresh (id int)");

    run(command);

    assertThat(published()).isEqualTo("other.fresh");
  }

  @Test
  void onlyTheTableThatIsMadeUnloggedLeavesThePublication() {
    run(READ_ALL + "|CREATE SCHEMA other|GRANT USAGE ON SCHEMA other TO ROLE");
    run(CREATE + "|CREATE TABLE other.fresh (id int)");

    run("ALTER TABLE fresh ADD c text DEFAULT 'ALTER TABLE fresh SET UNLOGGED'");
    run("ALTER TABLE fresh ADD d int -- ALTER TABLE fresh SET UNLOGGED");
    run("SET search_path = other, public|ALTER TABLE fresh SET UNLOGGED");

    assertThat(published()).isEqualTo("public.fresh");
  }

  private void run(String statements) {
    application.execute(statements.replace("ROLE", role).split("(?<![ |])\\|", -1));
  }

  private void select(String patterns) {
    database.execute(Names.of(database.name).sql("SELECT @name@.select_tables(" + patterns + ")"));
  }

  private void assertLeftAlone() {
    assertThat(identity()).isEqualTo("d");
    assertThat(log.events(session)).noneMatch(Changed.class::isInstance);
  }

  private String identity() {
    return database.query("SELECT relreplident FROM pg_class WHERE relname = 'fresh'");
  }

  private String published() {
    return database.query(
        "SELECT string_agg(schemaname || '.' || tablename, ' ') FROM pg_publication_tables");
  }
}
