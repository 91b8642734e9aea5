package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.KnownIssue;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The triggers of an administrator who is no superuser, and so may not write to the catalog. */
class PlainAdministratorIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String SWAP = "ALTER SCHEMA hidden RENAME TO shown";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);
  private final String admin = "admin_" + database.name;

  @BeforeEach
  void setUpAndStepDown() {
    database.patterns = new SourceOptions.Patterns(List.of("*"), List.of("hidden.*"));
    database.execute("CREATE ROLE " + admin + " SUPERUSER");
    database.client().execute("SET ROLE " + admin, database.source().admin().setUpScript());
    database.execute(
        "ALTER ROLE " + admin + " NOSUPERUSER",
        "GRANT ALL ON DATABASE %s TO %s; GRANT ALL ON SCHEMA public TO %2$s"
            .formatted(database.name, admin),
        "SET ROLE " + admin,
        "CREATE SCHEMA hidden CREATE TABLE t (n int PRIMARY KEY)",
        "CREATE TABLE t (n int PRIMARY KEY, note text)");
    database.capture("t");
  }

  @Test
  void aTableIsSwappedInWhateverItsIdentity() {
    database.execute("ALTER TABLE hidden.t REPLICA IDENTITY USING INDEX t_pkey", SWAP);

    assertThatAnInsertIsLogged("shown.t");
  }

  @Test
  void ddlIsFollowedBesideARefreshAndMayTurnReadOnly() {
    database.execute("CREATE TYPE mood AS ENUM ()", "ALTER TABLE t ADD m mood");
    database.events();
    TestDatabase.Client job =
        database
            .client()
            .execute("BEGIN", names.sql("REFRESH MATERIALIZED VIEW @name@.tidemark_state"));

    database.execute("BEGIN", "ALTER TABLE t ADD c int", "ALTER TYPE mood ADD VALUE 'glad'");
    database.execute("SET TRANSACTION READ ONLY", "COMMIT");
    job.execute("COMMIT");

    assertThat(database.events()).hasExactlyElementsOfTypes(Altered.class, Altered.class);
  }

  @Test
  @KnownIssue("without a superuser, a table that is swapped in is locked until the commit")
  void anUncommittedSwapHoldsNoWriterUp() {
    database.client().execute("BEGIN", SWAP);

    assertWritable("hidden.t");
  }

  @Test
  @KnownIssue("without a superuser, a table that gives way is locked until the commit")
  void norDoesAnUncommittedClash() throws SQLException {
    assumeTrue(SERVER.majorVersion() >= 15);
    try (Statement clashing = database.client().connection().createStatement()) {
      clashing.execute("BEGIN; CREATE PUBLICATION theirs FOR TABLE t (n)");
    }

    assertWritable("t");
  }

  @Test
  @KnownIssue("without a superuser, a new table is not logged while others hold every publication")
  void anyNumberOfOpenTransactionsMayMakeTables() {
    assumeTrue(SERVER.majorVersion() >= 15);
    for (int n = 0; n <= Names.SPARE_PUBLICATIONS; n++) {
      database.client().execute("SET ROLE " + admin, "BEGIN", "CREATE TABLE u%d ()".formatted(n));
    }

    database.execute("CREATE TABLE u (n int)");

    assertThatAnInsertIsLogged("u");
  }

  @Test
  @KnownIssue("without a superuser, a replica session's DDL is refused above READ COMMITTED")
  void aReplicaSessionMayRunDdlAtAnyLevel() {
    database.execute(
        "RESET ROLE",
        "SET session_replication_role = replica",
        "BEGIN ISOLATION LEVEL SERIALIZABLE");

    assertThatNoException().isThrownBy(() -> database.execute("ALTER TABLE t ADD c int"));
  }

  private void assertWritable(String table) {
    assertThatNoException()
        .isThrownBy(() -> database.execute("SET lock_timeout = '1s'", "DELETE FROM " + table));
  }

  private void assertThatAnInsertIsLogged(String table) {
    database.execute("INSERT INTO " + table + " VALUES (1)");
    assertThat(database.events()).filteredOn(Changed.class::isInstance).hasSize(1);
  }
}
