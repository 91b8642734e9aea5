package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.LogRecorder.Event;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A role that may select single columns, and so may neither lock nor use ctid. */
class ColumnGrantsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String CLOSE_THE_SCHEMA = "REVOKE USAGE ON SCHEMA public FROM PUBLIC, @role";

  private static final String ALTER_EVERY_TABLE =
      """
      DO $$ DECLARE one regclass; BEGIN
        FOR one IN SELECT oid FROM pg_class WHERE relkind = 'r' AND oid >= 16384 LOOP
          EXECUTE format('ALTER TABLE %s SET (fillfactor = 90)', one);
        END LOOP;
      END $$
      """;

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Administrator administrator = new Administrator(database);
  private Session session;
  private Shape shape;

  @BeforeEach
  void capture() {
    database.exclude("t", Set.of("mail"));
    database.execute(
        "CREATE TABLE t AS SELECT id, 'm' AS mail FROM generate_series(1, 5000) id",
        "GRANT SELECT (id) ON t TO " + administrator.role());
    administrator.setUp();
    session = database.closeLater(administrator.source().connect("node"));
    Description table = session.capture(List.of(new TableName("public", "t"))).getFirst();
    shape = ((Description.Usable) table).shape();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "ctid"})
  void thePiecesOfAScanHoldEachRowOnce(String granted) {
    database.execute("GRANT SELECT (" + granted + ") ON t TO " + administrator.role());
    assertScansEveryRow();
  }

  @Test
  void aReadThatWaitedForARewriteNeverFindsTheTableEmpty() {
    TestDatabase.Client migration =
        database.client().execute("BEGIN", "ALTER TABLE t ALTER id TYPE int USING id + 1");
    CompletableFuture<Snapshot> read =
        CompletableFuture.supplyAsync(
            () -> session.snapshot(shape), task -> Thread.ofPlatform().daemon().start(task));
    database.await("count(*) = 1 FROM pg_locks WHERE NOT granted");

    migration.execute("COMMIT");

    assertThatThrownBy(read::join).hasMessageContaining("was rewritten");
    assertScansEveryRow();
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT 1, false",
    "ALTER TABLE t DROP note, false",
    "GRANT SELECT (note) ON t TO @role, true"
  })
  void theDefaultOfANewColumnIsToldOnlyIfThatIsGrantedAtTheCommit(String next, boolean told) {
    List<Event> events =
        logOf("BEGIN", "ALTER TABLE t ADD note text DEFAULT 'secret'", next, "COMMIT");

    assertThat(events.toString().contains("secret")).isEqualTo(told);
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "SERIALIZABLE"})
  void aColumnThatIsGrantedBeforeTheCommitIsInEveryEvent(String isolation) {
    List<Event> events =
        logOf(
            "BEGIN ISOLATION LEVEL " + isolation,
            "ALTER TABLE t ADD note text",
            "INSERT INTO t VALUES (1, 'm', 'before')",
            "GRANT SELECT (note) ON t TO @role",
            "COMMIT",
            "INSERT INTO t VALUES (2, 'm', 'after')");

    assertThat(refusals(events)).isEmpty();
    assertThat(rows(events))
        .containsExactly(Image.of(List.of("1", "before")), Image.of(List.of("2", "after")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD note text",
        "ALTER TABLE t ADD note text; GRANT SELECT (note) ON t TO @role;"
            + " SET CONSTRAINTS ALL IMMEDIATE; REVOKE SELECT (note) ON t FROM @role",
        "ALTER TABLE t ADD tmp text; UPDATE t SET tmp = mail WHERE id = 1; ALTER TABLE t DROP tmp",
        "REVOKE SELECT (id) ON t FROM @role",
        "REVOKE SELECT (id) ON t FROM @role; RESET ALL",
        "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM @role"
      })
  void aTransactionThatLeavesAColumnUngrantedRefusesItsTable(String ddl) {
    String insert = "INSERT INTO t VALUES (0, 'm')";

    List<Event> events = logOf("BEGIN", insert, ddl, insert, "COMMIT");

    assertThat(rows(events)).isEmpty();
    assertThat(refusals(events)).isNotEmpty().allMatch(reason -> reason.contains("may not read"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE ALL ON t FROM @role; GRANT SELECT (id) ON t TO @role",
        "GRANT SELECT (mail) ON t TO @role; REVOKE SELECT (mail) ON t FROM @role",
        "REVOKE ALL ON t FROM PUBLIC",
        CLOSE_THE_SCHEMA + "; GRANT USAGE ON SCHEMA public TO @role"
      })
  void aRevokeThatLeavesTheCapturedColumnsDisturbsNothing(String ddl) {
    assertThat(logOf("BEGIN", ddl, "INSERT INTO t VALUES (0, 'm')", "COMMIT"))
        .containsExactly(
            new Changed(shape.relation(), shape.layout(), null, Image.of(List.of("0"))));
  }

  @Test
  void anExcludedColumnThatIsDroppedNeedsNoGrant() {
    assertThat(
            refusals(
                logOf(
                    "ALTER TABLE t ALTER mail SET NOT NULL; ALTER TABLE t DROP mail, ADD mail text")))
        .noneMatch(reason -> reason.contains("may not read"));
  }

  @Test
  void columnsAreJudgedByTheRoleOfTheNodesWhoeverElseMayUseTheSchema() {
    database.execute(
        "GRANT USAGE ON SCHEMA %s TO PUBLIC".formatted(Names.of(database.name).object()));
    database.session();
    database.log();
    database.route(database.session());
    database.events();

    database.execute("ALTER TABLE t ADD note text; INSERT INTO t VALUES (1, 'm', 'n')");

    assertThat(rows(database.events())).containsExactly(Image.of(List.of("1", "n")));
  }

  @Test
  void aSchemaThatIsGrantedAgainDoesNotLendTheRoleAnothersRights() {
    String schema = Names.of(database.name).object();
    database.execute(
        "GRANT USAGE ON SCHEMA %s TO pg_read_all_data".formatted(schema),
        "REVOKE USAGE ON SCHEMA %s FROM %s".formatted(schema, administrator.role()),
        "GRANT USAGE ON SCHEMA %s TO %s".formatted(schema, administrator.role()));

    assertThat(rows(logOf("ALTER TABLE t ADD note text; INSERT INTO t VALUES (1, 'm', 'n')")))
        .isEmpty();
  }

  @Test
  void aColumnThatGoesWithAMembershipLeavesTheLog() {
    database.execute(
        "GRANT pg_read_all_data TO " + administrator.role(),
        "REVOKE SELECT (id) ON t FROM " + administrator.role());

    assertThat(
            rows(
                afterALossOfRights(
                    "REVOKE pg_read_all_data FROM @role", "INSERT INTO t VALUES (0, 'm')")))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTableLeavesTheLogWithTheUseOfItsSchema(boolean wholeTable) {
    if (wholeTable) {
      database.execute("GRANT SELECT ON t TO " + administrator.role());
    }

    List<Event> events = logOf(CLOSE_THE_SCHEMA + "; INSERT INTO t VALUES (0, 'm')");

    assertThat(rows(events)).isEmpty();
    assertThat(refusals(events)).isNotEmpty().allMatch(reason -> reason.contains("may not read"));
  }

  @Test
  void theCoordinatorSeesThatTheSchemaIsClosed() {
    assertThat(session.columns(List.of(shape.relation())).getFirst().shutOut()).isFalse();

    database.execute(CLOSE_THE_SCHEMA.replace("@role", administrator.role()));

    assertThat(session.columns(List.of(shape.relation())).getFirst().shutOut()).isTrue();
  }

  @Test
  void aNodeNoticesIfThatUseGoesWithAMembership() {
    database.execute(
        "GRANT pg_read_all_data TO " + administrator.role(),
        CLOSE_THE_SCHEMA.replace("@role", administrator.role()),
        "GRANT SELECT ON t TO " + administrator.role());

    assertThat(rows(afterALossOfRights("REVOKE pg_read_all_data FROM @role", withWrite("@write"))))
        .isEmpty();
  }

  @Test
  void aNodeNoticesIfARightGoesWithOwnership() {
    database.execute(
        "REVOKE ALL ON t FROM " + administrator.role(),
        "ALTER TABLE t OWNER TO " + administrator.role());

    assertThat(rows(afterALossOfRights("REASSIGN OWNED BY @role TO postgres", withWrite("@write"))))
        .isEmpty();
  }

  @Test
  void aRightThatIsBackWithAMembershipCostsARestartAndNoEvent() {
    String commands = "REVOKE ALL ON t FROM @role; GRANT pg_read_all_data TO @role; @write";
    assertThatThrownBy(() -> logOf("BEGIN", withWrite(commands), "COMMIT"))
        .hasMessageContaining("rights of Tidemark's role");

    List<Event> events =
        database.closeLater(new LogRecorder(administrator.source().tail("next"))).events(session);

    assertThat(rows(events)).hasSize(1);
    assertThat(refusals(events)).isEmpty();
  }

  @Test
  void aLostRightCountsThoughItsTableIsReleasedBeforeTheRelayLooks() {
    database.execute(
        "GRANT pg_read_all_data TO " + administrator.role(),
        "REVOKE SELECT (id) ON t FROM " + administrator.role());

    assertThat(
            rows(
                afterALossOfRights(
                    "REVOKE pg_read_all_data FROM @role; INSERT INTO t VALUES (0, 'm');"
                        + Names.of(database.name).sql("ALTER PUBLICATION @name@ DROP TABLE t"))))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP OWNED BY @role_group", "ALTER SCHEMA public OWNER TO postgres"})
  void aCommandThatRevokesWithoutSayingSoIsFollowedToo(String command) {
    String before =
        command.startsWith("DROP")
            ? "REVOKE ALL ON t FROM @role; GRANT SELECT ON t TO @role_group"
            : CLOSE_THE_SCHEMA
                + "; ALTER SCHEMA public OWNER TO @role_group; CREATE SCHEMA other AUTHORIZATION @role_group";
    database.execute(
        ("CREATE ROLE @role_group ROLE @role;" + before).replace("@role", administrator.role()));

    List<Event> events = logOf(command, "INSERT INTO t VALUES (0, 'm')");

    assertThat(rows(events)).isEmpty();
    assertThat(refusals(events)).isNotEmpty().allMatch(reason -> reason.contains("may not read"));
  }

  @Test
  void aTableThatIsMovedToAClosedSchemaKeepsTheEventsBeforeThat() {
    database.execute(
        "CREATE TABLE u (id int); ALTER TABLE u REPLICA IDENTITY FULL",
        "GRANT SELECT ON u TO " + administrator.role());
    session.capture(List.of(new TableName("public", "u")));

    List<Event> events =
        logOf(
            "CREATE SCHEMA attic; REVOKE ALL ON SCHEMA attic FROM PUBLIC;"
                + " INSERT INTO u VALUES (0); ALTER TABLE u SET SCHEMA attic");

    assertThat(rows(events)).containsExactly(Image.of(List.of("0")));
    assertThat(refusals(events)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE u SET SCHEMA a; DROP SCHEMA a CASCADE",
        "ALTER TABLE u SET SCHEMA a; ALTER TABLE a.u SET SCHEMA b",
        CLOSE_THE_SCHEMA + "; ALTER TABLE u RENAME TO v; GRANT USAGE ON SCHEMA public TO @role"
      })
  void aTableThatIsMovedToAClosedSchemaInOtherWaysKeepsTheEventsBeforeThat(String commands) {
    database.execute(
        "DROP TABLE t; CREATE SCHEMA a; CREATE SCHEMA b",
        "CREATE TABLE u (id int); ALTER TABLE u REPLICA IDENTITY FULL",
        "GRANT SELECT ON u TO " + administrator.role());
    session.capture(List.of(new TableName("public", "u")));

    List<Event> events = logOf("INSERT INTO u VALUES (0); " + commands);

    assertThat(rows(events)).containsExactly(Image.of(List.of("0")));
    assertThat(refusals(events)).isEmpty();
  }

  @Test
  void aColumnThatGoesWithItsTableNeedsAGrantToo() {
    assertThat(
            rows(
                logOf(
                    "ALTER TABLE t ADD tmp text; INSERT INTO t VALUES (0, 'm', 'n'); DROP TABLE t")))
        .doesNotContain(Image.of(List.of("0", "n")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE ALL ON t FROM @role; @write; DROP TABLE t",
        "REVOKE ALL ON t FROM @role; GRANT SELECT ON t TO @role; @write; DROP TABLE t",
        "REVOKE ALL ON t FROM @role; @write; RESET ALL; DROP SCHEMA public CASCADE",
        "REVOKE ALL ON t FROM @role; GRANT SELECT (mail) ON t TO @role; @write; ALTER TABLE t DROP id",
        "REVOKE ALL ON t FROM @role; GRANT SELECT (id) ON t TO @role;"
            + " REVOKE SELECT (id) ON t FROM @role; @write; DROP TABLE t",
        "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; REVOKE ALL ON t FROM @role; @write; DROP TABLE t",
        "DO $$ BEGIN REVOKE ALL ON t FROM @role; @write; DROP TABLE t; END $$",
        CLOSE_THE_SCHEMA + "; @write; DROP TABLE t",
        CLOSE_THE_SCHEMA + "; @write; DROP SCHEMA public CASCADE",
        "REVOKE ALL ON t FROM @role; @write; DROP TABLE t; CREATE TABLE t (id int)",
        "REVOKE ALL ON t FROM @role; @write; ALTER TABLE t DROP id; GRANT SELECT ON t TO @role"
      })
  void aColumnThatIsRevokedAndDroppedInOneTransactionNeedsAGrantToo(String commands) {
    database.execute("GRANT SELECT ON t TO " + administrator.role());

    List<Event> events = logOf("BEGIN", withWrite(commands), "COMMIT");

    assertThat(rows(events)).isEmpty();
    assertThat(refusals(events)).isNotEmpty();
  }

  @Test
  void aRevokedAndDroppedColumnNeedsAGrantIfItsTableWasPublishedAfterThatTransactionBegan() {
    assertThat(rowsOfALateTableThatIsRevokedAndDropped("READ COMMITTED")).isEmpty();
  }

  @Test
  void aRevokedAndDroppedColumnNeedsAGrantIfItsTableWasPublishedAfterThatTransactionsSnapshot() {
    assertThat(rowsOfALateTableThatIsRevokedAndDropped("REPEATABLE READ")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE ALL ON t FROM @role; GRANT SELECT ON t TO @role; @write; RESET ALL",
        "ALTER TABLE t OWNER TO @role; @write; DROP TABLE t",
        "@write; DROP TABLE t",
        "@write; SAVEPOINT s; REVOKE ALL ON t FROM @role; DROP TABLE t; ROLLBACK TO s",
        "SAVEPOINT s; REVOKE ALL ON t FROM @role; ROLLBACK TO s; @write; DROP TABLE t"
      })
  void aRightThatIsBackByThenCostsNoEvent(String commands) {
    List<Event> events = logOf("BEGIN", withWrite(commands), "COMMIT");

    assertThat(refusals(events)).isEmpty();
    assertThat(rows(events)).containsExactly(Image.of(List.of("0")));
  }

  @Test
  void aTableThatIsMovedOutOfARevokedSchemaHasNoEventAfterTheRevoke() {
    database.execute("GRANT SELECT ON t TO " + administrator.role(), "CREATE SCHEMA vault");

    assertThat(
            rows(logOf(withWrite(CLOSE_THE_SCHEMA + "; @write; ALTER TABLE t SET SCHEMA vault"))))
        .isEmpty();
  }

  @Test
  void aColumnThatIsDroppedBetweenARevokeAndAGrantCostsNoOtherTransactionsEvent() {
    database.execute("GRANT SELECT ON t TO " + administrator.role(), "ALTER TABLE t ADD note text");

    List<Event> events =
        logOf(
            "REVOKE ALL ON t FROM @role; ALTER TABLE t DROP note; GRANT SELECT ON t TO @role",
            withWrite("@write"));

    assertThat(refusals(events)).isEmpty();
    assertThat(rows(events)).containsExactly(Image.of(List.of("0")));
  }

  @Test
  void aLoopOfRevokesAndGrantsLooksAtTheTablesOnceBeforeTheCommit() {
    String loop = "DO $$ BEGIN FOR n IN 1..20 LOOP EXECUTE format('%s', n); END LOOP; END $$";
    database.execute(loop.formatted("CREATE TABLE u%s (c%1$s int)"));
    administrator.setUp();
    session.capture(session.list().stream().map(Session.Listing::name).toList());
    TestDatabase.Client migration = database.client();

    migration.execute(
        "SET track_functions = 'all'",
        "BEGIN",
        loop.formatted("REVOKE ALL ON u%s FROM " + administrator.role()),
        loop.formatted("GRANT SELECT ON u%s TO " + administrator.role()));

    assertThat(
            migration.query(
                """
                SELECT string_agg(funcname || ' ' || calls, ', ') FROM pg_stat_xact_user_functions
                WHERE funcname IN ('narrowed', 'describe_since')
                """))
        .isEqualTo("narrowed 1");
  }

  @Test
  void theDropIsStillTheLastThatIsHeardOfSuchATable() {
    assertThat(logOf("ALTER TABLE t ADD tmp text; INSERT INTO t VALUES (0, 'm'); DROP TABLE t"))
        .endsWith(new Altered(shape.relation(), new Description.Dropped(), true));
  }

  @Test
  void aRevokeFromAnotherRoleLetsALoopAlterEveryTable() {
    database.execute("GRANT SELECT ON t TO " + administrator.role());

    assertThatCode(() ->
            database.execute(
                "CREATE TABLE other (); REVOKE ALL ON other FROM PUBLIC;" + ALTER_EVERY_TABLE))
        .doesNotThrowAnyException();
  }

  @Test
  void aRevokeFromTidemarksRoleLetsALoopAlterEveryTable() {
    assertThatCode(() ->
            database.execute(
                "REVOKE ALL ON t FROM %s; %s".formatted(administrator.role(), ALTER_EVERY_TABLE)))
        .doesNotThrowAnyException();
  }

  @Test
  @KnownIssue("Tidemark's own table cannot be truncated while its trigger waits for the commit")
  void aNewTableLetsALoopTruncateEveryTable() {
    String loop = "CREATE TABLE other (); TRUNCATE @name@.tidemark_scratch_types";

    assertThatCode(() -> database.execute(Names.of(database.name).sql(loop)))
        .doesNotThrowAnyException();
  }

  private LogRecorder follow() {
    LogRecorder log = database.closeLater(new LogRecorder(administrator.source().tail("relay")));
    log.events(session);
    database.route(session);
    return log;
  }

  /** The relay restarts when its role's rights change, and a successor reads on. */
  private List<Event> afterALossOfRights(String... statements) {
    assertThatThrownBy(() -> logOf(statements)).hasMessageContaining("rights of Tidemark's role");
    List<Event> events =
        database.closeLater(new LogRecorder(administrator.source().tail("next"))).events(session);
    assertThat(refusals(events)).isNotEmpty();
    return events;
  }

  private List<Slice> rowsOfALateTableThatIsRevokedAndDropped(String isolation) {
    database.execute(
        "CREATE TABLE u AS SELECT 1 AS id", "GRANT SELECT ON u TO " + administrator.role());
    LogRecorder log = follow();
    log.events(session);
    TestDatabase.Client migration =
        database.client().execute("BEGIN ISOLATION LEVEL " + isolation, "SELECT 1");
    session.capture(List.of(new TableName("public", "u")));
    database.route(session);
    log.events(session);
    migration.execute(
        "REVOKE ALL ON u FROM " + administrator.role(),
        "INSERT INTO u VALUES (0)",
        "DROP TABLE u",
        "COMMIT");
    return rows(log.events(session));
  }

  private static String withWrite(String commands) {
    return commands.replace("@write", "INSERT INTO t VALUES (0, 'm')");
  }

  private List<Event> logOf(String... statements) {
    LogRecorder log = follow();
    log.events(session);
    for (String statement : statements) {
      database.execute(statement.replace("@role", administrator.role()));
    }
    return log.events(session);
  }

  private static List<Slice> rows(List<Event> events) {
    return events.stream()
        .filter(Changed.class::isInstance)
        .map(event -> ((Changed) event).after())
        .toList();
  }

  private static List<String> refusals(List<Event> events) {
    return events.stream()
        .flatMap(event ->
            event instanceof Altered(_, Description.Refused(_, String reason), _)
                ? Stream.of(reason)
                : Stream.empty())
        .toList();
  }

  private void assertScansEveryRow() {
    try (Snapshot snapshot = session.snapshot(shape)) {
      long extent = snapshot.extent();
      assertThat(
              LogRecorder.count(
                      images -> {
                        for (int piece = 0; piece < 3; piece++) {
                          snapshot.readPiece(extent, piece, 3, images);
                        }
                      })
                  .values())
          .hasSize(5000)
          .containsOnly(1L);
    }
  }
}
