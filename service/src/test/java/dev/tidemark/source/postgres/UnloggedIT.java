package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.TableName;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An ordinary role can make a captured table of its own unlogged. */
class UnloggedIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private TestDatabase.Client application;

  @BeforeEach
  void captureNamesakes() {
    String owner = database.name + "_owner";
    database.execute(
        "CREATE ROLE " + owner,
        "GRANT CREATE ON DATABASE %s TO %s; GRANT CREATE ON SCHEMA public TO %2$s"
            .formatted(database.name, owner));
    application = database.client().execute("SET SESSION AUTHORIZATION " + owner);
    run("CREATE SCHEMA other|CREATE TABLE t (id int)|CREATE TABLE other.t (id int)");
    run("ALTER TABLE t REPLICA IDENTITY FULL|ALTER TABLE other.t REPLICA IDENTITY FULL");
    database.session().capture(List.of(new TableName("public", "t"), new TableName("other", "t")));
    assertThat(published()).isEqualTo("other public");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t SET UNLOGGED",
        "alter table if exists only\n\"public\" . T /* why; */ add c int,set\tunlogged",
        "BEGIN ISOLATION LEVEL SERIALIZABLE|ALTER TABLE \"t\" SET UNLOGGED|COMMIT",
        "DO $$ BEGIN EXECUTE 'ALTER TABLE t SET UN' || 'LOGGED'; END $$"
      })
  void theCommandGoesThrough(String command) {
    run(command);

    assertThat(published()).isEqualTo("other");
  }

  @Test
  @KnownIssue("SET UNLOGGED on a captured table is refused inside a function of LANGUAGE sql")
  void makingATableUnloggedGoesThroughInAFunctionOfPlainSql() {
    run("CREATE FUNCTION unlog() RETURNS void LANGUAGE sql AS 'ALTER TABLE t SET UNLOGGED'");

    assertThatNoException().isThrownBy(() -> run("SELECT unlog()"));
  }

  @Test
  void onlyTheTableThatIsMadeUnloggedLeavesThePublication() {
    run("ALTER TABLE t ADD c text DEFAULT 'ALTER TABLE t SET UNLOGGED'");
    run("ALTER TABLE t ADD d int -- ALTER TABLE t SET UNLOGGED");
    run("SET search_path = other, public|ALTER TABLE t SET UNLOGGED");

    assertThat(published()).isEqualTo("public");
  }

  @Test
  void aTextOfManyCommandsIsReadOnce() {
    TestDatabase.Client migration = database.client();
    migration.execute("SET track_functions = 'all'", "BEGIN");

    // The driver would split a text at its semicolons.
    migration.execute(
        """
        DO $$ BEGIN
          CREATE UNLOGGED TABLE cache ();
          FOR n IN 1..20 LOOP EXECUTE format('ALTER TABLE cache ADD c%s int', n); END LOOP;
        END $$
        """);

    // Once for each call stack, and once for the text.
    assertThat(
            migration.query(
                "SELECT calls FROM pg_stat_xact_user_functions WHERE funcname = 'unlogged_names'"))
        .isEqualTo("21");
  }

  @Test
  void theNextTextIsReadAnew() {
    run(
        "BEGIN|ALTER TABLE t DROP IF EXISTS unlogged|ALTER TABLE ONLY public.t SET UNLOGGED|COMMIT");

    assertThat(published()).isEqualTo("other");
  }

  private void run(String statements) {
    application.execute(statements.split("(?<![ |])\\|", -1));
  }

  private String published() {
    return database.query(
        "SELECT string_agg(schemaname, ' ' ORDER BY schemaname) FROM (SELECT DISTINCT schemaname, tablename FROM pg_publication_tables) t");
  }
}
