package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code GRANT} gives Tidemark's role a right back, and no coordinator is there to see it. */
class RegrantsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final String role = database.name + "_capture";
  private TestDatabase.Client application;
  private TestDatabase.Client other;
  private Source source;
  private Session session;
  private LogRecorder log;

  @BeforeEach
  void captureATableAsAPlainRole() {
    String owner = database.name + "_owner";
    database.execute("CREATE ROLE %s LOGIN REPLICATION".formatted(role));
    source =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
    database.execute(source.admin().setUpScript(), "CREATE ROLE %s SUPERUSER".formatted(owner));
    session = database.closeLater(source.connect("test"));
    openLog();
    database.execute(Names.of(database.name).sql("SELECT @name@.select_tables('{*}', '{}')"));
    application = database.client().execute("SET ROLE " + owner);
    other = database.client().execute("SET ROLE " + owner, "SET lock_timeout = '1s'");
    run("CREATE SCHEMA s CREATE TABLE t (n int, note text, secret text)");
    run("GRANT USAGE ON SCHEMA s TO @", "GRANT SELECT ON s.t TO @");
    database.route(session);
    log.events(session);
  }

  /** The next test's slot would wait for it. */
  @AfterEach
  void rollBackWhatAFailureHasLeftPrepared() {
    if (database.query("SELECT count(*) FROM pg_prepared_xacts").equals("1")) {
      database.execute("ROLLBACK PREPARED 'grant'");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          REVOKE SELECT ON s.t FROM @     | GRANT SELECT ON s.t TO @
          REVOKE SELECT ON s.t FROM @     | GRANT SELECT (n, note, secret) ON s.t TO @
          REVOKE SELECT ON s.t FROM @     | GRANT SELECT ON ALL TABLES IN SCHEMA s TO PUBLIC
          REVOKE SELECT ON s.t FROM @     | REVOKE ALL ON s.t FROM @; GRANT ALL ON s.t TO @
          REVOKE USAGE ON SCHEMA s FROM @ | GRANT USAGE ON SCHEMA s TO @
          """)
  void onlyTheChangesWithoutTheRightAreRefused(String revoke, String grant) {
    int before = log.arrivals().size();

    run(insert(1), revoke, insert(2), grant, insert(3));

    assertThat(inserted()).containsExactly("1", "3");
    assertThat(log.arrivals()).hasSize(before + 1);
    assertThat(log.arrivals().getLast().past()).isEqualTo(Arrival.Past.UNLOGGED);
    assertThat(log.arrivals().getLast().refusal()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "SERIALIZABLE"})
  void theGrantsOwnTransactionHasEventsFromTheGrantOn(String level) {
    run("BEGIN ISOLATION LEVEL " + level, "SELECT 1");
    aside("REVOKE SELECT ON s.t FROM @");

    run(insert(1), "GRANT SELECT ON s.t TO @", insert(2), "SET TRANSACTION READ ONLY", "COMMIT");
    run(insert(3));

    assertThat(inserted()).containsExactly("2", "3");
  }

  @Test
  void aGrantEndsTheGapThoughANodeHasTriedToStartTheUnreadableTable() {
    run("REVOKE SELECT ON s.t FROM @");
    assertThat(session.capture(List.of(new TableName("s", "t"))))
        .singleElement()
        .isInstanceOf(Description.Refused.class);

    run(insert(1), "GRANT SELECT ON s.t TO @", insert(2));

    assertThat(inserted()).containsExactly("2");
  }

  @Test
  void aNewColumnMayGetItsGrantInALaterTransaction() {
    run("REVOKE SELECT ON s.t FROM @; GRANT SELECT (n, note, secret) ON s.t TO @");

    run("ALTER TABLE s.t ADD m int", insert(1), "GRANT SELECT (m) ON s.t TO @", insert(2));

    assertThat(inserted()).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT (n) ON s.t TO @",
        "GRANT SELECT ON s.t TO pg_monitor",
        "GRANT INSERT ON s.t TO @",
        "GRANT SELECT ON s.t TO @; INSERT INTO s.t VALUES (1); REVOKE SELECT ON s.t FROM @",
        "GRANT SELECT ON s.t TO @; INSERT INTO s.t VALUES (1); REVOKE USAGE ON SCHEMA s FROM @",
        "SAVEPOINT a; GRANT SELECT ON s.t TO @; ROLLBACK TO a"
      })
  void aGrantThatLeavesTheTableUnreadableLetsNothingOut(String grant) {
    run("REVOKE SELECT ON s.t FROM @", "BEGIN", grant, "COMMIT", insert(2));

    assertThat(inserted()).isEmpty();
  }

  @Test
  void aRevokeAndAGrantInOneTransactionGoUnnoticed() {
    run("BEGIN", "REVOKE SELECT ON s.t FROM @", insert(1), "GRANT SELECT ON s.t TO @", "COMMIT");

    assertThat(log.events(session)).singleElement().isInstanceOf(LogRecorder.Changed.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGrantDoesNotUndoARevokeThatCommitsBeforeIt(boolean relayRestarts) {
    run("REVOKE USAGE ON SCHEMA s FROM @");
    run("BEGIN", "GRANT USAGE ON SCHEMA s TO @", "PREPARE TRANSACTION 'grant'");
    aside("REVOKE SELECT ON s.t FROM @");
    if (relayRestarts) {
      restartBeyondTheLatestCommit();
    }

    run("COMMIT PREPARED 'grant'", insert(1));

    assertThat(inserted()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          REVOKE USAGE ON SCHEMA s FROM @ | GRANT USAGE ON SCHEMA s TO @ | SELECT 1 | n note secret
          REVOKE USAGE ON SCHEMA s FROM @ | GRANT USAGE ON SCHEMA s TO @ | ALTER TABLE s.t ADD m int | n note secret m
          REVOKE USAGE ON SCHEMA s FROM @ | GRANT USAGE ON SCHEMA s TO @ | ALTER TABLE s.t DROP note; ALTER TABLE s.t RENAME secret TO m | n m
          REVOKE SELECT ON s.t FROM @     | GRANT SELECT ON s.t TO @     | ALTER TABLE s.t RENAME note TO m | n m secret
          REVOKE SELECT ON s.t FROM @     | GRANT SELECT (n, note) ON s.t TO @ | ALTER TABLE s.t DROP secret | n note
          REVOKE SELECT ON s.t FROM @; REVOKE USAGE ON SCHEMA s FROM @ | GRANT USAGE ON SCHEMA s TO @ | GRANT SELECT ON s.t TO @ | n note secret
          REVOKE SELECT ON s.t FROM @; REVOKE USAGE ON SCHEMA s FROM @ | GRANT SELECT ON s.t TO @ | GRANT USAGE ON SCHEMA s TO @ | n note secret
          """)
  void aPreparedGrantCountsFromItsCommitWhateverComesBeforeThat(
      String revoke, String grant, String meanwhile, String columns) {
    for (boolean relayRestarts : List.of(false, true)) {
      run(
          "DROP SCHEMA s CASCADE",
          "CREATE SCHEMA s CREATE TABLE t (n int, note text, secret text)");
      run("GRANT USAGE ON SCHEMA s TO @", "GRANT SELECT ON s.t TO @");
      database.route(session);
      run(revoke, "BEGIN", grant, "PREPARE TRANSACTION 'grant'");
      overtake(meanwhile);
      if (relayRestarts) {
        restartBeyondTheLatestCommit();
      }

      run(insert(1), "COMMIT PREPARED 'grant'", insert(2));

      assertThat(inserted()).containsExactly("2");
      assertThat(log.arrivals().getLast().refusal()).isNull();
      assertThat(log.arrivals().getLast().shape().columns())
          .extracting(Column::name)
          .containsExactly(columns.split(" "));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT SELECT ON s.t TO @                   | REVOKE USAGE ON SCHEMA s FROM @
          GRANT SELECT ON s.t TO @                   | REVOKE USAGE ON SCHEMA s FROM @; ALTER TABLE s.t RENAME note TO m
          GRANT SELECT (n, note, secret) ON s.t TO @ | ALTER TABLE s.t ADD m int
          GRANT SELECT (n, note, secret) ON s.t TO @ | REVOKE USAGE ON SCHEMA s FROM @
          GRANT SELECT ON s.t TO @; REVOKE SELECT ON s.t FROM @ | ALTER TABLE s.t RENAME note TO m
          """)
  void aPreparedGrantGivesOnlyItsOwnRights(String grant, String meanwhile) {
    run("REVOKE SELECT ON s.t FROM @", "BEGIN", grant, "PREPARE TRANSACTION 'grant'");
    overtake(meanwhile);
    restartBeyondTheLatestCommit();

    run("COMMIT PREPARED 'grant'", insert(1));

    assertThat(inserted()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 | GRANT SELECT (n, note, secret) ON s.t TO @      | SELECT 1 | REVOKE SELECT ON s.t FROM @ | n note secret
          SELECT 1 | GRANT SELECT (n, note, secret) ON s.t TO PUBLIC | ALTER TABLE s.t ADD m int; GRANT SELECT (m) ON s.t TO PUBLIC | REVOKE SELECT ON s.t FROM @ | n note secret m
          REVOKE SELECT ON s.t FROM @; GRANT SELECT (n, note, secret) ON s.t TO @ | GRANT SELECT ON s.t TO PUBLIC | ALTER TABLE s.t RENAME note TO m | REVOKE SELECT (n) ON s.t FROM @ | n m secret
          REVOKE SELECT ON s.t FROM @; GRANT SELECT (n, note, secret) ON s.t TO @ | GRANT SELECT ON s.t TO @ | SELECT 1 | REVOKE SELECT (note) ON s.t FROM @ | n note secret
          GRANT SELECT ON s.t TO @_group; REVOKE SELECT ON s.t FROM @ | GRANT SELECT ON s.t TO @ | SELECT 1 | REVOKE @_group FROM @ | n note secret
          GRANT SELECT ON s.t TO @_group; REVOKE SELECT ON s.t FROM @ | REVOKE SELECT ON s.t FROM @_group; GRANT SELECT ON s.t TO @_other | SELECT 1 | REVOKE @_group FROM @ | n note secret
          GRANT USAGE ON SCHEMA s TO @_group; REVOKE USAGE ON SCHEMA s FROM @ | GRANT USAGE ON SCHEMA s TO @_other | ALTER TABLE s.t RENAME note TO m | REVOKE @_group FROM @ | n m secret
          """)
  void aPreparedGrantOnAReadableTableEndsTheGapOfARightThatGoesBeforeItsCommit(
      String before, String grant, String ddl, String loss, String columns) {
    run("CREATE ROLE @_group ROLE @", "CREATE ROLE @_other ROLE @", before);
    assertThat(insertedDespiteRestarts()).isEmpty();
    run("BEGIN", grant, "PREPARE TRANSACTION 'grant'");
    overtake(ddl);
    aside(insert(1));
    assertThat(insertedDespiteRestarts()).containsExactly("1");
    restartBeyondTheLatestCommit();
    aside(loss);
    aside(insert(2));
    assertThat(insertedDespiteRestarts()).isEmpty();
    restartBeyondTheLatestCommit();

    run("COMMIT PREPARED 'grant'", insert(3));

    assertThat(inserted()).containsExactly("3");
    assertThat(log.arrivals().getLast().refusal()).isNull();
    assertThat(log.arrivals().getLast().shape().columns())
        .extracting(Column::name)
        .containsExactly(columns.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 | GRANT SELECT (n, note) ON s.t TO @ | REVOKE SELECT ON s.t FROM @
          SELECT 1 | GRANT SELECT (n, note, secret) ON s.t TO @ | REVOKE USAGE ON SCHEMA s FROM @
          SELECT 1 | GRANT SELECT (n, note, secret) ON s.t TO @; REVOKE SELECT (secret) ON s.t FROM @ | REVOKE SELECT ON s.t FROM @
          GRANT SELECT ON s.t TO @_group; REVOKE SELECT ON s.t FROM @ | GRANT SELECT ON s.t TO @; REVOKE SELECT ON s.t FROM @ | REVOKE @_group FROM @
          REVOKE SELECT ON s.t FROM @; GRANT SELECT (n, note, secret) ON s.t TO @ | GRANT SELECT (n) ON s.t TO PUBLIC; REVOKE UPDATE (n) ON s.t FROM PUBLIC | REVOKE SELECT (note) ON s.t FROM @
          GRANT SELECT ON s.t TO @_group; REVOKE SELECT ON s.t FROM @ | GRANT SELECT (n, note, secret) ON s.t TO @_group | REVOKE @_group FROM @
          GRANT SELECT ON s.t TO @_group; REVOKE SELECT ON s.t FROM @ | GRANT USAGE ON SCHEMA s TO PUBLIC | REVOKE @_group FROM @
          GRANT USAGE ON SCHEMA s TO @_group; REVOKE USAGE ON SCHEMA s FROM @ | GRANT SELECT ON s.t TO PUBLIC | REVOKE @_group FROM @
          """)
  void aPreparedGrantOnAReadableTableLetsNothingOutIfItDoesNotReplaceTheRightThatGoes(
      String before, String grant, String loss) {
    run("CREATE ROLE @_group ROLE @", before);
    assertThat(insertedDespiteRestarts()).isEmpty();
    run("BEGIN", grant, insert(1), "PREPARE TRANSACTION 'grant'");
    aside(loss);
    assertThat(insertedDespiteRestarts()).isEmpty();

    run("COMMIT PREPARED 'grant'", insert(2));

    assertThat(insertedDespiteRestarts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"REVOKE SELECT ON s.t FROM @_group", "REVOKE @_group FROM @"})
  void aPreparedGrantOnAReadableTableKeepsOutAnExcludedColumnThatWasRenamedBeforeTheLoss(
      String loss) {
    log.close();
    database.exclude("s.t", Set.of("secret"));
    openLog();
    database.route(session);
    run("CREATE ROLE @_group ROLE @", "GRANT SELECT ON s.t TO @_group");
    run("REVOKE SELECT ON s.t FROM @");
    assertThat(insertedDespiteRestarts()).isEmpty();
    run("BEGIN", "GRANT SELECT (n) ON s.t TO @", "PREPARE TRANSACTION 'grant'");
    overtake(
        "ALTER TABLE s.t DROP note; ALTER TABLE s.t RENAME secret TO note; ALTER TABLE s.t ADD secret text");
    restartBeyondTheLatestCommit();
    aside(loss);
    assertThat(insertedDespiteRestarts()).isEmpty();

    run("COMMIT PREPARED 'grant'", "INSERT INTO s.t VALUES (1, 'private', 'private')");

    assertThat(log.events(session))
        .filteredOn(LogRecorder.Changed.class::isInstance)
        .extracting(event -> ((LogRecorder.Changed) event).after())
        .containsExactly(Image.of(List.of("1")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE s.t SET SCHEMA closed                              | true
          ALTER TABLE s.t SET SCHEMA closed                              | false
          CREATE TABLE closed.t (n int); GRANT SELECT ON closed.t TO @ | true
          CREATE TABLE closed.t (n int); GRANT SELECT ON closed.t TO @ | false
          """)
  void aTableEntersASchemaOnlyAfterAPreparedGrantOnItAndTheReverse(
      String entry, boolean grantFirst) {
    String grant = "GRANT USAGE ON SCHEMA closed TO @";
    String second = grantFirst ? entry : grant;
    run("CREATE SCHEMA closed", "BEGIN", grantFirst ? grant : entry, "PREPARE TRANSACTION 'grant'");

    assertThatThrownBy(() -> run(second)).hasMessageContainingAll("yet to commit", "Try again");
    run("COMMIT PREPARED 'grant'", second, "INSERT INTO closed.t VALUES (1)");

    assertThat(inserted()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE s.t SET SCHEMA closed                              | true
          ALTER TABLE s.t SET SCHEMA closed                              | false
          CREATE TABLE closed.t (n int); GRANT SELECT ON closed.t TO @ | true
          CREATE TABLE closed.t (n int); GRANT SELECT ON closed.t TO @ | false
          """)
  void aTableThatEntersASchemaBesideAnOpenGrantOnItHasEventsOnceBothHaveCommitted(
      String entry, boolean grantFirst) {
    String grant = "GRANT USAGE ON SCHEMA closed TO @";
    run(
        "CREATE SCHEMA closed",
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        grantFirst ? grant : entry);
    aside(grantFirst ? entry : grant);

    run("COMMIT", "INSERT INTO closed.t VALUES (1)");

    assertThat(inserted()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1 | REVOKE SELECT ON s.t FROM @ | GRANT SELECT (n, note, secret) ON s.t TO @
          REVOKE USAGE ON SCHEMA s FROM @ | ALTER TABLE s.t RENAME note TO m | GRANT USAGE ON SCHEMA s TO @
          CREATE TYPE mood AS ENUM (); ALTER TABLE s.t ADD m mood; REVOKE SELECT ON s.t FROM @ | ALTER TYPE mood ADD VALUE 'glad' | GRANT SELECT ON s.t TO @
          """)
  void aGrantCommitsOnlyAfterAPreparedTransactionThatFoundTheRightMissing(
      String before, String prepared, String grant) {
    run(before, "BEGIN", prepared, "PREPARE TRANSACTION 'grant'");

    Throwable refusal = catchThrowable(() -> run(grant));
    run("COMMIT PREPARED 'grant'", refusal == null ? "SELECT 1" : grant, insert(1));

    assertThat(inserted()).containsExactly("1");
    assertThat(refusal).hasMessageContainingAll("yet to commit", "Try again");
  }

  @Test
  @KnownIssue("the relay forgets that a right came back once the table is readable")
  void aPreparedGrantCountsThoughItsTableBecameReadableAndUnreadableBeforeItsCommit() {
    run("REVOKE SELECT ON s.t FROM @", "REVOKE USAGE ON SCHEMA s FROM @");
    run("BEGIN", "GRANT SELECT ON s.t TO @", "PREPARE TRANSACTION 'grant'");
    aside("GRANT SELECT (n, note, secret) ON s.t TO @");
    aside("GRANT USAGE ON SCHEMA s TO @");
    aside("REVOKE SELECT (n) ON s.t FROM @");

    run("COMMIT PREPARED 'grant'", insert(1));

    assertThat(inserted()).containsExactly("1");
  }

  @Test
  void aRevokeIsNotPreparedBesideAPreparedGrantOnItsTable() {
    run("BEGIN", "GRANT SELECT (n, note, secret) ON s.t TO @", "PREPARE TRANSACTION 'grant'");
    run("BEGIN", "REVOKE SELECT ON s.t FROM @");

    assertThatThrownBy(() -> run("PREPARE TRANSACTION 'revoke'", "ROLLBACK PREPARED 'revoke'"))
        .hasMessageContainingAll("yet to commit", "Try again");
    run("COMMIT PREPARED 'grant'", insert(1));

    assertThat(inserted()).containsExactly("1");
  }

  @Test
  void aPreparedRevokeDoesNotHoldUpAGrantToAnotherRole() {
    run("REVOKE SELECT ON s.t FROM @", "CREATE TABLE s.u (n int)", "GRANT SELECT ON s.u TO @");
    run("BEGIN", "REVOKE SELECT ON s.u FROM @", "PREPARE TRANSACTION 'grant'");

    run("GRANT SELECT ON s.t TO pg_monitor", "COMMIT PREPARED 'grant'");
    run("GRANT SELECT ON s.t TO @", insert(1));

    assertThat(inserted()).containsExactly("1");
  }

  @Test
  void aPreparedGrantOnASchemaDoesNotOpenATableThatHasLeftIt() {
    run("CREATE SCHEMA closed", "REVOKE USAGE ON SCHEMA s FROM @");
    run("BEGIN", "GRANT USAGE ON SCHEMA s TO @", "PREPARE TRANSACTION 'grant'");
    aside("ALTER TABLE s.t SET SCHEMA closed");

    run("COMMIT PREPARED 'grant'", "INSERT INTO closed.t VALUES (1)");

    assertThat(inserted()).isEmpty();
  }

  @Test
  void aPreparedGrantDoesNotBringBackATableThatIsDroppedBeforeItsCommit() {
    run("REVOKE USAGE ON SCHEMA s FROM @");
    run("BEGIN", "GRANT USAGE ON SCHEMA s TO @", "PREPARE TRANSACTION 'grant'");
    aside("DROP TABLE s.t");
    restartBeyondTheLatestCommit();

    run("COMMIT PREPARED 'grant'");
    log.events(session);

    assertThat(log.arrivals()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          REVOKE USAGE ON SCHEMA s FROM @ | GRANT USAGE ON SCHEMA s TO @ | SELECT 1
          REVOKE SELECT ON s.t FROM @; GRANT SELECT (n, note) ON s.t TO @ | GRANT UPDATE (n) ON s.t TO @; REVOKE UPDATE (n) ON s.t FROM @ | SELECT 1
          REVOKE SELECT ON s.t FROM @; GRANT SELECT (n, note) ON s.t TO @ | GRANT SELECT (n) ON s.t TO PUBLIC | REVOKE USAGE ON SCHEMA s FROM @
          """)
  void preparedRightsDoNotHideAnExcludedColumnsRenameThatCommitsBeforeThem(
      String before, String prepared, String afterRename) {
    log.close();
    database.exclude("s.t", Set.of("secret"));
    openLog();
    database.route(session);
    run(before, "BEGIN", prepared, "PREPARE TRANSACTION 'grant'");
    overtake(
        "ALTER TABLE s.t DROP note; ALTER TABLE s.t RENAME secret TO note; ALTER TABLE s.t ADD secret text");
    aside(afterRename);

    run("COMMIT PREPARED 'grant'", "INSERT INTO s.t VALUES (1, 'private')");

    assertThat(log.events(session))
        .noneMatch(event ->
            event instanceof LogRecorder.Changed row && row.after().text().contains("private"));
  }

  @Test
  void aGrantCountsFromItsCommitThoughDdlAndARestartCameWhileItWasOpen() {
    run("REVOKE USAGE ON SCHEMA s FROM @", "BEGIN", "GRANT USAGE ON SCHEMA s TO @");
    aside("ALTER TABLE s.t ADD m int");
    restartBeyondTheLatestCommit();

    run("COMMIT", insert(1));

    assertThat(inserted()).containsExactly("1");
  }

  @Test
  void twoGrantsThatAreBothNeededMayOverlap() {
    run("REVOKE USAGE ON SCHEMA s FROM @", "REVOKE SELECT ON s.t FROM @");
    run("BEGIN", insert(0), "GRANT USAGE ON SCHEMA s TO @");
    aside("GRANT SELECT ON s.t TO @");

    run(insert(1), "COMMIT", insert(2));

    assertThat(inserted()).containsExactly("1", "2");
  }

  @Test
  void aGrantGivesBackWhatWentWithAMembership() {
    run("CREATE ROLE @_group ROLE @", "GRANT SELECT ON s.t TO @_group");
    run("REVOKE SELECT ON s.t FROM @", "REVOKE @_group FROM @", insert(1));
    assertThat(insertedDespiteRestarts()).isEmpty();

    run(insert(2), "GRANT SELECT ON s.t TO @", insert(3));

    assertThat(inserted()).containsExactly("3");
  }

  @Test
  void aPreparedGrantGivesBackWhatWentWithAMembershipThoughDdlAndARestartComeFirst() {
    run("CREATE ROLE @_group ROLE @", "GRANT SELECT ON s.t TO @_group");
    run("REVOKE SELECT ON s.t FROM @", "REVOKE @_group FROM @");
    assertThat(insertedDespiteRestarts()).isEmpty();
    run("BEGIN", "GRANT SELECT ON s.t TO @", "PREPARE TRANSACTION 'grant'");
    overtake("ALTER TABLE s.t RENAME note TO m");
    restartBeyondTheLatestCommit();

    run(insert(1), "COMMIT PREPARED 'grant'", insert(2));

    assertThat(inserted()).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON s.t TO @_group; REVOKE SELECT ON s.t FROM @",
        "DROP TABLE s.t; CREATE TABLE s.t (n int); GRANT SELECT ON s.t TO @_group"
      })
  void aMembershipThatComesAndGoesBetweenTwoLooksLetsNothingOut(String relyOnIt) {
    run("CREATE ROLE @_group ROLE @", relyOnIt);
    database.route(session);

    run("REVOKE @_group FROM @", insert(1));

    assertThat(insertedDespiteRestarts()).isEmpty();
  }

  @Test
  void aTableThatIsDroppedAfterSuchAShortMembershipLetsNothingOut() {
    run("CREATE ROLE @_group ROLE @", "GRANT SELECT ON s.t TO @_group");
    run("REVOKE SELECT ON s.t FROM @", "REVOKE @_group FROM @", insert(1), "DROP TABLE s.t");

    assertThat(insertedDespiteRestarts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "SERIALIZABLE"})
  void aShortMembershipLetsNothingOutThoughTheRelayLooksWhileItsTransactionIsOpen(String level) {
    run("BEGIN ISOLATION LEVEL " + level, "CREATE ROLE @_group ROLE @");
    run("GRANT SELECT ON s.t TO @_group", "REVOKE SELECT ON s.t FROM @");
    aside(insert(1));
    assertThat(insertedDespiteRestarts()).containsExactly("1");

    run("COMMIT", "REVOKE @_group FROM @", insert(2));

    assertThat(insertedDespiteRestarts()).doesNotContain("2");
  }

  @Test
  void aRevokeThatReliesOnAMembershipLetsNothingOutIfThatEndsBeforeItCommits() {
    run("CREATE ROLE @_group ROLE @", "GRANT SELECT ON s.t TO @_group");
    assertThat(insertedDespiteRestarts()).isEmpty();
    run("BEGIN", "REVOKE SELECT ON s.t FROM @");
    aside("REVOKE @_group FROM @");
    assertThat(insertedDespiteRestarts()).isEmpty();

    run("COMMIT", insert(1));

    assertThat(insertedDespiteRestarts()).isEmpty();
  }

  @Test
  void aMembershipThatIsGainedBeforeTheRelayHasReadAMigrationCostsNoChange() {
    run("ALTER TABLE s.t ADD m int", insert(1), "DROP TABLE s.t", "CREATE ROLE @_group ROLE @");

    assertThat(insertedDespiteRestarts()).containsExactly("1");
  }

  /** The relay restarts if it finds other memberships than at its last look. */
  private List<String> insertedDespiteRestarts() {
    try {
      return inserted();
    } catch (SourceException e) {
      assertThat(e).hasMessageContaining("rights");
      log.close();
      openLog();
      return inserted();
    }
  }

  private void openLog() {
    log = database.closeLater(new LogRecorder(source.tail("relay")));
  }

  private void restartBeyondTheLatestCommit() {
    byte[] mark = {1};
    session.mark(List.of(mark));
    long pos = log.through(mark).getLast().pos();
    log.tail().confirm(pos);
    database.await(
        "bool_and(confirmed_flush_lsn - '0/0' >= %d) FROM pg_replication_slots".formatted(pos - 1));
    log.close();
    openLog();
  }

  /** The first values of the rows that the log has delivered since the last look. */
  private List<String> inserted() {
    return log.events(session).stream()
        .filter(LogRecorder.Changed.class::isInstance)
        .map(event -> Image.values(((LogRecorder.Changed) event).after(), 1).getFirst())
        .toList();
  }

  private static String insert(int n) {
    return "INSERT INTO s.t VALUES (%d)".formatted(n);
  }

  /** From version 18 on, a {@code GRANT} or {@code REVOKE} on a table keeps its DDL out. */
  private void overtake(String statement) {
    String locked =
        """
        SELECT count(*) FROM pg_locks WHERE pid IS NULL AND relation = 's.t'::regclass
          AND current_setting('server_version_num')::int >= 180000
        """;
    assumeThat(statement.contains("ALTER") && !database.query(locked).equals("0")).isFalse();
    aside(statement);
  }

  private void aside(String statement) {
    other.execute(statement.replace("@", role));
  }

  private void run(String... statements) {
    for (String statement : statements) {
      application.execute(statement.replace("@", role));
    }
  }
}
