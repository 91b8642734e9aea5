package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table gets another owner, or Tidemark another role. */
class ChangingRolesIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "REVOKE ALL ON SCHEMA public FROM PUBLIC"})
  void anExclusionTakesEffectThoughTheAdministratorMayNotLockItsTable(String narrowing) {
    String admin = "admin_" + database.name;
    database.execute("CREATE ROLE " + admin + " SUPERUSER", "CREATE TABLE t (id int, pan text)");
    administrator.run("SET ROLE " + admin + ";" + administrator.source().admin().setUpScript());
    database.capture("t");
    database.execute("ALTER ROLE " + admin + " NOSUPERUSER", narrowing);

    database.exclude("t", Set.of("pan"));
    database.route(database.session());
    database.execute("INSERT INTO t VALUES (1, 'secret')");

    assertThat(database.events())
        .filteredOn(Changed.class::isInstance)
        .map(event -> ((Changed) event).after())
        .containsExactly(Image.of(List.of("1")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewRightOrRoleCostsADroppedTableNoChange(boolean newRole) {
    database.execute(
        "CREATE TABLE t (id int)", "GRANT pg_signal_backend TO " + administrator.role());
    administrator.setUp();
    Session session = database.closeLater(administrator.source().connect("test"));
    LogRecorder log = database.closeLater(new LogRecorder(administrator.source().tail("relay")));
    session.capture(List.of(new TableName("public", "t")));
    database.route(session);
    log.events(session);
    database.disconnect();

    database.execute("GRANT pg_monitor TO " + administrator.role());
    database.execute("INSERT INTO t VALUES (1)", "DROP TABLE t");

    Source next = newRole ? database.source() : administrator.source();
    log = database.closeLater(new LogRecorder(next.tail("relay")));
    assertThat(log.events(database.closeLater(next.connect("test"))))
        .anyMatch(Changed.class::isInstance);
  }

  @Test
  void theScriptGrantsItsOwnRoleThoughANodeOfTheFormerConnectsMeanwhile() {
    database.execute("CREATE TABLE t (id int)");
    database.capture("t");
    database.disconnect();
    String script = administrator.source().admin().setUpScript();
    int tables = script.indexOf("-- Each call grants");
    TestDatabase.Client psql = database.client().execute(script.substring(0, tables));

    database.session();
    psql.execute(script.substring(tables));

    assertThat(administrator.source().admin().check().toString()).doesNotContain("may not read");
  }
}
