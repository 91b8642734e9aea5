package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.Session;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * DDL is followed whatever other transactions have done since its own began, or are still doing.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OverlappingDdlIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private Shape shape;

  @BeforeEach
  void createTables() {
    database.execute(
        "CREATE TYPE mood AS ENUM ('sad')",
        "CREATE TYPE state AS ENUM ('new')",
        "CREATE TYPE pair AS (a int, s state)",
        "CREATE TABLE template (x int)",
        "CREATE TABLE t (n int, m mood)",
        "INSERT INTO t VALUES (1, 'sad')");
    shape = database.capture("t");
    // With room on their pages, the catalog's rows get new versions that no index points to.
    database.execute(
        "ALTER TABLE t ALTER n SET STATISTICS 1",
        "GRANT SELECT ON t TO PUBLIC",
        "VACUUM pg_attribute, pg_class");
  }

  @ParameterizedTest(name = "{1} / {2}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | ALTER TABLE t ALTER n SET STATISTICS 9 | ALTER TABLE t ALTER n TYPE int USING n + 1
          true  | ALTER TYPE mood ADD VALUE 'glad'       | ALTER TYPE mood RENAME VALUE 'glad' TO 'fine'
          true  | ALTER TABLE t ADD s state              | ALTER TYPE state RENAME VALUE 'new' TO 'old'
          true  | ALTER TABLE t ADD p pair[]             | ALTER TYPE pair ADD ATTRIBUTE b int
          true  | ALTER TABLE t ADD c int                | ALTER TABLE t ADD d int DEFAULT 1
          true  | ALTER TABLE t ADD s state              | DROP TYPE state CASCADE
          true  | ALTER TABLE t ALTER n SET STATISTICS 9 | SET session_replication_role = replica; ALTER TABLE t ALTER n TYPE int USING 2
          false | TRUNCATE t                             | ALTER TABLE t ADD c int
          false | ALTER TABLE t ADD c int                | ALTER TABLE t ADD d int
          false | ALTER TABLE t ADD c int DEFAULT 1      | ALTER TABLE t ADD d int
          false | ALTER TABLE t ADD c int                | ALTER TYPE mood ADD VALUE 'glad'
          false | ALTER TYPE mood ADD VALUE 'glad'       | ALTER TYPE mood ADD VALUE 'meh'
          """)
  void anOlderSnapshotHidesNothingAndCostsNothing(boolean changes, String first, String second) {
    Client old = database.client().execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    database.execute(first);
    database.events();

    old.execute(second, "COMMIT");

    List<Altered> alterations = database.alterations(shape);
    assertThat(alterations.stream().anyMatch(Altered::imagesChanged)).isEqualTo(changes);
    assertThat(alterations.getLast().now().usableShape().orElseThrow().bare())
        .isEqualTo(database.describe("t").usableShape().orElseThrow());
  }

  @Test
  void aCommandThatWaitedForATruncateLeavesOtherTablesAlone() {
    Shape other = database.capture("template");
    Client loader = database.client().execute("BEGIN", "TRUNCATE t");
    Client migration =
        database.client().execute("SET default_transaction_isolation = serializable");
    var waiting = CompletableFuture.runAsync(() -> migration.execute("ALTER TABLE t ADD c int"));
    database.await("count(*) = 1 FROM pg_locks WHERE NOT granted");

    loader.execute("COMMIT");
    waiting.join();

    assertThat(database.alterations(other)).isEmpty();
  }

  @Test
  void aTableThatLosesItsIdentityUnderAnOlderSnapshotCanStillBeUpdated() {
    Client old = database.client().execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    database.execute("REVOKE SELECT ON t FROM PUBLIC");

    old.execute("ALTER TABLE t REPLICA IDENTITY DEFAULT", "COMMIT");

    assertThat(database.query("UPDATE t SET n = 2 RETURNING n")).isEqualTo("2");
  }

  @Test
  void aTableThatLosesItsIndexAfterItsPublicationWasBusyCanStillBeUpdated() {
    assumeTrue(SERVER.majorVersion() >= 15, "version 14 does not lock a publication");
    database.execute("ALTER TABLE t ALTER n SET NOT NULL", "CREATE UNIQUE INDEX i ON t (n)");
    String add = Names.of(database.name).sql("ALTER PUBLICATION @name@ ADD TABLE one");
    Client backfill = database.client().execute("BEGIN", "CREATE TABLE one ()", add);
    String alter = "ALTER TABLE t REPLICA IDENTITY USING INDEX i";
    assertThatThrownBy(() -> database.execute(alter)).hasMessageContaining("Try again");
    backfill.execute("COMMIT");
    database.execute(alter);

    database.execute("DROP INDEX i");

    assertThatCode(() -> database.execute("UPDATE t SET n = 2")).doesNotThrowAnyException();
  }

  @Test
  void aPublicationMadeUnderAnOlderSnapshotBreaksNoUpdate() {
    assumeTrue(SERVER.majorVersion() >= 15);
    Client old = database.client().execute("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    database.execute("CREATE TABLE keyed (id int PRIMARY KEY, v int)");
    database.capture("keyed");

    assertThatThrownBy(() -> old.execute("CREATE PUBLICATION theirs FOR TABLE keyed (id)"))
        .hasMessageContaining("no longer captures");
    old.execute("COMMIT");

    assertThat(database.query("UPDATE keyed SET v = 2")).isNull();
  }

  @Test
  void serializableMigrationsDoNotConflictOverTidemarksTables() {
    database.capture("template");
    Client one = database.client().execute("BEGIN ISOLATION LEVEL SERIALIZABLE");
    Client two = database.client().execute("BEGIN ISOLATION LEVEL SERIALIZABLE");

    one.execute("ALTER TABLE t ADD c int", "ALTER TYPE mood ADD VALUE 'glad'");
    two.execute("ALTER TABLE template ADD c int", "ALTER TYPE state ADD VALUE 'old'");
    one.execute("ALTER TABLE t ADD d int", "COMMIT");
    two.execute("ALTER TABLE template ADD d int", "COMMIT");

    assertThat(database.alterations(shape)).isNotEmpty().noneMatch(Altered::imagesChanged);
  }

  @ParameterizedTest(name = "{0} / {1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TYPE state RENAME VALUE 'new' TO 'old' | ALTER TABLE t ADD s state
          ALTER TYPE state RENAME VALUE 'new' TO 'old' | ALTER TABLE t ADD p pair[]
          ALTER TYPE state RENAME VALUE 'new' TO 'old' | CREATE DOMAIN d AS state[]; ALTER TABLE t ADD d d
          """)
  void aTypeThatIsChangedWhileItJoinsATableIsNotMissed(String change, String join) {
    Client changing = database.client().execute("BEGIN", change);
    database.execute(join);

    assertThat(database.alterations(shape).getLast().now()).isInstanceOf(Description.Refused.class);
    assertThat(database.describe("t").toString()).contains("an open transaction");
    changing.execute("COMMIT");
    assertThat(database.describe("t")).isInstanceOf(Description.Usable.class);
  }

  @ParameterizedTest(name = "{0} / {1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | ALTER TABLE t ADD s state                         | ALTER TYPE state RENAME VALUE 'new' TO 'old'
          true  | ALTER TABLE t ADD p pair                          | ALTER TYPE state RENAME VALUE 'new' TO 'old'
          true  | CREATE DOMAIN d AS state[]; ALTER TABLE t ADD d d | ALTER TYPE state RENAME VALUE 'new' TO 'old'
          true  | ALTER TABLE t ADD p pair[]                        | ALTER TYPE pair ADD ATTRIBUTE b int
          true  | ALTER TABLE t ADD r template[]                    | ALTER TABLE template ADD y int
          false | ALTER TABLE t ADD c int                           | ALTER TYPE state RENAME VALUE 'new' TO 'old'
          false | ALTER TABLE t ADD s state                         | ALTER TYPE state ADD VALUE 'old'
          false | SELECT pg_advisory_xact_lock('state'::regtype::int, 't'::regclass::int) | ALTER TYPE state RENAME VALUE 'new' TO 'old'
          """)
  void aTypeThatIsChangedBeforeItsJoiningCommitsIsNotMissed(
      boolean changes, String join, String change) {
    if (!change.contains("VALUE")) {
      TestDatabase.assumeDdlMayOverlapWithNewDependants(SERVER);
    }
    Client joining = database.client().execute("BEGIN", join);
    Client changing = database.client().execute("BEGIN", change);

    joining.execute("COMMIT");
    changing.execute("COMMIT");

    assertThat(database.alterations(shape).stream().anyMatch(Altered::imagesChanged))
        .isEqualTo(changes);
  }

  @ParameterizedTest(name = "{0} / {1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TABLE p (LIKE t) PARTITION BY LIST (n) | ALTER TABLE p ATTACH PARTITION t DEFAULT
          CREATE TABLE p ()                             | ALTER TABLE t INHERIT p
          CREATE TABLE p (); CREATE TABLE q ()          | ALTER TABLE t INHERIT q; ALTER TABLE q INHERIT p
          CREATE TABLE p (); CREATE TABLE q (); ALTER TABLE t INHERIT q | ALTER TABLE q INHERIT p
          SELECT 1 | CREATE TABLE p (LIKE t) PARTITION BY LIST (n); ALTER TABLE p ATTACH PARTITION t DEFAULT
          SELECT 1 | CREATE TABLE p (); CREATE TABLE q () INHERITS (p); ALTER TABLE t INHERIT q
          SELECT 1 | CREATE TABLE p (); DO 'BEGIN FOR i IN 1..40 LOOP EXECUTE format(''CREATE TABLE c%s () INHERITS (p)'', i); END LOOP; END'; ALTER TABLE t INHERIT p
          DO 'BEGIN FOR i IN 1..40 LOOP EXECUTE format(''CREATE TABLE c%s ()'', i); END LOOP; END' | CREATE TABLE p (); DO 'BEGIN FOR i IN 1..40 LOOP EXECUTE format(''ALTER TABLE c%s INHERIT p'', i); END LOOP; END'; ALTER TABLE t INHERIT p
          """)
  void aTypeThatJoinsThroughANewParentIsNotMissed(String before, String attach) {
    database.execute(before);
    Client joining = database.client().execute("BEGIN", attach, "ALTER TABLE p ADD s state");
    database.execute("ALTER TYPE state RENAME VALUE 'new' TO 'old'");

    joining.execute("COMMIT");

    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void aRowTypeThatIsChangedThroughANewParentIsNotMissed() {
    TestDatabase.assumeDdlMayOverlapWithNewDependants(SERVER);
    Client joining = database.client().execute("BEGIN", "ALTER TABLE t ADD r template[]");
    database.execute(
        "BEGIN; CREATE TABLE p (); ALTER TABLE template INHERIT p; ALTER TABLE p ADD y int; COMMIT");

    joining.execute("COMMIT");

    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void aNewTableIsNotStartedWhileALabelOfItsIsBeingRenamed() {
    Client renaming =
        database.client().execute("BEGIN", "ALTER TYPE state RENAME VALUE 'new' TO 'old'");
    database.execute("CREATE TABLE u (s state)", "ALTER TABLE u REPLICA IDENTITY FULL");

    assertThat(database.describe("u")).isInstanceOf(Description.Refused.class);
    renaming.execute("ROLLBACK");
    assertThat(database.describe("u")).isInstanceOf(Description.Usable.class);
  }

  @Test
  void aTableIsNotStartedWhileACompositeOfItsIsBeingChanged() {
    TestDatabase.assumeDdlMayOverlapWithNewDependants(SERVER);
    Client creating =
        database
            .client()
            .execute("BEGIN", "CREATE TABLE u (p pair)", "ALTER TABLE u REPLICA IDENTITY FULL");
    Client changing = database.client().execute("BEGIN", "ALTER TYPE pair ADD ATTRIBUTE b int");
    creating.execute("COMMIT");

    assertThat(database.describe("u")).isInstanceOf(Description.Refused.class);
    changing.execute("COMMIT");
    assertThat(database.describe("u")).isInstanceOf(Description.Usable.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "SET CONSTRAINTS ALL IMMEDIATE",
        "SET session_replication_role = replica"
      })
  void aNewLabelIsAnnouncedWithTheColumnsThatTheTableHasAtTheCommit(String before) {
    Client adding = database.client().execute("BEGIN", before, "ALTER TYPE mood ADD VALUE 'glad'");
    database.execute("ALTER TABLE t ADD c int");

    adding.execute("COMMIT");

    List<Altered> alterations = database.alterations(shape);
    assertThat(alterations).noneMatch(Altered::imagesChanged);
    List<Column> columns = alterations.getLast().now().usableShape().orElseThrow().columns();
    assertThat(columns).extracting(Column::name).containsExactly("n", "m", "c");
    assertThat(columns.get(1).labels()).containsExactly("sad", "glad");
  }

  @Test
  void aNewLabelIsAnnouncedWithTheFinalColumnsThoughItsTransactionMakesItsConstraintsImmediate() {
    addALabelBesideAColumn("SET CONSTRAINTS ALL IMMEDIATE", "COMMIT");
  }

  @Test
  @KnownIssue("a new label's tables are described too early if its transaction is prepared")
  void aNewLabelIsAnnouncedWithTheFinalColumnsThoughDeferredTriggersFireBeforeTheCommit() {
    addALabelBesideAColumn("PREPARE TRANSACTION 'label'", "COMMIT PREPARED 'label'");
  }

  private void addALabelBesideAColumn(String after, String commit) {
    Client adding = database.client().execute("BEGIN", "ALTER TYPE mood ADD VALUE 'glad'", after);
    database.execute("ALTER TABLE t ADD c int");

    adding.execute(commit);

    assertThat(database.alterations(shape).getLast().now().usableShape().orElseThrow().columns())
        .extracting(Column::name)
        .containsExactly("n", "m", "c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"state", "outermost"})
  void aFingerprintGivesANewColumnTheLabelsThatItsEnumHasAtTheCommit(String type) {
    database.execute("CREATE DOMAIN middle AS state", "CREATE DOMAIN outermost AS middle");
    Client migration =
        database
            .client()
            .execute("BEGIN", "ALTER TABLE t ADD p pair, ADD a state[], ADD s " + type);
    database.execute("ALTER TYPE state ADD VALUE 'old' BEFORE 'new'");

    migration.execute("COMMIT");

    Shape announced = database.alterations(shape).getLast().now().usableShape().orElseThrow();
    Fingerprint found = database.session().fingerprints(List.of(shape.relation())).getFirst();
    assertThat(found.addLabelsTo(announced).columns())
        .isEqualTo(database.describe("t").usableShape().orElseThrow().columns())
        .last()
        .returns(List.of("old", "new"), Column::labels);
  }

  @Test
  void aReaderJoinsAScanThatIsOlderThanANewLabel() {
    try (Session joiner = database.source().connect("joiner");
        Session leader = database.source().connect("leader");
        Snapshot scan = leader.snapshot(shape)) {
      String shared = scan.share();
      database.execute("ALTER TYPE mood ADD VALUE 'glad' BEFORE 'sad'");
      Shape announced = database.describe("t").usableShape().orElseThrow();

      try (Snapshot joined = joiner.join(announced, shared).orElseThrow()) {
        assertThat(joined.token()).isEqualTo(scan.token());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"ADD VALUE 'glad', true", "RENAME VALUE 'sad' TO 'low', false"})
  void aReaderTellsANewLabelFromOtherChanges(String change, boolean harmless) {
    database.execute("ALTER TYPE mood " + change);

    assertThatExceptionOfType(ShapeChangedException.class)
        .isThrownBy(() -> database.session().snapshot(shape))
        .returns(harmless, ShapeChangedException::hasOnlyNewLabels);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER SCHEMA public OWNER TO CURRENT_USER",
        "ALTER SCHEMA public OWNER TO pg_monitor",
        "ALTER SCHEMA kinds RENAME TO sorts",
        "ALTER EXTENSION plpgsql ADD TYPE mood"
      })
  void aCommandOnASchemaAnnouncesNoColumnsThatAreOutOfDate(String command) {
    database.execute(
        "CREATE SCHEMA kinds; CREATE DOMAIN kinds.amount AS int",
        "ALTER TABLE t ALTER n TYPE kinds.amount");
    database.events();
    Client altering = database.client().execute("BEGIN", command);
    database.execute("ALTER TABLE t ADD c int");

    altering.execute("COMMIT");

    assertThat(database.alterations(shape))
        .isNotEmpty()
        .allMatch(altered -> altered.now().usableShape().orElseThrow().columns().size() == 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET lock_timeout = '100ms'; ALTER TABLE t ALTER n TYPE int USING 2",
        "DROP TABLE t",
        "ALTER TYPE mood ADD VALUE 'glad'"
      })
  void aCommandThatCannotBeLoggedIsRefusedAndWaitsForNoRefresh(String ddl) {
    // With its large object, Tidemark does without the secret.
    database.execute(Names.of(database.name).sql("SELECT lo_unlink(@name@.ledger())"));
    Client job = refreshJob();
    Client migration = database.client().execute("SET statement_timeout = '20s'");

    assertThatThrownBy(() -> migration.execute(ddl)).hasMessageContaining("Tidemark must log");

    job.execute("COMMIT");
    assertThat(database.query("SELECT n FROM t")).isEqualTo("1");
    migration.execute(ddl);
    assertThat(database.alterations(shape)).isNotEmpty();
  }

  @Test
  void aRefreshHoldsUpNoCommandOnATableThatIsNotCaptured() {
    Client job = refreshJob();

    database.execute(
        "SET statement_timeout = '20s'",
        "ALTER TABLE template ALTER x TYPE bigint",
        "DROP TABLE template");

    job.execute("COMMIT");
    assertThat(database.events()).isEmpty();
  }

  private Client refreshJob() {
    database.events();
    return database
        .client()
        .execute(
            "BEGIN",
            Names.of(database.name).sql("REFRESH MATERIALIZED VIEW @name@.tidemark_state"));
  }
}
