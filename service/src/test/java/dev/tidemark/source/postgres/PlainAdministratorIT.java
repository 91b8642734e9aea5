package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.KnownIssue;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The triggers of an administrator who is no superuser, and so may not write to the catalog. */
class PlainAdministratorIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String SWAP = "ALTER SCHEMA hidden RENAME TO shown";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);
  private final String admin = "admin_" + database.name;
  private final List<TestDatabase.Client> holders = new ArrayList<>();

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
  void anUncommittedClashHoldsNoWriterUp() throws SQLException {
    assumeTrue(SERVER.majorVersion() >= 15);
    try (Statement clashing = database.client().connection().createStatement()) {
      clashing.execute("BEGIN; CREATE PUBLICATION theirs FOR TABLE t (n)");
    }

    assertWritable("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "SERIALIZABLE"})
  void anyNumberOfOpenTransactionsMayMakeTables(String level) {
    holdEveryPublication();
    TestDatabase.Client other =
        database.client().execute("SET ROLE " + admin, "BEGIN", "CREATE TABLE w (n int)");

    database.execute("BEGIN ISOLATION LEVEL " + level, "CREATE TABLE u (n int)");
    database.execute("INSERT INTO u VALUES (1); CREATE TABLE v (n int); INSERT INTO v VALUES (1)");
    database.execute("COMMIT");
    other.execute("INSERT INTO w VALUES (1)", "COMMIT");

    restartTheRelay();
    assertThat(database.events()).filteredOn(Changed.class::isInstance).hasSize(3);
    assertThat(addedSpares()).hasSize(2);
  }

  @Test
  void everyConnectionMayHaveMadeATableAtOnce() {
    assumeTrue(SERVER.majorVersion() >= 15);
    database.execute("REVOKE CREATE ON DATABASE %s FROM %s".formatted(database.name, admin));
    int count =
        Integer.parseInt(
            SERVER.query(
                "SELECT current_setting('max_connections')::int - count(*) - 5 FROM pg_stat_activity"));
    for (int n = 0; n < count; n++) {
      String create = "CREATE TABLE u%d (n int); INSERT INTO u%1$d VALUES (1)".formatted(n);
      holders.add(database.client().execute("SET ROLE " + admin, "BEGIN", create));
    }
    holders.forEach(holder -> holder.execute("COMMIT"));

    database.disconnect();

    assertThat(count).isGreaterThan(2 * Names.SPARE_PUBLICATIONS);
    assertThat(database.events()).filteredOn(Changed.class::isInstance).hasSize(count);
  }

  /** As after an upgrade, or a rise of {@code max_connections}. */
  @Test
  void aReserveThatIsYoungerThanTheSlotIsUsedOnlyOnceTheRelayCanNameIt() {
    assumeTrue(SERVER.majorVersion() >= 15 && SERVER.majorVersion() < 18);
    dropTheReserve();
    database.execute("INSERT INTO t VALUES (1)");
    database.session().setUp();

    holdEveryPublication();
    database.execute("CREATE TABLE u (n int)");
    holders.forEach(holder -> holder.execute("ROLLBACK"));
    assertThat(database.query(names.sql("SELECT @name@.published('u'::regclass)"))).isNull();
    assertThat(database.events()).filteredOn(Changed.class::isInstance).hasSize(1);

    String usable = names.sql("SELECT bool_and(@name@.precedes_slot(made)) FROM @name@.reserve()");
    TestDatabase.await(() -> {
      SERVER.execute("CHECKPOINT");
      long pos = database.session().mark(List.of());
      database.events();
      database.log().tail().confirm(pos);
      return database.query(usable).equals("t");
    });
    holders.forEach(
        holder -> holder.execute("BEGIN", "CREATE TABLE v" + holders.indexOf(holder) + " ()"));
    database.execute("CREATE TABLE w (n int); INSERT INTO w VALUES (1)");

    restartTheRelay();
    assertThat(database.events()).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  @Test
  void fromVersion18AMigrationNeedsNoReserve() {
    assumeTrue(SERVER.majorVersion() >= 18);
    dropTheReserve();

    addASpare();

    assertThatAnInsertIsLogged("u");
  }

  @Test
  void aSpareThatAMigrationAddsIsUsedAgainAndOutlastsTheSetUp() {
    addASpare();
    database.execute("CREATE TABLE v (n int)");
    assertThatAnInsertIsLogged("v");
    long start = database.log().tail().start();

    database.execute("RESET ROLE", "ALTER ROLE " + admin + " SUPERUSER");
    holders.forEach(holder -> holder.execute("ROLLBACK"));
    database.client().execute("SET ROLE " + admin, database.source().admin().setUpScript());
    database.forgetLog();

    assertThat(database.log().tail().start()).isEqualTo(start);
    assertThat(addedSpares()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER PUBLICATION %s SET (publish = 'update')",
        "ALTER PUBLICATION %s RENAME TO another",
        "ALTER PUBLICATION %1$s RENAME TO another; ALTER PUBLICATION another RENAME TO %1$s",
        "DROP PUBLICATION %s"
      })
  void aChangeToAnAddedSpareIsNoticed(String change) {
    addASpare();

    database.execute(change.formatted(addedSpares().getFirst()));

    assertThatThrownBy(database::events).hasMessageContaining("tampered");
  }

  @Test
  void aPublicationThatIsOnlyNamedLikeAnAddedSpareIsNotRead() {
    database.execute(names.sql("CREATE PUBLICATION @name@$x0 FOR TABLE hidden.t"));
    database.forgetLog();

    database.execute("INSERT INTO hidden.t VALUES (1)");

    assertThat(database.events()).noneMatch(Changed.class::isInstance);
    assertThat(database.query(names.sql("SELECT @name@.published('hidden.t'::regclass)"))).isNull();
  }

  @Test
  void destroyRemovesAddedSpares() {
    addASpare();
    database.disconnect();

    var _ = database.source().admin().destroy(true);

    assertThat(database.query("SELECT count(*) FROM pg_publication")).isEqualTo("0");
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

  private void holdEveryPublication() {
    assumeTrue(SERVER.majorVersion() >= 15);
    for (int n = 0; n <= Names.SPARE_PUBLICATIONS; n++) {
      String create = "CREATE TABLE u%d ()".formatted(n);
      holders.add(database.client().execute("SET ROLE " + admin, "BEGIN", create));
    }
  }

  private void dropTheReserve() {
    String reserve = "SELECT string_agg(publication, ', ') FROM @name@.reserve()";
    database.execute("DROP PUBLICATION " + database.query(names.sql(reserve)));
  }

  private void addASpare() {
    holdEveryPublication();
    database.execute("CREATE TABLE u (n int)");
    restartTheRelay();
    database.events();
  }

  private void restartTheRelay() {
    assertThatThrownBy(database::events).hasMessageContaining("more spare publications");
    database.log().close();
    database.forgetLog();
  }

  private List<String> addedSpares() {
    String added =
        "SELECT string_agg(pubname, ' ') FROM pg_publication WHERE pubname ^@ '@name@$x' AND pubinsert";
    return List.of(database.query(names.sql(added)).split(" "));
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
