package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tidemark.KnownIssue;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ordinary migrations that cost events, or hold writers up. */
class OpenBugsOfMigrationsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final String role = database.name + "_capture";
  private TestDatabase.Client application;
  private TestDatabase.Client other;
  private Session session;
  private LogRecorder log;

  @BeforeEach
  void setUpBeforeTheApplicationsRoleOwnsAnything() {
    String owner = database.name + "_owner";
    database.execute("CREATE ROLE %s LOGIN REPLICATION".formatted(role));
    Source source =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
    database.execute(source.admin().setUpScript(), "CREATE ROLE %s SUPERUSER".formatted(owner));
    session = database.closeLater(source.connect("test"));
    log = database.closeLater(new LogRecorder(source.tail("relay")));
    database.execute(
        Names.of(database.name).sql("SELECT @name@.select_tables('{*}', '{hidden.*}')"));
    application = database.client().execute("SET ROLE " + owner);
    other = database.client().execute("SET ROLE " + owner, "SET lock_timeout = '1s'");
  }

  @Test
  @KnownIssue("a grant on a partitioned table does not reach its waiting partitions")
  void aGrantOnItsParentOpensAnEmptyPartition() {
    run("CREATE TABLE t (n int) PARTITION BY LIST (n)", "CREATE TABLE p PARTITION OF t DEFAULT");
    run("GRANT SELECT ON t TO @");

    assertThatAnInsertIsLogged("t");
  }

  @Test
  @KnownIssue("an empty table that was rewritten is not published at its grant")
  void aGrantOpensAnEmptyTableThatWasRewritten() {
    run("CREATE TABLE t (n int)", "ALTER TABLE t ADD id serial", "GRANT SELECT ON t TO @");

    assertThatAnInsertIsLogged("t");
  }

  @Test
  @KnownIssue("grants are judged when constraints are made immediate, and not at the commit")
  void aNewColumnMayGetItsGrantAfterImmediateConstraints() {
    run("CREATE TABLE t (n int)", "GRANT SELECT (n) ON t TO @");
    log.events(session);
    database.route(session);
    run("BEGIN", "ALTER TABLE t ADD m int", "SET CONSTRAINTS ALL IMMEDIATE");
    run("GRANT SELECT (m) ON t TO @", "COMMIT");

    assertThatAnInsertIsLogged("t");
  }

  @Test
  @KnownIssue("the trigger gives up at another's lock, and nothing tries again")
  void aSchemaMayBeSwappedInWhileOneOfItsTablesIsRead() {
    run("CREATE SCHEMA hidden CREATE TABLE t (n int)");
    run("GRANT USAGE ON SCHEMA hidden TO @", "GRANT SELECT ON hidden.t TO @");
    other.execute("BEGIN", "TABLE hidden.t");
    run("BEGIN", "ALTER SCHEMA hidden RENAME TO shown");
    other.execute("COMMIT");
    run("COMMIT");

    assertThatAnInsertIsLogged("shown.t");
  }

  @Test
  @KnownIssue("the trigger's lock on a table lasts until the migration commits")
  void anUncommittedGrantHoldsNoWriterUp() {
    run("CREATE TABLE t (n int)", "BEGIN", "GRANT SELECT ON t TO @");

    assertThatNoException().isThrownBy(() -> other.execute("INSERT INTO t VALUES (1)"));
  }

  private void assertThatAnInsertIsLogged(String table) {
    run("INSERT INTO " + table + " VALUES (1)");
    assertThat(log.events(session)).filteredOn(LogRecorder.Changed.class::isInstance).hasSize(1);
  }

  private void run(String... statements) {
    for (String statement : statements) {
      application.execute(statement.replace("@", role));
    }
  }
}
