package dev.tidemark.mirror;

import static dev.tidemark.client.Change.Origin.DROPPED;
import static dev.tidemark.client.Change.Origin.RECOPY;
import static dev.tidemark.client.TablePosition.State.LIVE;
import static dev.tidemark.client.TablePosition.State.RETIRED;
import static dev.tidemark.mirror.FedMirror.schema;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Alteration;
import dev.tidemark.client.Schema;
import dev.tidemark.testing.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Which kept tables stand under their root, and with which values. The root {@code t} begins with
 * the partitions {@code old}, whose row is (1,2), and {@code young}, whose row is (3,4).
 */
class MirrorKeptTablesIT {
  private static final List<String> NO_KEY = List.of();
  private static final Schema OLD = schema("old#1", 1, NO_KEY, "1 a integer", "2 b integer");
  private static final Schema YOUNG = schema("young#2", 1, NO_KEY, "5 a integer", "6 b integer");
  private static final Alteration SWAP =
      new Alteration(List.of(), Map.of("a", "b", "b", "a"), Map.of());
  private static final Alteration B_REPLACES_A =
      new Alteration(List.of("a"), Map.of("b", "a"), Map.of());

  private static PostgresServer server;
  private FedMirror mirror;

  @BeforeAll
  static void start() {
    server = PostgresServer.start("lock_timeout = '500ms'");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @BeforeEach
  void load() {
    mirror = new FedMirror(server, true);
    copy(OLD, 1L, 2L);
    copy(YOUNG, 3L, 4L);
    mirror.cut();
  }

  @AfterEach
  void disconnect() {
    mirror.close();
  }

  @Test
  void aMigrationAndThenADropInOneCommitAlterTheKeptPartitionOnce() {
    Schema old = migrate(B_REPLACES_A, "old#1", "2 a integer");
    migrate(B_REPLACES_A, "young#2", "6 a integer");
    drop(old);
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(2)", "(4)");
  }

  @Test
  void aDropBetweenTwoMigrationsInOneCommitLeavesTheKeptPartitionOnlyTheSecond() {
    Schema old = migrate(SWAP, "old#1", "1 b integer", "2 a integer");
    migrate(SWAP, "young#2", "5 b integer", "6 a integer");
    drop(old);
    migrate(
        new Alteration(List.of(), Map.of("a", "c"), Map.of()),
        "young#2",
        "5 b integer",
        "6 c integer");
    mirror.cut();
    assertThat(mirror.rows("SELECT b, c FROM t")).containsExactly("(1,2)", "(3,4)");
  }

  @Test
  void aKeptTableOutsideItsRootKeepsItsValuesThroughLaterMigrations() {
    mirror.detach(OLD, "t");
    mirror.cut();
    migrate(
        new Alteration(List.of(), Map.of("a", "c"), Map.of()),
        "young#2",
        "5 c integer",
        "6 b integer");
    mirror.cut();
    drop(OLD);
    mirror.cut();
    migrate(
        new Alteration(List.of(), Map.of(), Map.of("a", 0L)),
        "young#2",
        "5 c integer",
        "6 b integer",
        "7 a integer");
    mirror.cut();

    assertThat(mirror.rows("SELECT c FROM t")).containsExactly("(3)");
    assertThat(keptRows()).containsExactly("(1,2)");
    assertThat(mirror.log)
        .singleElement()
        .asString()
        .contains("public.old", "outside public.t", "columns");
  }

  @Test
  void aDetachedPartitionStaysOutsideARootThatHasGivenItsColumnsNamesToOthers() {
    mirror.detach(OLD, "t");
    mirror.cut();
    migrate(SWAP, "young#2", "5 b integer", "6 a integer");
    mirror.cut();
    mirror.restart();
    drop(OLD);
    mirror.cut();
    assertThat(mirror.rows("SELECT a, b FROM t")).containsExactly("(4,3)");
    assertThat(keptRows()).containsExactly("(1,2)");
  }

  @Test
  void aPartitionThatIsDetachedAfterAMigrationReturnsAtItsDrop() {
    Schema old = migrate(SWAP, "old#1", "1 b integer", "2 a integer");
    migrate(SWAP, "young#2", "5 b integer", "6 a integer");
    mirror.detach(old, "t");
    mirror.cut();
    drop(old);
    mirror.cut();
    assertThat(mirror.rows("SELECT a, b FROM t")).containsExactly("(2,1)", "(4,3)");
  }

  @Test
  void aKeptPartitionIsNotReshapedAfterANamesakeOfItsSibling() {
    drop(OLD);
    mirror.cut();
    drop(YOUNG);
    copy(schema("young#3", 1, NO_KEY, "1 c integer", "2 b integer"), 5L, 6L);
    mirror.cut();
    assertThat(keptRows()).containsExactly("(1,2)", "(3,4)");
  }

  @Test
  void aKeptPartitionWhoseValueANewTypeWouldCutStaysOutside() {
    mirror.row(OLD, 0, 1, 12345L, 0L);
    drop(OLD);
    mirror.cut();
    Schema young =
        migrate(
            new Alteration(List.of("a"), Map.of(), Map.of()),
            "young#2",
            "5 a character varying(2)",
            "6 b integer");
    mirror.row(young, 0, -1, null, 4L);
    mirror.cut();
    assertThat(keptRows()).containsExactly("(1,2)", "(12345,0)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"old#1", "renamed#1", "old#9@2", "renamed#1@2"})
  void aKeptPartitionLeavesItsRootOnceTheSourceHasItAgain(String returned) {
    drop(OLD);
    mirror.cut();
    mirror.epoch = returned.contains("@") ? 2 : 1;
    Schema again = schema(returned, 1, NO_KEY, "1 a integer", "2 b integer");
    copy(again, 1L, 7L);
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(1,7)", "(3,4)");
    assertThat(keptRows()).containsExactly("(1,2)");

    drop(again);
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(1,7)", "(3,4)");
  }

  @Test
  void aPartitionThatIsKeptAtItsDetachStaysUnderItsRootUntilItIsAttachedToAny() {
    drop(OLD);
    mirror.row(OLD, 0, 1, 1L, 2L);
    mirror.detach(OLD, "t");
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(1,2)", "(3,4)");

    mirror.stands(OLD, LIVE, "archive");
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(3,4)");
  }

  @Test
  void aPartitionThatIsDroppedTwiceInOneCommitCountsWithItsLaterRows() {
    drop(OLD);
    copy(OLD, 1L, 7L);
    drop(OLD);
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(1,7)", "(3,4)");
  }

  @Test
  void aNewEpochLeavesEarlierDropsUnderTheRootAndFormerCopiesOutside() {
    drop(OLD);
    mirror.cut();
    mirror.epoch = 2;
    mirror.truncate(YOUNG, 0, RECOPY);
    mirror.stands(YOUNG, RETIRED, "t");
    copy(schema("other#8@2", 1, NO_KEY, "1 a integer", "2 b integer"), 3L, 5L);
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(1,2)", "(3,5)");
    assertThat(keptRows()).containsExactly("(1,2)", "(3,4)");
  }

  @Test
  void aDroppedPartitionWaitsForAQueryOfItsRootAndThenReturns() throws SQLException {
    mirror.detach(OLD, "t");
    mirror.cut();
    try (Connection query = server.connect();
        Statement statement = query.createStatement()) {
      statement.execute("BEGIN; LOCK t IN ACCESS SHARE MODE");
      drop(OLD);
      mirror.cut();
    }
    assertThat(mirror.status("t").state()).isEqualTo(TableStatus.BLOCKED);
    mirror.restart();
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(1,2)", "(3,4)");
  }

  @Test
  void indexesAndGrantsStayWithANameThatAnotherTableTakes() {
    mirror.execute("CREATE INDEX mine ON old (a); GRANT SELECT ON old TO pg_monitor");
    drop(OLD);
    copy(schema("old#3", 1, NO_KEY, "1 a integer", "2 b integer"), 5L, 6L);
    mirror.cut();
    assertThat(
            mirror.rows(
                "SELECT tablename, has_table_privilege('pg_monitor', 'old', 'SELECT') FROM pg_indexes WHERE indexname = 'mine'"))
        .containsExactly("(old,t)");
    assertThat(mirror.rows("TABLE t")).containsExactly("(1,2)", "(3,4)", "(5,6)");
  }

  @Test
  void aViewStaysWithItsNameUntilAnotherTableTakesThat() {
    mirror.execute("CREATE VIEW v AS TABLE old");
    drop(OLD);
    mirror.cut();
    assertThat(mirror.rows("TABLE v")).isEmpty();
    copy(schema("old#3", 1, NO_KEY, "1 a integer", "2 b integer"), 5L, 6L);
    mirror.cut();
    assertThat(mirror.rows("TABLE v")).containsExactly("(5,6)");
    assertThat(mirror.rows("TABLE t")).containsExactly("(1,2)", "(3,4)", "(5,6)");
  }

  @Test
  void aRootWithOnlyKeptPartitionsIsNeitherExactNorBehind() {
    drop(OLD);
    drop(YOUNG);
    mirror.cut();
    assertThat(mirror.rows("SELECT name, state, exact, last_exact_pos FROM tidemark_mirror.tables"))
        .containsExactly("(public.t,kept,,)");
  }

  @Test
  void verifyingNamesAKeptPartitionThatTheRootLacksAndATableThatItShouldNotHave() {
    drop(OLD);
    mirror.cut();
    assertThat(mirror.flawsOfRoot("t")).isEmpty();
    String kept = mirror.texts("SELECT relation::text FROM tidemark_mirror.dropped").getFirst();
    mirror.execute("ALTER TABLE " + kept + " NO INHERIT t; CREATE TABLE stranger () INHERITS (t)");
    assertThat(mirror.flawsOfRoot("t"))
        .containsExactly(
            "the mirror's public.t has the rows of public.stranger, which is not one of its partitions",
            "the mirror's public.t lacks its kept partition " + kept);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColumnThatOnlyOnePartitionHasRebuiltIsNotTakenFromAKeptOne(boolean hasASibling) {
    if (hasASibling) {
      copy(schema("youngest#3", 1, NO_KEY, "1 a integer", "2 b integer"), 5L, 6L);
    }
    drop(OLD);
    mirror.cut();
    migrate(
        new Alteration(List.of("a"), Map.of(), Map.of("a", 9L)),
        "young#2",
        "6 b integer",
        "7 a integer");
    mirror.cut();
    assertThat(keptRows()).containsExactly("(1,2)");
  }

  @Test
  void aKeptColumnDoesNotPassForOneThatHasItsNameAfterANewCopy() {
    drop(OLD);
    mirror.cut();
    mirror.truncate(YOUNG, 0, RECOPY);
    Schema young = schema("young#2", 1, NO_KEY, "7 a integer", "6 b integer");
    copy(young, 9L, 4L);
    mirror.live(young);
    mirror.cut();
    assertThat(mirror.rows("SELECT a, b FROM t")).containsExactly("(9,4)");
    assertThat(keptRows()).containsExactly("(1,2)");
  }

  @Test
  void aColumnThatAllPartitionsHaveReplacedIsReplacedInAKeptOne() {
    copy(schema("youngest#3", 1, NO_KEY, "1 a integer", "2 b integer"), 5L, 6L);
    drop(OLD);
    mirror.cut();
    migrate(B_REPLACES_A, "young#2", "6 a integer");
    migrate(B_REPLACES_A, "youngest#3", "2 a integer");
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(2)", "(4)", "(6)");
  }

  @Test
  void aTableWithAPolicyAndACheckIsKeptWithThemAndItsIndex() {
    mirror.execute(
        "CREATE INDEX mine ON old (a); CREATE POLICY few ON old USING (a > 1); ALTER TABLE old ADD CHECK (b > 0)");
    drop(OLD);
    mirror.cut();
    assertThat(
            mirror.rows(
                "SELECT polname FROM tidemark_mirror.dropped, pg_policy, pg_index WHERE relation = polrelid AND relation = indrelid AND indexrelid = to_regclass('tidemark_dropped.mine')"))
        .containsExactly("(few)");
  }

  @Test
  void rowsThatAreCopiedOutOfATableAreOpenToNoMoreRolesThanItWas() {
    mirror.execute(
        """
        CREATE VIEW v AS TABLE old; GRANT SELECT ON old TO pg_signal_backend; ALTER TABLE old ENABLE ROW LEVEL SECURITY;
        ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO PUBLIC
        """);
    drop(OLD);
    mirror.cut();
    assertThat(
            mirror.rows(
                """
                SELECT has_table_privilege('pg_signal_backend', oid, 'SELECT'), has_table_privilege('pg_monitor', oid, 'SELECT'), relrowsecurity
                FROM tidemark_mirror.dropped JOIN pg_class ON oid = relation
                """))
        .containsExactly("(t,f,t)");
  }

  private void copy(Schema partition, Object... row) {
    mirror.row(partition, 0, 1, row);
    mirror.stands(partition, LIVE, "t");
  }

  private void drop(Schema partition) {
    mirror.truncate(partition, 0, DROPPED);
    mirror.stands(partition, RETIRED, "t");
  }

  private Schema migrate(Alteration alteration, String partition, String... columns) {
    Schema next = mirror.fromNow(schema(partition, 1, NO_KEY, columns));
    mirror.alter(next, 0, alteration);
    mirror.stands(next, LIVE, "t");
    return next;
  }

  /** Those of all kept tables, as they were in the source. */
  private List<String> keptRows() {
    return mirror.texts("SELECT relation::text FROM tidemark_mirror.dropped ORDER BY pos").stream()
        .flatMap(table -> mirror.rows("SELECT a, b FROM " + table).stream())
        .toList();
  }
}
