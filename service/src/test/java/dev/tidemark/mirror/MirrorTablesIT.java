package dev.tidemark.mirror;

import static dev.tidemark.client.Change.Origin.DROPPED;
import static dev.tidemark.client.Change.Origin.INCOMPLETE;
import static dev.tidemark.client.Change.Origin.RECOPY;
import static dev.tidemark.client.TablePosition.State.COPYING;
import static dev.tidemark.client.TablePosition.State.LIVE;
import static dev.tidemark.client.TablePosition.State.REPAIRING;
import static dev.tidemark.client.TablePosition.State.RETIRED;
import static dev.tidemark.mirror.FedMirror.schema;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.Alteration;
import dev.tidemark.client.Schema;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the mirror makes of given changes and cuts, in a real database. */
class MirrorTablesIT {
  private static final List<String> NO_KEY = List.of();
  private static final List<String> ID = List.of("id");
  private static final String TYPES =
      "SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute"
          + " WHERE attrelid = 't'::regclass AND attnum > 0 AND NOT attisdropped";

  private static PostgresServer server;
  private FedMirror mirror;

  @BeforeAll
  static void start() {
    server =
        PostgresServer.start(
            "lock_timeout = '500ms'",
            "wal_level = logical",
            "max_locks_per_transaction = 16",
            "max_connections = 100");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @BeforeEach
  void connect() {
    mirror = new FedMirror(server, false);
  }

  @AfterEach
  void disconnect() {
    mirror.close();
  }

  @Test
  void randomHistoriesShowOnlyTheRowsOfTheLastExactCut() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 25); seed++) {
      Random random = new Random(seed);
      RandomTable table = new RandomTable(random, mirror, "t" + seed);
      String query = "SELECT tablename FROM pg_tables WHERE tablename = 't" + seed + "'";
      List<String> shown = List.of();
      for (int commit = 0; commit < 12; commit++) {
        IntStream.range(0, random.nextInt(25)).forEach(_ -> table.step());
        switch (random.nextInt(4)) {
          case 0 -> mirror.commitWithNoCut();
          case 1 -> {
            mirror.stands(table.schema(), REPAIRING, null);
            mirror.cut();
          }
          default -> {
            table.catchUp();
            mirror.cut(table.schema());
            query = table.query();
            shown = table.expected();
          }
        }
        assertThat(mirror.texts(query)).as("seed %d, %s", seed, mirror.log).isEqualTo(shown);
        if (random.nextInt(6) == 0) {
          mirror.restart();
        }
      }
      mirror.stands(table.schema(), REPAIRING, null);
    }
    assertThat(mirror.log).isEmpty();
  }

  @Test
  void onlyTheRowWithTheSameTextIsRemovedFromAKeylessTable() {
    Schema table =
        schema("t", 1, NO_KEY, "1 n numeric", "2 j json", "3 p point", "4 x xml", "5 c \"char\"");
    mirror.row(table, 0, 2, "1.0", "{ }", "(1,2)", "text", "\\303");
    mirror.row(table, 0, 1, "1.00", "{ }", "(1,2)", "text", "\\303");
    mirror.row(table, 0, 1, "1.0", "{}", "(1,2)", "text", "\\303");
    mirror.cut(table);
    mirror.row(table, 0, -1, "1.00", "{ }", "(1,2)", "text", "\\303");
    mirror.row(table, 0, -1, "1.0", "{}", "(1,2)", "text", "\\303");
    mirror.cut();
    assertThat(mirror.rows("SELECT n, j FROM t")).containsExactly("(1.0,\"{ }\")", "(1.0,\"{ }\")");
  }

  @Test
  void ofTwoKeysThatAreEqualInTheTargetOnlyTheOneWithTheSameTextIsRemoved() {
    Schema table = schema("t", 1, ID, "1 id numeric");
    for (String key : List.of("1.0", "1.00", "1.000")) {
      mirror.row(table, 0, 1, key);
    }
    mirror.cut(table);
    mirror.row(table, 0, -1, "1.00");
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(1.0)", "(1.000)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"character varying(3)", "character(3)", "bit(3)", "bit varying(3)"})
  void aValueThatIsTooLongForItsColumnBlocksTheTableAndIsNotCut(String type) {
    Schema table = schema("t", 1, NO_KEY, "1 v " + type);
    mirror.row(table, 0, 1, "101");
    mirror.cut(table);
    mirror.row(table, 0, -1, "101");
    mirror.row(table, 0, 1, "110");
    mirror.commitWithNoCut();
    mirror.cut();
    mirror.row(table, 0, 1, "1111");
    mirror.commitWithNoCut();
    mirror.cut();
    assertThat(mirror.status("t").state()).isEqualTo(TableStatus.BLOCKED);
    assertThat(mirror.rows("TABLE t")).containsExactly("(110)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"integer", "numeric(6,2)"})
  void aColumnWhoseValuesTheSourceRewritesKeepsItsPlaceItsIndexAndItsGrant(String type) {
    Schema old = schema("t", 1, NO_KEY, "1 v integer", "2 n integer");
    Schema next = schema("t", 1, NO_KEY, "1 v " + type, "2 n integer");
    mirror.row(old, 0, 1, 5L, 1L);
    mirror.row(old, 0, 1, 6L, 2L);
    mirror.cut(old);
    mirror.execute("CREATE INDEX mine ON t (v, n); GRANT SELECT (v) ON t TO pg_monitor");
    mirror.alter(next, 0, new Alteration(List.of("v"), Map.of(), Map.of()));
    mirror.row(next, 0, -1, null, 1L);
    mirror.row(next, 0, 1, "7", 1L);
    mirror.cut(next);
    assertThat(mirror.rows("SELECT v::integer, n FROM t AS t (v, n)"))
        .containsExactly("(,2)", "(7,1)");
    assertThat(
            mirror.rows(
                "SELECT to_regclass('mine'), has_column_privilege('pg_monitor', 't', 'v', 'SELECT')"))
        .containsExactly("(mine,t)");
  }

  @Test
  void aRowWithAColumnThatItsSchemaLacksBlocksTheTableUntilANewCopy() {
    Schema table = schema("t", 1, ID, "1 id integer");
    mirror.row(table, 0, 1, 1L);
    mirror.cut(table);
    mirror.row(table, 0, 1, Map.of("id", 2L, "amount", 20L));
    mirror.cut();
    mirror.restart();
    mirror.cut();
    assertThat(mirror.status("t").error()).contains("amount", "resnapshot --fresh");
    assertThat(mirror.rows("TABLE t")).containsExactly("(1)");

    Schema next = schema("t", 1, ID, "1 id integer", "2 amount integer");
    mirror.truncate(table, 0, RECOPY);
    mirror.row(next, 0, 1, 2L, 20L);
    mirror.commitWithNoCut();
    mirror.restart();
    mirror.cut(next);
    assertThat(mirror.rows("TABLE t")).containsExactly("(2,20)");
  }

  @Test
  void xmlKeepsTheTextThatTheSourcePrints() {
    Schema table = schema("t", 1, NO_KEY, "1 body xml");
    mirror.row(table, 0, 1, "\n<a>\f</a>");
    mirror.cut(table);
    assertThat(mirror.texts("TABLE t")).containsExactly("\n<a>\f</a>");
  }

  @Test
  void aTargetThatPublishesAllItsTablesTakesDeletes() {
    mirror.execute("CREATE PUBLICATION onward FOR ALL TABLES");
    try {
      mirror.close();
      mirror = new FedMirror(server, true);
      Schema table = schema("t", 1, ID, "1 id integer");
      mirror.row(table, 0, 1, 1L);
      mirror.row(table, 0, 1, 2L);
      mirror.cut(table);
      mirror.row(table, 0, -1, 1L);
      mirror.live(table);
      mirror.cut();
      assertThat(mirror.rows("TABLE t")).containsExactly("(2)");
    } finally {
      server.execute("DROP PUBLICATION onward");
    }
  }

  @Test
  void noLimitOfTheTargetOrOfTheLoginCutsAStatementShort() {
    Properties login = new Properties();
    login.setProperty("user", "postgres");
    login.setProperty("socketTimeout", "2");
    login.setProperty("options", "-c transaction_timeout=2s");
    boolean hasTheSetting =
        !mirror.texts("SELECT name FROM pg_settings WHERE name = 'transaction_timeout'").isEmpty();
    if (!hasTheSetting) {
      login.remove("options");
    }
    try (Database database = new Database(new Target("test", server.jdbcUrl("postgres"), login))) {
      assertThat(database.number("SELECT 1 FROM pg_sleep(2.5)")).isOne();
    }
  }

  @Test
  void aMirrorCannotCommitOnceAnotherHas() {
    Schema table = schema("t", 1, NO_KEY, "1 n integer");
    mirror.cut(table);
    mirror.runAnother();
    mirror.row(table, 0, 1, 1L);
    assertThatThrownBy(mirror::cut).hasMessageContaining("not this mirror's");
    assertThat(mirror.rows("TABLE t")).isEmpty();
  }

  @Test
  void aConnectionIsNeverOutsideATransactionWhereAPoolerCouldLendItsSession() {
    try (Database database = mirror.connect()) {
      String state =
          "SELECT state FROM pg_stat_activity WHERE backend_xmin IS NULL AND pid = "
              + database.number("SELECT pg_backend_pid()");
      database.commit();
      assertThat(mirror.texts(state)).containsExactly("idle in transaction");
    }
  }

  @Test
  void aTableThatJoinsABlockedFamilyIsNoLongerExact() throws SQLException {
    Schema joining = schema("three", 1, NO_KEY, "1 n integer");
    mirror.stands(schema("one", 1, NO_KEY, "1 n integer"), LIVE, "t");
    mirror.cut(joining);
    try (Connection query = server.connect();
        Statement statement = query.createStatement()) {
      statement.execute("BEGIN; LOCK t IN ACCESS SHARE MODE");
      mirror.stands(schema("two", 1, NO_KEY, "1 n integer"), LIVE, "t");
      mirror.cut();
      mirror.stands(joining, LIVE, "t");
      mirror.row(joining, 0, 1, 1L);
      mirror.cut();
    }
    assertThat(mirror.status("three").state()).isEqualTo(TableStatus.BLOCKED);
  }

  @Test
  void aRootIsNotExactWhileAPartitionThatWasDroppedInTheTargetIsLoadedAgain() {
    mirror.stands(schema("one", 1, NO_KEY, "1 n integer"), LIVE, "t");
    mirror.cut();
    mirror.execute("DROP TABLE one");
    mirror.restart();
    assertThat(mirror.rows("SELECT name FROM tidemark_mirror.tables WHERE exact")).isEmpty();
  }

  @Test
  void aTypeThatOnlyTheSourceHasIsText() {
    mirror.execute("CREATE TYPE mood AS ENUM ('calm')");
    Schema table =
        schema(
            "t",
            1,
            NO_KEY,
            "1 a public.mood",
            "2 b public.mood[]",
            "3 c regclass",
            "4 d \"a); DROP\"",
            "5 e timestamp(3) with time zone",
            "6 f numeric(5,-2)[]",
            "7 g interval day to second(2)");
    mirror.row(table, 0, 1, "rough", "{rough}", "public.elsewhere", "x");
    mirror.cut(table);
    assertThat(mirror.rows(TYPES))
        .containsExactly(
            "(a,text)",
            "(b,text[])",
            "(c,text)",
            "(d,text)",
            "(e,\"timestamp(3) with time zone\")",
            "(f,\"numeric(5,-2)[]\")",
            "(g,\"interval day to second(2)\")");
  }

  @Test
  void aBlobIsStoredAsItsValueAndItsRowCanBeRemoved() {
    String reference = "\0blob:" + "0".repeat(64) + ":9";
    mirror.blobs.put(reference, "é\"\\\n".repeat(50_000));
    Schema table = schema("t", 1, NO_KEY, "1 n integer", "2 body text");
    mirror.row(table, 0, 2, 1L, reference);
    mirror.cut(table);
    mirror.row(table, 0, -1, 1L, reference);
    mirror.row(table, 0, 1, 2L, reference);
    mirror.cut();
    assertThat(mirror.rows("SELECT n, body = repeat(E'é\"\\\\\\n', 50000) FROM t"))
        .containsExactly("(1,t)", "(2,t)");
  }

  @Test
  void rowsThatARepairReplacesNeedNotFitTheNewType() {
    Schema old = schema("t", 1, NO_KEY, "1 v text", "2 w character varying(3)");
    Schema next = schema("t", 1, NO_KEY, "1 v date", "2 w character varying(9)");
    mirror.row(old, 0, 1, "someday", "a");
    mirror.row(old, 0, 1, "2027-01-05", "b");
    mirror.cut(old);
    mirror.row(next, 0, -1, "someday", "a");
    mirror.row(next, 0, 1, "2027-01-06", "longer");
    mirror.cut(next);
    mirror.row(next, 0, -1, "2027-01-05", "b");
    mirror.cut();
    assertThat(mirror.rows("SELECT v + 1, w FROM t")).containsExactly("(2027-01-07,longer)");
  }

  @Test
  void lanesMayHaveMoreColumnsBetweenThemThanATableHolds() {
    Schema old = wide(i -> i + " a" + i + " integer");
    Schema next = wide(i -> i + " b" + i + " integer");
    mirror.row(old, 0, 1, 1L);
    mirror.row(old, 1, 1, 2L);
    mirror.cut(old);
    mirror.truncate(old, 0, RECOPY);
    mirror.row(next, 0, 1, 3L);
    mirror.stands(next, COPYING, null);
    mirror.cut();
    mirror.truncate(old, 1, RECOPY);
    mirror.row(next, 1, 1, 4L);
    mirror.cut(next);
    assertThat(mirror.rows("SELECT b1 FROM t")).containsExactly("(3)", "(4)");
  }

  @Test
  void aViewAndItsGrantsOutlastANewCopyWithARenamedColumn() {
    Schema old = schema("t", 1, ID, "1 id integer", "2 amount integer");
    Schema next = schema("t", 1, ID, "1 id integer", "2 total integer");
    mirror.row(old, 0, 1, 1L, 5L);
    mirror.cut(old);
    mirror.execute("CREATE VIEW v AS SELECT amount FROM t; GRANT SELECT ON t TO pg_monitor");
    mirror.truncate(old, 0, RECOPY);
    mirror.row(next, 0, 1, 1L, 6L);
    mirror.cut(next);
    assertThat(
            mirror.rows("SELECT amount, has_table_privilege('pg_monitor', 't', 'SELECT') FROM v"))
        .containsExactly("(6,t)");
  }

  @Test
  void aTableThatTheTargetRefusesToAlterWaitsAloneAndLosesNothing() {
    Schema old = schema("t", 1, ID, "1 id integer", "2 note text");
    Schema next = schema("t", 1, ID, "1 id integer");
    Schema other = schema("other", 1, ID, "1 id integer");
    mirror.row(old, 0, 1, 1L, "secret");
    mirror.cut(old, other);
    mirror.execute("CREATE VIEW v AS SELECT note FROM t");
    mirror.alter(next, 0, new Alteration(List.of("note"), Map.of(), Map.of()));
    mirror.row(next, 0, 1, 2L);
    mirror.row(other, 0, 1, 7L);
    mirror.cut(next);
    assertThat(mirror.status("t").error()).contains("view public.v");
    assertThat(mirror.rows("SELECT * FROM t, other")).containsExactly("(1,secret,7)");

    mirror.execute("DROP VIEW v");
    mirror.restart();
    mirror.cut();
    assertThat(mirror.rows("SELECT * FROM t")).containsExactly("(1)", "(2)");
  }

  @Test
  void aTableThatWasPutInPlaceOfTheMirrorsOwnIsNotWrittenTo() {
    Schema table = schema("t", 1, ID, "1 id integer");
    mirror.cut(table);
    mirror.execute("DROP TABLE t; CREATE TABLE t AS SELECT 9 AS id");
    mirror.row(table, 0, 1, 1L);
    assertThat(mirror.tries(null)).isFalse();
    mirror.restart();
    mirror.row(table, 0, 1, 1L);
    mirror.cut();
    assertThat(mirror.status("t").error()).contains("did not make");
    assertThat(mirror.rows("SELECT * FROM t")).containsExactly("(9)");
  }

  @Test
  void aRootChangesOnlyWhenAllItsPartitionsAreExact() {
    Schema one = schema("one", 1, NO_KEY, "1 n integer");
    Schema two = schema("two", 2, NO_KEY, "4 n integer");
    mirror.row(one, 0, 1, 5L);
    mirror.stands(one, LIVE, "t");
    mirror.stands(two, LIVE, "t");
    mirror.cut();
    mirror.row(one, 0, -1, 5L);
    mirror.stands(two, REPAIRING, "t");
    mirror.cut();
    assertThat(mirror.rows("SELECT tableoid::regclass, * FROM t")).containsExactly("(one,5)");
    mirror.row(two, 1, 1, 5L);
    mirror.stands(two, LIVE, "t");
    mirror.cut();
    assertThat(mirror.rows("SELECT tableoid::regclass, * FROM t")).containsExactly("(two,5)");
  }

  @Test
  void aTableThatBecomesAPartitionOfItsFormerNameKeepsItsViews() {
    Schema plain = schema("t#7", 1, ID, "1 id integer");
    Schema leaf = schema("t_old#7", 1, ID, "1 id integer");
    mirror.row(plain, 0, 1, 1L);
    mirror.cut(plain);
    mirror.execute("CREATE VIEW v AS SELECT * FROM t");
    mirror.truncate(plain, 0, RECOPY);
    mirror.stands(plain, RETIRED, null);
    mirror.stands(leaf, COPYING, "t");
    mirror.cut();
    assertThat(mirror.rows("TABLE v")).containsExactly("(1)");
    mirror.row(leaf, 0, 1, 1L);
    mirror.row(leaf, 0, 1, 2L);
    mirror.stands(leaf, LIVE, "t");
    mirror.cut();
    assertThat(mirror.rows("TABLE v")).containsExactly("(1)", "(2)");
    assertThat(mirror.status("t").exact()).isTrue();
  }

  @Test
  void aDroppedPartitionGoesAndItsRootGoesWithTheLast() {
    Schema leaf = schema("one", 1, NO_KEY, "1 n integer");
    mirror.row(leaf, 0, 1, 5L);
    mirror.stands(leaf, LIVE, "t");
    mirror.cut();
    mirror.truncate(leaf, 0, DROPPED);
    mirror.stands(leaf, RETIRED, "t");
    mirror.cut();
    assertThat(mirror.rows("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"))
        .isEmpty();
    assertThat(mirror.rows("SELECT name FROM tidemark_mirror.tables")).isEmpty();
  }

  @Test
  void aKeptPartitionFollowsItsRootsColumnsAndMakesWayForANamesake() {
    keepDropped();
    Schema first = schema("day#1", 2, ID, "1 id integer", "2 a integer", "3 b text");
    Schema second = schema("day#2", 1, ID, "1 id integer", "2 a integer", "3 b text");
    mirror.row(first, 1, 1, 1L, 10L, "x");
    mirror.stands(first, LIVE, "t");
    mirror.cut();
    mirror.row(first, 0, 1, 2L, 20L, "y");
    mirror.truncate(first, 0, DROPPED);
    mirror.truncate(first, 1, DROPPED);
    mirror.row(second, 0, 1, 3L, 30L, "z");
    mirror.stands(second, LIVE, "t");
    mirror.cut();

    Schema altered = schema("day#2", 1, ID, "1 id integer", "2 total numeric", "4 c boolean");
    mirror.alter(altered, 0, new Alteration(List.of("a", "b"), Map.of(), Map.of("c", true)));
    mirror.row(altered, 0, -1, 3L, null, true);
    mirror.row(altered, 0, 1, 3L, "30", true);
    mirror.stands(altered, LIVE, "t");
    mirror.cut();
    assertThat(mirror.rows("SELECT id, total, c FROM t"))
        .containsExactly("(1,10,t)", "(2,20,t)", "(3,30,t)");
    assertThat(mirror.rows("SELECT id FROM day")).containsExactly("(3)");
  }

  @Test
  void aPartitionThatIsDroppedInANewCopyIsKeptOnceUnderItsRoot() {
    keepDropped();
    Schema leaf = schema("day", 1, NO_KEY, "1 n integer");
    mirror.row(leaf, 0, 3, 1L);
    mirror.truncate(leaf, 0, RECOPY);
    mirror.row(leaf, 0, 2, 1L);
    mirror.live(leaf);
    mirror.truncate(leaf, 0, RECOPY);
    mirror.row(leaf, 0, 1, 1L);
    mirror.truncate(leaf, 0, INCOMPLETE);
    mirror.stands(leaf, RETIRED, "t");
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(1)", "(1)");
    assertThat(mirror.rows("SELECT origin, root FROM tidemark_mirror.dropped"))
        .containsExactly("(incomplete,)", "(recopy,public.t)");
  }

  @Test
  void aTableThatIsDroppedBeforeARepairHasReplacedItsOldValuesKeepsThemAsText() {
    keepDropped();
    Schema old = schema("t", 1, NO_KEY, "1 v text");
    Schema next = schema("t", 1, NO_KEY, "1 v date");
    mirror.row(old, 0, 1, "someday");
    mirror.row(old, 0, 1, "never");
    mirror.cut(old);
    mirror.row(next, 0, -1, "someday");
    mirror.row(next, 0, 1, "2027-01-06");
    mirror.truncate(next, 0, INCOMPLETE);
    mirror.stands(next, RETIRED, null);
    mirror.cut();

    String kept = mirror.rows("SELECT relation FROM tidemark_mirror.dropped").getFirst();
    assertThat(mirror.rows("TABLE " + kept.substring(1, kept.length() - 1)))
        .containsExactlyInAnyOrder("(never)", "(2027-01-06)");
  }

  @Test
  void aKeptPartitionJoinsARootThatHasGainedColumnsButNotOneThatHasRenamedThem() {
    keepDropped();
    Schema narrow = schema("narrow", 1, NO_KEY, "1 n integer");
    Schema renamed = schema("renamed", 1, NO_KEY, "1 former integer");
    for (Schema old : List.of(narrow, renamed)) {
      mirror.row(old, 0, 1, 1L);
      mirror.truncate(old, 0, DROPPED);
      mirror.stands(old, RETIRED, "t");
    }
    mirror.stands(schema("present", 1, NO_KEY, "1 n integer", "2 note text"), LIVE, "t");
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(1,)");
    assertThat(mirror.rows("SELECT name FROM tidemark_mirror.dropped")).hasSize(2);
  }

  @Test
  void aTableThatIsLeftOutInANewCopyKeepsItsOldRowsAndGoesOnLater() {
    Schema table = schema("t", 1, ID, "1 id integer");
    mirror.row(table, 0, 1, 1L);
    mirror.cut(table);
    mirror.truncate(table, 0, RECOPY);
    mirror.row(table, 0, 1, 2L);
    mirror.leaveOut(table);
    mirror.cut();
    assertThat(mirror.rows("TABLE t")).containsExactly("(1)");
    mirror.row(table, 0, 1, 3L);
    mirror.cut(table);
    assertThat(mirror.rows("TABLE t")).containsExactly("(2)", "(3)");
  }

  @Test
  void aPartitionThatARestoredKafkaHasForgottenLeavesItsRoot() {
    Schema known = schema("known", 1, NO_KEY, "1 n integer");
    Schema forgotten = schema("forgotten", 1, NO_KEY, "1 n integer");
    mirror.row(known, 0, 1, 1L);
    mirror.row(forgotten, 0, 1, 2L);
    mirror.stands(known, LIVE, "t");
    mirror.stands(forgotten, LIVE, "t");
    mirror.cut();

    mirror.truncate(schema("forgotten", 1, NO_KEY), 0, INCOMPLETE);
    mirror.leaveOut(forgotten);
    mirror.cut();

    assertThat(mirror.rows("TABLE t")).containsExactly("(1)");
  }

  @Test
  void aPartitionDoesNotJoinItsRootWhileAQueryHasThat() throws SQLException {
    mirror.stands(schema("one", 1, NO_KEY, "1 n integer"), LIVE, "t");
    mirror.cut();
    try (Connection query = server.connect();
        Statement statement = query.createStatement()) {
      statement.execute("BEGIN; LOCK t IN ACCESS SHARE MODE");
      mirror.stands(schema("two", 1, NO_KEY, "1 n integer"), LIVE, "t");
      mirror.cut();
    }
    assertThat(mirror.status("two").error()).contains("lock timeout");
  }

  @Test
  void aMirrorThatIsSilentInsideACopyLosesItsTurn() {
    try (Database frozen = mirror.connect();
        Database waiting = mirror.connect()) {
      frozen.run("SELECT pg_advisory_lock(?)", Mirror.LOCK);
      frozen.run("CREATE TABLE public.t (n integer)");
      frozen.copyInto("public.t");
      StalledCopy stalled = new StalledCopy(waiting, Duration.ZERO);
      Programs.await(
          "the other has its turn",
          () -> {
            stalled.endIfOverdue();
            waiting.commit();
            return waiting.holds("pg_try_advisory_lock(?)", Mirror.LOCK);
          });
    }
  }

  @Test
  void aRowThatAnOpenCopyRefusesFailsTheAttemptThatWroteIt() {
    try (Database database = mirror.connect()) {
      database.run("CREATE TABLE public.t (n integer)");
      CopyWriter writer = new CopyWriter(database, (_, _) -> {});
      Consumer<String> write =
          text ->
              writer.into(
                  "public.t",
                  out -> {
                    out.field(text);
                    out.plain('\n');
                  });

      write.accept("1");
      write.accept("2");
      assertThat(database.attempt(() -> write.accept("no number"))).isPresent();
      write.accept("3");
      database.commit();
    }
    assertThat(mirror.rows("TABLE t")).containsExactly("(1)", "(2)", "(3)");
  }

  @Test
  @Tag("long")
  void moreTablesAreLoadedAndCaughtUpThanOneTransactionCouldMake() {
    List<Schema> tables =
        IntStream.range(0, 1_200).mapToObj(at -> schema("t" + at, 1, ID, "1 id text")).toList();
    tables.forEach(table -> mirror.row(table, 0, 1, "old"));
    mirror.commitWithNoCut();
    IntStream.range(0, 3).forEach(_ -> mirror.cut(tables.toArray(Schema[]::new)));
    tables.forEach(table -> mirror.row(table, 0, -1, "old"));
    tables.forEach(table -> mirror.row(table, 0, 1, "new"));
    mirror.commitWithNoCut();
    mirror.cut();
    assertThat(mirror.log).isEmpty();
    assertThat(mirror.rows("TABLE t999")).containsExactly("(new)");
    tables.forEach(table -> mirror.execute("DROP TABLE " + table.tableName()));
  }

  @Test
  void theDetailsThatThisReleaseSavesCanBeRead() {
    String layout =
        """
        {"identity":"7","columns":[{"id":1,"name":"n","type":"integer"}],"key":["n"],"lanes":1}\
        """;
    String saved =
        """
        {"storage":{"number":1,"name":{"schema":"s","table":"t"},"hidden":false,"layout":%1$s,\
        "indexed":["n"],"hashed":false,"parent":null},"lanes":[{"lane":0,"layout":%1$s,\
        "slots":[{"name":null,"fill":"1"}],"stored":true,"pending":2,\
        "end":{"origin":"DROPPED","pos":9}}],"lastRoot":{"schema":"s","table":"r"}}\
        """
            .formatted(layout);
    assertThat(Records.json(Records.read(saved, Holdings.class))).isEqualTo(saved);
  }

  private void keepDropped() {
    mirror.close();
    mirror = new FedMirror(server, true);
  }

  private static Schema wide(IntFunction<String> column) {
    return schema(
        "t", 2, NO_KEY, IntStream.rangeClosed(1, 800).mapToObj(column).toArray(String[]::new));
  }
}
