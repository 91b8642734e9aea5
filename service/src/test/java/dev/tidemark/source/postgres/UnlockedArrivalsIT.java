package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that arrive by a command which does not lock them, or beside another's locks. */
class UnlockedArrivalsIT {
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
  void aGrantOnItsParentOpensAnEmptyPartition() {
    run("CREATE TABLE t (n int) PARTITION BY LIST (n)", "CREATE TABLE p PARTITION OF t DEFAULT");
    run("GRANT SELECT ON t TO @");

    assertThatAnInsertIsLogged("t");
  }

  @Test
  void aGrantOpensAnEmptyTableThatWasRewritten() {
    run("CREATE TABLE t (n int)", "ALTER TABLE t ADD id serial", "GRANT SELECT ON t TO @");

    assertThatAnInsertIsLogged("t");
  }

  @Test
  void aNewColumnMayGetItsGrantAfterImmediateConstraints() {
    run("CREATE TABLE t (n int)", "GRANT SELECT (n) ON t TO @");
    log.events(session);
    database.route(session);
    run("BEGIN", "ALTER TABLE t ADD m int", "SET CONSTRAINTS ALL IMMEDIATE");
    run("GRANT SELECT (m) ON t TO @", "COMMIT");

    assertThatAnInsertIsLogged("t");
  }

  @Test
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
  void anUncommittedGrantHoldsNoWriterUp() {
    run("CREATE TABLE t (n int)", "BEGIN", "GRANT SELECT ON t TO @");

    assertThatNoException().isThrownBy(() -> other.execute("INSERT INTO t VALUES (1)"));
    run("COMMIT");

    assertThatAnInsertIsLogged("t");
    assertThat(log.arrivals().getLast().past()).isEqualTo(Arrival.Past.UNLOGGED);
  }

  @Test
  void aGrantOpensATableThatIsNotAmongTheNewest() {
    run("CREATE TABLE t (n int)");
    run(
        "DO $$ BEGIN FOR n IN 1..600 LOOP EXECUTE 'CREATE TYPE c' || n || ' AS ()'; END LOOP; END $$");
    run("GRANT SELECT ON t TO @");

    assertThatAnInsertIsLogged("t");
  }

  @Test
  void anotherRolesGrantOnItsParentGivesAPartitionNoRevokedGrantBack() {
    run("CREATE TABLE t (n int) PARTITION BY LIST (n)", "GRANT SELECT ON t TO @");
    run("CREATE TABLE p PARTITION OF t DEFAULT", "REVOKE SELECT ON p FROM @");
    session.release(List.of(new TableName("public", "p")));

    run("GRANT SELECT ON t TO pg_monitor");

    assertThat(database.query("SELECT has_table_privilege('%s', 'p', 'SELECT')".formatted(role)))
        .isEqualTo("f");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "SERIALIZABLE"})
  void anUncommittedSwapHoldsNoWriterUpAndLogsItsOwnWholeRows(String level) {
    makeAHiddenTable();
    run("BEGIN ISOLATION LEVEL " + level, "ALTER SCHEMA hidden RENAME TO shown");
    run("SET CONSTRAINTS ALL IMMEDIATE", "DELETE FROM shown.t WHERE n = 0");

    other.execute("INSERT INTO hidden.t VALUES (2, 'other')");
    run("COMMIT");
    other.execute("DELETE FROM shown.t");

    assertThat(log.events(session))
        .filteredOn(LogRecorder.Changed.class::isInstance)
        .extracting(event -> ((LogRecorder.Changed) event).before().text())
        .satisfiesExactly(
            own -> assertThat(own).contains("own"), next -> assertThat(next).contains("other"));
    assertThat(log.arrivals().getLast().past()).isEqualTo(Arrival.Past.ELSEWHERE);
  }

  @Test
  void aPartitionThatIsSwappedInGetsItsGrantWhoeverGaveItTheFullIdentity() {
    run("CREATE SCHEMA hidden CREATE TABLE t (n int) PARTITION BY LIST (n)");
    run("CREATE TABLE p PARTITION OF hidden.t DEFAULT", "ALTER TABLE p REPLICA IDENTITY FULL");
    run("GRANT SELECT ON hidden.t TO @", "ALTER TABLE hidden.t SET SCHEMA public");

    assertThatAnInsertIsLogged("t");
  }

  @Test
  void aSwapThatMeetsALockLetsNoRenamedSecretOut() {
    database.exclude("shown.t", Set.of("note"));
    makeAHiddenTable();
    run("ALTER TABLE hidden.t RENAME note TO former", "ALTER TABLE hidden.t ADD note text");
    other.execute("BEGIN", "ANALYZE hidden.t");
    run("BEGIN", "ALTER SCHEMA hidden RENAME TO shown");
    other.execute("COMMIT");

    run("COMMIT", "DELETE FROM shown.t");

    assertThat(log.events(session)).noneMatch(LogRecorder.Changed.class::isInstance);
    assertThat(log.arrivals().getLast().refusal()).contains("allow");
  }

  @Test
  void aReaderMayOutlastTheSwap() {
    makeAHiddenTable();
    other.execute("BEGIN", "TABLE hidden.t");

    run("ALTER SCHEMA hidden RENAME TO shown");

    assertThatAnInsertIsLogged("shown.t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM hidden.t", "ANALYZE hidden.t"})
  void aNodeTakesTheTableInAfterAnyOtherUserThatDoes(String use) {
    makeAHiddenTable();
    other.execute("BEGIN", use);
    List<TableName> table = List.of(new TableName("shown", "t"));

    run("ALTER SCHEMA hidden RENAME TO shown");

    assertThat(session.capture(table)).singleElement().isInstanceOf(Description.Refused.class);
    other.execute("COMMIT");
    assertThat(session.capture(table)).singleElement().isInstanceOf(Description.Usable.class);
    assertThatAnInsertIsLogged("shown.t");
    assertThat(log.arrivals().getLast().past()).isEqualTo(Arrival.Past.UNLOGGED);
  }

  @Test
  void aNodeTakesATableInThoughItIsNeverWithoutAWriter() {
    makeAHiddenTable();
    String write = "BEGIN; LOCK shown.t IN ROW EXCLUSIVE MODE NOWAIT";
    other.execute("BEGIN", "DELETE FROM hidden.t");
    run("ALTER SCHEMA hidden RENAME TO shown");
    List<TableName> table = List.of(new TableName("shown", "t"));
    var node =
        CompletableFuture.runAsync(() ->
            TestDatabase.await(
                () -> session.capture(table).getFirst() instanceof Description.Usable));

    for (var writers = List.of(other, application); !node.isDone(); writers = writers.reversed()) {
      TestDatabase.Client next = writers.getLast();
      var _ = catchThrowable(() -> next.execute(write));
      writers.getFirst().execute("ROLLBACK");
    }

    assertThatNoException().isThrownBy(node::join);
  }

  @Test
  void aTableThatLosesItsIdentityLeavesAnotherPipelinesPublicationToo() {
    run("CREATE TABLE t (n int)");
    Source second = database.source(SERVER.url(database.name), "second");
    database.execute(second.admin().setUpScript());
    database.closeLater(second.connect("test")).capture(List.of(new TableName("public", "t")));

    database.execute(
        Names.of(database.name)
            .sql(
                "SET search_path = pg_catalog; SELECT @name@.swap_identity('public.t'::regclass, 'f', 'd')"));

    assertThatNoException().isThrownBy(() -> run("UPDATE t SET n = 1"));
  }

  @Test
  void theMigrationsOwnDeferredChecksRunBeforeWritersAreShutOut() {
    run(
        "CREATE TABLE t (n int); CREATE TABLE u (n int); CREATE TABLE seen (mode text)",
        """
        CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO seen SELECT mode FROM pg_locks WHERE relation = 't'::regclass; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER look AFTER INSERT ON u INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION look()
        """);

    run("BEGIN", "GRANT SELECT ON t TO @", "INSERT INTO u VALUES (1)", "COMMIT");

    assertThat(database.query("SELECT string_agg(mode, ' ') FROM seen"))
        .contains("ShareUpdateExclusiveLock")
        .doesNotContainPattern("\\bShareLock");
  }

  @Test
  void aWriterThatWaitsForTheMigrationIsInNoDeadlockWithIt() {
    makeAHiddenTable();
    database.execute("ALTER DATABASE %s SET deadlock_timeout = '1h'".formatted(database.name));
    run("BEGIN", "SELECT pg_advisory_xact_lock(1)", "ALTER SCHEMA hidden RENAME TO shown");
    TestDatabase.Client writer =
        database.client().execute("SET lock_timeout = '1min'", "BEGIN", "DELETE FROM hidden.t");
    var rest =
        CompletableFuture.runAsync(
            () -> writer.execute("SELECT pg_advisory_xact_lock(1)", "COMMIT"));
    database.await("bool_or(waitstart IS NOT NULL) FROM pg_locks");
    String due = "SELECT @name@.next_deadlock_check() - min(waitstart) FROM pg_locks";
    assertThat(database.client().query(Names.of(database.name).sql(due))).isEqualTo("01:00:00");

    run("COMMIT");

    assertThatNoException().isThrownBy(rest::join);
  }

  @Test
  void twoTransactionsMayMakeTheFirstPartitionsInASchema() {
    run(
        "CREATE TABLE a (n int) PARTITION BY LIST (n)",
        "CREATE TABLE b (LIKE a) PARTITION BY LIST (n)");
    run("GRANT SELECT ON a, b TO @", "CREATE SCHEMA s");
    other.execute("BEGIN", "CREATE TABLE s.a PARTITION OF a DEFAULT");
    run("BEGIN", "CREATE TABLE s.b PARTITION OF b DEFAULT");
    other.execute("COMMIT");
    run("COMMIT");

    assertThatAnInsertIsLogged("b");
    assertThat(log.arrivals().getLast().past()).isEqualTo(Arrival.Past.NONE);
  }

  @Test
  void aRevokeCostsAnotherTableThatIsDroppedNoEvent() {
    run("CREATE TABLE t (n int)", "CREATE TABLE u (n int)", "GRANT SELECT ON t, u TO @");

    run("BEGIN", "INSERT INTO t VALUES (1)", "REVOKE SELECT ON u FROM @", "DROP TABLE t", "COMMIT");

    assertThat(log.events(session)).filteredOn(LogRecorder.Changed.class::isInstance).hasSize(1);
  }

  @Test
  void aGrantThatComesBackEndsItsGap() {
    run("CREATE TABLE t (n int)", "GRANT SELECT ON t TO @");
    assertThatAnInsertIsLogged("t");

    run("REVOKE SELECT ON t FROM @", "GRANT SELECT ON t TO @");

    assertThatAnInsertIsLogged("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tidemark_", "tidemark$"})
  void aRestoreMayAddATableToThePublicationThatHasIt(String prefix) {
    run("CREATE TABLE t (n int)", "GRANT SELECT ON t TO @");
    String holder =
        database.query(
            "SELECT quote_ident(pubname) FROM pg_publication_tables WHERE pubname ^@ '"
                + prefix
                + "'");
    log.events(session);

    run(
        "ALTER PUBLICATION %s ADD TABLE ONLY public.t;\n\n".formatted(holder),
        "INSERT INTO t VALUES (1)");

    assertThat(log.events(session)).singleElement().isInstanceOf(LogRecorder.Changed.class);
  }

  @Test
  void anUncommittedSwapHoldsNoWriterUpWhateverTheIdentity() {
    makeAHiddenTable();
    run("ALTER TABLE hidden.t REPLICA IDENTITY USING INDEX t_pkey");

    run("BEGIN", "ALTER SCHEMA hidden RENAME TO shown");

    assertThatNoException().isThrownBy(() -> other.execute("DELETE FROM hidden.t"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEFAULT", "NOTHING", "USING INDEX t_pkey"})
  void aTableThatTheCommitCannotTakeInHasItsFormerIdentityUntilANodeDoes(String identity) {
    makeAHiddenTable();
    run("ALTER TABLE hidden.t REPLICA IDENTITY " + identity);
    String present =
        "SELECT concat(relreplident, indisreplident) FROM pg_class JOIN pg_index ON indrelid = oid"
            + " WHERE relname = 't'";
    String former = database.query(present);
    other.execute("BEGIN", "DELETE FROM hidden.t");

    run("ALTER SCHEMA hidden RENAME TO shown");

    assertThat(database.query(present)).isEqualTo(former);
    other.execute("COMMIT");
    session.capture(List.of(new TableName("shown", "t")));
    assertThat(database.query(present)).isEqualTo("ff");
  }

  @Test
  void anyNumberOfOpenTransactionsMayMakeTables() {
    holdEveryPublication();

    run("BEGIN", "CREATE TABLE t (n int)", "GRANT SELECT ON t TO @", "COMMIT");

    assertThatAnInsertIsLogged("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "SERIALIZABLE"})
  void anyNumberOfOpenTransactionsMayMakeFillAndDropTables(String level) {
    holdEveryPublication();

    run("BEGIN ISOLATION LEVEL " + level, "CREATE TABLE t (n int); CREATE TABLE v (n int)");
    run("GRANT SELECT ON t, v TO @", "INSERT INTO t VALUES (1); INSERT INTO v VALUES (1)");
    run("COMMIT", "DELETE FROM t", "DROP TABLE t, v");

    assertThat(log.events(session)).filteredOn(LogRecorder.Changed.class::isInstance).hasSize(3);
    assertThat(database.query("SELECT count(*) FROM pg_publication_rel")).isEqualTo("0");
  }

  /** The relay reads by it what it can of a transaction whose rows cannot be sent. */
  @Test
  void theLastSpareStaysEmptyWhileAnotherIsFree() {
    for (int n = 0; n < 200; n++) {
      run("CREATE TABLE u%d (); GRANT SELECT ON u%1$d TO @".formatted(n));
    }

    assertThat(database.query("SELECT string_agg(pubname, ' ') FROM pg_publication_tables"))
        .doesNotContain(Names.of(database.name).spare(Names.SPARE_PUBLICATIONS));
  }

  @Test
  @KnownIssue("a schema cannot be renamed while a prepared transaction has a new table in it")
  void aSchemaMayBeSwappedInBesideAPreparedTransaction() {
    TestDatabase.assumeDdlMayOverlapWithNewDependants(SERVER);
    makeAHiddenTable();
    run("BEGIN", "CREATE TABLE hidden.u (n int)", "GRANT SELECT ON hidden.u TO @");

    assertThat(failureBesideAPreparedTransaction("ALTER SCHEMA hidden RENAME TO shown")).isNull();
    assertThatAnInsertIsLogged("shown.u");
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER SCHEMA s RENAME TO hidden, true",
    "ALTER SCHEMA s RENAME TO hidden, false",
    "REVOKE USAGE ON SCHEMA s FROM @, true",
    "REVOKE USAGE ON SCHEMA s FROM @, false"
  })
  void noRowLeavesASchemaThatIsClosedBesideAPreparedTransaction(String close, boolean tableFirst) {
    if (close.contains("RENAME")) {
      TestDatabase.assumeDdlMayOverlapWithNewDependants(SERVER);
    }
    String create = "CREATE TABLE s.u (n int); GRANT SELECT ON s.u TO @";
    run("CREATE SCHEMA s", "GRANT USAGE ON SCHEMA s TO @", "SET search_path = s, hidden");
    run("BEGIN", tableFirst ? create : close);

    Throwable failure = failureBesideAPreparedTransaction(tableFirst ? close : create);
    if (failure != null) {
      assertThat(failure).hasMessageContainingAll("has yet to commit", "Try again");
      run(tableFirst ? close : create.replace("s.u", "u"));
    }
    run("INSERT INTO u VALUES (1)");

    assertThat(log.events(session))
        .as("the last word on the table is not that it can be read under its former name")
        .filteredOn(LogRecorder.Altered.class::isInstance)
        .map(event ->
            ((LogRecorder.Altered) event)
                .now()
                .usableShape()
                .map(shape -> shape.name().schema())
                .orElse(""))
        .matches(schemas -> schemas.isEmpty() || !schemas.getLast().equals("s"));
  }

  @Test
  void aPreparedGrantOrAdvisoryLockKeepsNoTableOutOfASchema() {
    String key = "~@name@.plan_key('public'::regnamespace)";
    run("BEGIN", "GRANT USAGE ON SCHEMA public TO pg_monitor", "CREATE TABLE u ()");
    assertThat(failureBesideAPreparedTransaction("CREATE TABLE v ()")).isNull();

    run("BEGIN", "SELECT pg_advisory_xact_lock(" + Names.of(database.name).sql(key) + ")");
    assertThat(failureBesideAPreparedTransaction("CREATE TABLE w ()")).isNull();
  }

  /** Prepares the open transaction, and commits it after the command. */
  private Throwable failureBesideAPreparedTransaction(String command) {
    run("PREPARE TRANSACTION 'u'");
    Throwable failure = catchThrowable(() -> run(command));
    run("COMMIT PREPARED 'u'");
    return failure;
  }

  private void holdEveryPublication() {
    assumeTrue(SERVER.majorVersion() >= 15);
    for (int n = 0; n <= Names.SPARE_PUBLICATIONS; n++) {
      database
          .client()
          .execute("BEGIN", "CREATE TABLE u%d (); GRANT SELECT ON u%1$d TO %s".formatted(n, role));
    }
  }

  private void makeAHiddenTable() {
    run("CREATE SCHEMA hidden CREATE TABLE t (n int PRIMARY KEY, note text)");
    run("INSERT INTO hidden.t VALUES (0, 'own')");
    run("GRANT USAGE ON SCHEMA hidden TO @", "GRANT SELECT ON hidden.t TO @");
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
