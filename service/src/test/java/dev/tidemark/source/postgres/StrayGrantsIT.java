package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceOptions.Patterns;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Tidemark makes has only the grants that it needs. */
class StrayGrantsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);
  private final Names names = Names.of(database.name);

  /** PostgreSQL drops no role that has a grant on an object of any kind. */
  @Test
  void defaultPrivilegesOpenNothingThatTheScriptTheTriggersOrANodeMake() {
    database.patterns = new Patterns(List.of("*"), List.of("public.cards"));
    run("CREATE ROLE @name@_app", "CREATE TABLE cards AS SELECT 1 AS id");
    List<String> kinds =
        List.of("SCHEMAS", "TABLES", "SEQUENCES", "FUNCTIONS", "TYPES", "LARGE OBJECTS")
            .subList(0, SERVER.majorVersion() >= 18 ? 6 : 5);
    for (String kind : kinds) {
      run("ALTER DEFAULT PRIVILEGES GRANT ALL ON " + kind + " TO @name@_app WITH GRANT OPTION");
    }

    administrator.setUp();
    run("CREATE TABLE backup AS TABLE cards");
    database.closeLater(administrator.source().connect("node")).tellsPages(idOf("cards"));

    run("DROP TABLE backup");
    for (String kind : kinds) {
      run("ALTER DEFAULT PRIVILEGES REVOKE ALL ON " + kind + " FROM @name@_app");
    }
    assertThat(run("SELECT count(*) FROM pg_init_privs WHERE initprivs::text ~ '@name@_app'"))
        .isEqualTo("0");
    run("DROP ROLE @name@_app");
    assertThat(run("SELECT @name@.record_inspector() IS NOT NULL"))
        .isEqualTo(SERVER.majorVersion() >= 15 ? "t" : "f");
    assertThat(problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "USAGE ON SCHEMA @name@",
        "SELECT (secret) ON @name@.tidemark_state",
        "UPDATE ON SEQUENCE @name@.spare_guard",
        "EXECUTE ON FUNCTION @name@.mark",
        "UPDATE ON LARGE OBJECT #"
      })
  void checkNamesAnotherGranteeUntilTheScriptHasRun(String right) {
    administrator.setUp();
    run(
        "CREATE ROLE @name@_app",
        "GRANT " + right.replace("#", run("SELECT @name@.ledger()")) + " TO @name@_app");
    assertThat(problems()).singleElement().asString().contains(names.sql("@name@_app"));

    administrator.setUp();

    assertThat(problems()).isEmpty();
    run("DROP ROLE @name@_app");
  }

  /** {@code pg_dump} locks and reads each table, and reads each sequence and large object. */
  @Test
  void theDatabasesOwnerMayReadAllThatADumpDoesButNotTheSecret() {
    run("CREATE ROLE @name@_owner", "ALTER DATABASE " + database.name + " OWNER TO @name@_owner");
    administrator.setUp();
    assertThat(administrator.source().admin().check()).isEmpty();
    run("SET ROLE @name@_owner");

    run(
        """
        DO $$ DECLARE one record; BEGIN
          FOR one IN SELECT oid::regclass AS name, relkind FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'S') LOOP
            EXECUTE format(CASE one.relkind WHEN 'r' THEN 'LOCK %1$s IN ACCESS SHARE MODE; TABLE %1$s' ELSE 'TABLE %s' END, one.name);
          END LOOP;
          PERFORM lo_get(oid) FROM pg_largeobject_metadata;
        END $$
        """);

    assertThatThrownBy(() -> run("TABLE @name@.tidemark_state"))
        .hasMessageContaining("permission denied");
    assertThat(
            run(
                "SELECT count(*) FROM pg_proc WHERE pronamespace = '@name@'::regnamespace AND has_function_privilege(oid, 'EXECUTE')"))
        .isEqualTo("0");
  }

  @Test
  void anExtensionThatTheOperatorMadeKeepsItsGrantsAndHasANote() {
    assumeTrue(SERVER.majorVersion() >= 15);
    run(
        "CREATE ROLE @name@_app; CREATE EXTENSION pg_walinspect",
        "GRANT EXECUTE ON FUNCTION pg_get_wal_stats TO @name@_app");

    administrator.setUp();

    assertThat(problems()).isEmpty();
    assertThat(administrator.source().admin().check().toString())
        .contains(names.sql("are granted to @name@_app"));
  }

  private List<Problem> problems() {
    return administrator.source().admin().check().stream()
        .filter(problem -> !problem.tolerated())
        .toList();
  }

  private long idOf(String table) {
    return Long.parseLong(run("SELECT '" + table + "'::regclass::oid"));
  }

  /** Returns the first value of the last statement. */
  private String run(String... statements) {
    String value = null;
    for (String sql : statements) {
      value = database.query(names.sql(sql));
    }
    return value;
  }
}
