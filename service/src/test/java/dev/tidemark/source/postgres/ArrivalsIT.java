package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.source.Arrival;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the log says of the tables that migrations create, or give another name. */
class ArrivalsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String BY_DEFAULT = "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO @";

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final String role = database.name + "_capture";
  private final String owner = database.name + "_owner";
  private TestDatabase.Client application;
  private Session session;
  private LogRecorder log;

  @BeforeEach
  void setUpForOrdinaryRoles() {
    database.execute(
        "CREATE ROLE " + role + " LOGIN REPLICATION; CREATE ROLE " + owner,
        "GRANT CREATE ON DATABASE %s TO %s; GRANT CREATE ON SCHEMA public TO %2$s"
            .formatted(database.name, owner));
    Source source = source();
    database.execute(source.admin().setUpScript());
    session = database.closeLater(source.connect("test"));
    log = database.closeLater(new LogRecorder(source.tail("relay")));
    log.events(session);
    database.execute(
        Names.of(database.name).sql("SELECT @name@.select_tables('{*}', '{*.tmp_*, hidden.*}')"));
    application = another();
  }

  /** An arrival is its table and its past, with an exclamation mark if it is refused. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE t (n int PRIMARY KEY)                                          | t NONE
          CREATE TABLE tmp_a (n int PRIMARY KEY); CREATE TABLE t (LIKE tmp_a INCLUDING ALL) | t NONE
          CREATE TABLE t AS SELECT 0 AS n WITH NO DATA                                | t NONE
          CREATE TABLE t AS SELECT 0 AS n                                             | t UNLOGGED
          SELECT 0 AS n INTO t                                                        | t UNLOGGED
          CREATE TABLE t (n int); CREATE TABLE IF NOT EXISTS t (); ALTER TABLE t ADD m int | t NONE
          DO $$ BEGIN CREATE TABLE t (n int); END $$                                  | t NONE
          CREATE UNLOGGED TABLE t (n int); ALTER TABLE t SET LOGGED                   | t NONE!, t UNLOGGED
          CREATE TABLE tmp_a AS SELECT 0 AS n; ALTER TABLE tmp_a RENAME TO t          | t ELSEWHERE
          CREATE TABLE a (n int); ALTER TABLE a RENAME TO t                           | a NONE, t ELSEWHERE
          CREATE TABLE a (n int); ALTER INDEX a RENAME TO t                           | a NONE, t ELSEWHERE
          CREATE SCHEMA hidden CREATE TABLE t (n int); ALTER TABLE hidden.t SET SCHEMA public | t ELSEWHERE
          CREATE SCHEMA hidden CREATE TABLE t (n int); GRANT USAGE ON SCHEMA hidden TO @; ALTER SCHEMA hidden RENAME TO shown; SET search_path = shown | t ELSEWHERE
          CREATE SCHEMA other CREATE TABLE t (n int); GRANT USAGE ON SCHEMA other TO @; SET search_path = other | t NONE!, t NONE
          """)
  void aReadableTableIsLoggedFromTheCommandThatGivesItItsName(String ddl, String arrivals) {
    run(BY_DEFAULT);
    for (String level : List.of("READ COMMITTED", "SERIALIZABLE")) {
      int before = log.arrivals().size();
      run("BEGIN ISOLATION LEVEL " + level, ddl, "INSERT INTO t VALUES (1)");
      run("UPDATE t SET n = 2 WHERE n = 1", "DROP TABLE t", "DROP TABLE IF EXISTS tmp_a");
      run("DROP SCHEMA IF EXISTS hidden, shown, other", "RESET search_path", "COMMIT");

      assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(2);
      assertThat(arrivals(before)).isEqualTo(arrivals);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE t (n int)                                | GRANT SELECT ON t TO @         | t NONE!, t NONE
          CREATE TABLE t (n int)                                | GRANT SELECT (n) ON t TO @     | t NONE!, t NONE
          BEGIN; CREATE TABLE t (n int)                         | GRANT SELECT ON t TO PUBLIC; COMMIT | t NONE!, t NONE
          BEGIN; CREATE TABLE t (n int); INSERT INTO t SELECT 0 | GRANT SELECT ON t TO @; COMMIT | t NONE!, t UNLOGGED
          """)
  void aGrantThatFollowsHasTheTableLogged(String ddl, String grant, String arrivals) {
    run(ddl, grant, "INSERT INTO t VALUES (1)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
    assertThat(arrivals(0)).isEqualTo(arrivals);
  }

  @ParameterizedTest(name = "{1}; {2}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 1                   | CREATE TABLE tmp_a (n int)        | ALTER TABLE tmp_a RENAME TO t | t ELSEWHERE
          CREATE TABLE t (n int)     | ALTER TABLE t RENAME TO tmp_a     | ALTER TABLE tmp_a RENAME TO t | t ELSEWHERE
          SELECT 1                   | CREATE UNLOGGED TABLE t (n int)   | ALTER TABLE t SET LOGGED      | t UNLOGGED
          SELECT 1                   | CREATE TABLE t (n int)            | ALTER TABLE t ADD m int       | ''
          CREATE TABLE tmp_b (n int) | ALTER TABLE tmp_b RENAME TO tmp_a | ALTER TABLE tmp_a RENAME TO t; ALTER TABLE t ADD m int | t ELSEWHERE
          SELECT 1 | CREATE TABLE tmp_a (n int) PARTITION BY LIST (n); CREATE TABLE t PARTITION OF tmp_a DEFAULT | ALTER TABLE tmp_a RENAME TO whole | t NONE
          """)
  void aTableIsLoggedUnderASnapshotThatLacksAnothersCommand(
      String earlier, String unseen, String ddl, String arrivals) {
    run(BY_DEFAULT, earlier, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
    another().execute(unseen);
    log.events(session);
    int before = log.arrivals().size();

    run(ddl, "COMMIT", "INSERT INTO t VALUES (1)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
    assertThat(arrivals(before)).isEqualTo(arrivals);
  }

  @Test
  void aRenameThatHasWaitedForTheTransactionThatMadeItsTableIsAnnounced() {
    run(BY_DEFAULT, "CREATE TABLE a (n int)");
    TestDatabase.Client first =
        another().execute("BEGIN", "ALTER TABLE a RENAME TO b", "CREATE TABLE a (n int)");

    var second = CompletableFuture.runAsync(() -> run("ALTER TABLE a RENAME TO c"));
    database.await("bool_or(NOT granted) FROM pg_locks");
    first.execute("COMMIT");
    second.join();

    log.events(session);
    assertThat(arrivals(1)).isEqualTo("b ELSEWHERE, a NONE, c ELSEWHERE");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE hidden.whole SET SCHEMA public",
        "ALTER SCHEMA hidden RENAME TO shown",
        "ALTER TABLE mid DETACH PARTITION t",
        "ALTER TABLE mid DETACH PARTITION t CONCURRENTLY",
        "ALTER TABLE hidden.whole DETACH PARTITION mid"
      })
  void aPartitionArrivesWhenNoExcludedTableIsLeftAboveIt(String ddl) {
    run(BY_DEFAULT, "CREATE SCHEMA hidden CREATE TABLE whole (n int) PARTITION BY LIST (n)");
    run("CREATE TABLE mid PARTITION OF hidden.whole FOR VALUES IN (1) PARTITION BY LIST (n)");
    run("CREATE TABLE t PARTITION OF mid FOR VALUES IN (1)", "INSERT INTO t VALUES (1)");

    run(ddl, "INSERT INTO t VALUES (1)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
    assertThat(arrivals(0)).isEqualTo("t UNLOGGED");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE hidden.whole ATTACH PARTITION shown.mid DEFAULT",
        "ALTER TABLE shown.mid RENAME TO tmp_mid",
        "DROP SCHEMA hidden CASCADE; ALTER SCHEMA shown RENAME TO hidden"
      })
  void aPartitionIsNoLongerLoggedOnceAnExcludedTableIsAboveIt(String ddl) {
    run(BY_DEFAULT, "CREATE SCHEMA hidden CREATE TABLE whole (n int) PARTITION BY LIST (n)");
    run("CREATE SCHEMA shown CREATE TABLE mid (n int) PARTITION BY LIST (n)");
    run("CREATE TABLE t PARTITION OF shown.mid DEFAULT", "INSERT INTO t VALUES (1)");

    run("BEGIN", ddl, "INSERT INTO t VALUES (2)", "COMMIT");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  @ParameterizedTest(name = "{1}, committed first: {2}")
  @CsvSource({
    "hidden, ALTER SCHEMA hidden RENAME TO s,  true,  1",
    "hidden, ALTER SCHEMA hidden RENAME TO s,  false, 1",
    "former, ALTER SCHEMA former RENAME TO s,  true,  1",
    "former, ALTER SCHEMA former RENAME TO s,  false, 1",
    "s,      REVOKE USAGE ON SCHEMA s FROM @,  true,  0",
    "s,      REVOKE USAGE ON SCHEMA s FROM @,  false, 0"
  })
  void aNewTablesSchemaCountsAsItStandsAfterBothCommits(
      String schema, String ddl, boolean first, int changes) {
    if (ddl.contains("RENAME")) {
      TestDatabase.assumeDdlMayOverlapWithNewDependants(SERVER);
    }
    run(BY_DEFAULT, "CREATE SCHEMA " + schema, "GRANT USAGE ON SCHEMA " + schema + " TO @");
    TestDatabase.Client maker = another().execute("BEGIN", "CREATE TABLE " + schema + ".t (n int)");

    run("BEGIN", ddl, first ? "COMMIT AND CHAIN" : "SELECT 1");
    maker.execute("COMMIT");
    run("COMMIT", "INSERT INTO s.t VALUES (1)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(changes);
    assertThat(log.arrivals().getLast().shape().name()).hasToString("s.t");
  }

  @Test
  void aNewTablesSchemaCountsAsItStandsThoughItsTransactionHasMadeItsConstraintsImmediate() {
    run(BY_DEFAULT, "CREATE SCHEMA s", "GRANT USAGE ON SCHEMA s TO @");
    TestDatabase.Client maker =
        another().execute("BEGIN", "CREATE TABLE s.t (n int)", "SET CONSTRAINTS ALL IMMEDIATE");

    run("REVOKE USAGE ON SCHEMA s FROM @");
    maker.execute("COMMIT", "INSERT INTO s.t VALUES (1)");

    assertThat(log.events(session)).noneMatch(Changed.class::isInstance);
  }

  @Test
  void aTableThatMovesToASchemaWhichIsOpenedBeforeTheCommitLosesNoChange() {
    run(BY_DEFAULT, "CREATE TABLE t (n int)", "CREATE SCHEMA s");

    run("BEGIN", "ALTER TABLE t SET SCHEMA s", "INSERT INTO s.t VALUES (1)");
    run("GRANT USAGE ON SCHEMA s TO @", "COMMIT", "INSERT INTO s.t VALUES (2)");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE t", "ALTER TABLE t RENAME TO tmp_a; DROP TABLE tmp_a"})
  void aTableThatExplainMakesIsAnnounced(String end) {
    run(BY_DEFAULT, "EXPLAIN ANALYZE CREATE TABLE t AS SELECT 1 AS n", "CREATE TABLE u ()");
    run("INSERT INTO t VALUES (2)", "DROP TABLE u", end);

    log.events(session);
    assertThat(log.missed()).hasToString("[public.t]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RENAME TO other",
        "DETACH PARTITION t",
        "DETACH PARTITION t CONCURRENTLY",
        "RENAME TO tmp_a; ALTER TABLE tmp_a RENAME TO whole"
      })
  void ddlOnItsParentGivesAPartitionNoRevokedGrantBack(String ddl) {
    run(BY_DEFAULT, "CREATE TABLE whole (n int) PARTITION BY LIST (n)");
    run("CREATE TABLE t PARTITION OF whole FOR VALUES IN (1)", "REVOKE SELECT ON t FROM @");
    database.execute(
        Names.of(database.name).sql("SELECT @name@.publish('t'::regclass, false, true)"));

    run("ALTER TABLE whole " + ddl);

    assertThat(database.query("SELECT has_table_privilege('%s', 't', 'SELECT')".formatted(role)))
        .isEqualTo("f");
  }

  @Test
  void aPartitionThatLeavesAnExcludedTableOnlyWithinATransactionLogsNoRow() {
    run(BY_DEFAULT, "CREATE TABLE tmp_a (n int) PARTITION BY LIST (n)");
    run("CREATE TABLE t PARTITION OF tmp_a DEFAULT", "INSERT INTO t VALUES (1)");

    run("BEGIN", "ALTER TABLE tmp_a DETACH PARTITION t", "DELETE FROM t");
    run("ALTER TABLE tmp_a ATTACH PARTITION t DEFAULT", "COMMIT");

    assertThat(log.events(session)).noneMatch(Changed.class::isInstance);
  }

  @Test
  void aPartitionThatJoinsAnExcludedTableOnlyWithinATransactionLosesNoChange() {
    run(BY_DEFAULT, "CREATE TABLE whole (n int) PARTITION BY LIST (n)");
    run("CREATE TABLE t PARTITION OF whole DEFAULT");

    run("BEGIN", "ALTER TABLE whole RENAME TO tmp_a", "INSERT INTO t VALUES (1)");
    run("ALTER TABLE tmp_a RENAME TO whole", "COMMIT");

    assertThat(log.events(session)).anyMatch(Changed.class::isInstance);
  }

  @Test
  void aTransactionMayTurnReadOnlyAfterItsNewTable() {
    run(BY_DEFAULT, "BEGIN ISOLATION LEVEL REPEATABLE READ", "CREATE TABLE t (n int)");
    run("SET TRANSACTION READ ONLY", "COMMIT");

    log.events(session);
    assertThat(arrivals(0)).isEqualTo("t NONE");
  }

  @Test
  void aTableArrivesWithItsExtension() {
    run(BY_DEFAULT, "CREATE SCHEMA hidden CREATE TABLE t (n int)");
    database.execute(
        "CREATE EXTENSION citext SCHEMA hidden", "ALTER EXTENSION citext ADD TABLE hidden.t");

    database.execute("ALTER EXTENSION citext SET SCHEMA public");

    log.events(session);
    assertThat(arrivals(0)).isEqualTo("t ELSEWHERE");
  }

  @Test
  void aCommentDoesNotMakeACommandOneOfTidemarks() {
    String ddl = "DO $$ BEGIN CREATE TABLE t /* @name@.adopt( */ (n int); END $$";
    run(BY_DEFAULT, Names.of(database.name).sql(ddl));

    log.events(session);
    assertThat(arrivals(0)).isEqualTo("t NONE");
  }

  @Test
  void aTableThatIsMadeWhileThePatternsAreLostIsAGap() {
    database.execute(Names.of(database.name).sql("SELECT setval('@name@.selection_aside', 1)"));

    run("SET client_min_messages = error", "CREATE TABLE t (n int)");

    assertThat(log.events(session)).singleElement().asString().contains("could not follow");
  }

  @Test
  void aTableThatCannotBeAnnouncedIsLoggedWithoutItsName() {
    database.execute(Names.of(database.name).sql("DROP FUNCTION @name@.wanted"));
    run("SET client_min_messages = error");

    run("BEGIN", "CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)", "DROP TABLE t", "COMMIT");

    assertThat(log.events(session)).singleElement().asString().contains("could not follow");
  }

  /** Each costs time in proportion to the transaction's tables, and takes a transaction id. */
  @Test
  void aLargeMigrationBeginsNoSubtransactionForEachTable() {
    String writers = "SELECT count(DISTINCT xmin::text) FROM pg_publication_rel";
    run(BY_DEFAULT, "BEGIN");
    IntStream.range(0, 150).forEach(n -> run("CREATE TABLE t%d (n int)".formatted(n)));
    run("INSERT INTO t149 VALUES (1)", "ALTER TABLE t149 RENAME TO last", "COMMIT");

    assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
    assertThat(arrivals(149)).isEqualTo("t149 NONE, last ELSEWHERE");
    assertThat(database.query(writers)).isEqualTo("201");
  }

  /** The advisory lock stands for the one that another session holds as it extends a catalog. */
  @ParameterizedTest
  @ValueSource(ints = {1, 101})
  void aMigrationOutlastsABriefWaitAsItsNextTableIsPublished(int made) {
    run(BY_DEFAULT, "BEGIN");
    IntStream.range(0, made).forEach(n -> run("CREATE TABLE t%d (n int)".formatted(n)));
    database.execute(
        """
        CREATE FUNCTION turn() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
        AS 'BEGIN PERFORM pg_advisory_xact_lock(1); END';
        CREATE EVENT TRIGGER turn ON ddl_command_end WHEN TAG IN ('ALTER PUBLICATION')
        EXECUTE FUNCTION turn()
        """,
        "SELECT pg_advisory_lock(1)");

    var next = CompletableFuture.runAsync(() -> run("CREATE TABLE t (n int)", "COMMIT"));
    String waiting = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
    TestDatabase.await(() -> next.isDone() || database.query(waiting).equals("1"));
    database.execute("SELECT pg_sleep(0.1), pg_advisory_unlock(1)");
    next.join();

    log.events(session);
    assertThat(arrivals(made)).isEqualTo("t NONE");
  }

  /** It is made before the first exclusion, so it has no gate, like one that is made in a gap. */
  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE a (n int); GRANT SELECT ON a TO @          | ALTER TABLE a RENAME TO t     | t ELSEWHERE!
          CREATE TABLE t (n int)                                  | GRANT SELECT ON t TO @        | t NONE!
          CREATE UNLOGGED TABLE t (n int); GRANT SELECT ON t TO @ | ALTER TABLE t SET LOGGED      | t UNLOGGED!
          CREATE TABLE tmp_a (n int); GRANT SELECT ON tmp_a TO @  | ALTER TABLE tmp_a RENAME TO t | t ELSEWHERE
          """)
  void onlyItsFirstArrivalLetsATablePastTheExclusions(String unseen, String ddl, String arrivals) {
    run(unseen);
    log.events(session);
    int before = log.arrivals().size();
    database.exclude("cards", Set.of("pan"));

    run(ddl);

    log.events(session);
    assertThat(arrivals(before)).isEqualTo(arrivals);
  }

  @Test
  void oneGrantServesAnyNumberOfTables() {
    IntStream.range(0, 300).forEach(n -> run("CREATE TABLE t%d (n text PRIMARY KEY)".formatted(n)));

    run("GRANT SELECT ON ALL TABLES IN SCHEMA public TO @");

    assertThat(database.query("SELECT count(DISTINCT tablename) FROM pg_publication_tables"))
        .isEqualTo("300");
  }

  @Test
  void aGrantNeitherWaitsForNorHoldsUpTheWritersOfATableInUse() {
    run("CREATE TABLE t (n int)", "CREATE TABLE u (n int)");
    TestDatabase.Client writer =
        database.client().execute("SET lock_timeout = '5s'", "BEGIN", "INSERT INTO t VALUES (1)");
    writer.execute("LOCK u IN ROW EXCLUSIVE MODE");

    run("BEGIN", "GRANT SELECT ON t, u TO @");
    writer.execute("COMMIT", "INSERT INTO t VALUES (2)", "INSERT INTO u VALUES (2)");
    run("COMMIT");

    log.events(session);
    assertThat(arrivals(0)).isEqualTo("t NONE!, u NONE!, u UNLOGGED");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON t FROM @",
        "COMMIT AND CHAIN; CREATE SCHEMA shut; ALTER TABLE t SET SCHEMA shut; SET search_path = shut",
        "ALTER TABLE t ENABLE ROW LEVEL SECURITY",
        "ALTER TABLE t REPLICA IDENTITY DEFAULT",
        "ALTER TABLE t SET UNLOGGED"
      })
  void aMigrationThatGoesOnToKeepTheTableBackLogsNoRow(String ddl) {
    run(BY_DEFAULT, "BEGIN", "CREATE TABLE t (n int)", ddl, "INSERT INTO t VALUES (1)");
    run("UPDATE t SET n = 2", "DROP TABLE t", "COMMIT");

    assertThat(log.events(session)).noneMatch(Changed.class::isInstance);
  }

  @Test
  void aTableThatThePatternsLeaveOutIsLeftAlone() {
    run(BY_DEFAULT, "CREATE TABLE tmp_a ()", "CREATE TEMP TABLE b ()", "GRANT ALL ON tmp_a TO @");
    run("ALTER TABLE tmp_a RENAME TO tmp_b", "CREATE MATERIALIZED VIEW c AS SELECT 1");

    assertThat(log.events(session)).isEmpty();
    assertThat(database.query("SELECT count(*) FROM pg_class WHERE relreplident = 'f'"))
        .isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE whole DETACH PARTITION mid",
        "ALTER TABLE whole DETACH PARTITION mid CONCURRENTLY",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE whole DETACH PARTITION mid; COMMIT"
      })
  void aLeafIsAnnouncedWhenItsParentsChange(String detach) {
    run(BY_DEFAULT, "CREATE TABLE whole (n int) PARTITION BY LIST (n)");
    run("CREATE TABLE other PARTITION OF whole FOR VALUES IN (0)");
    run("CREATE TABLE mid PARTITION OF whole FOR VALUES IN (1) PARTITION BY LIST (n)");
    run("CREATE TABLE leaf PARTITION OF mid FOR VALUES IN (1)");
    log.events(session);
    Arrival leaf = log.arrivals().getLast();
    assertThat(leaf.parents()).hasToString("[public.mid, public.whole]");

    for (String move :
        List.of(detach, "ALTER TABLE whole ATTACH PARTITION mid FOR VALUES IN (1)")) {
      run(move);
      assertThat(log.events(session))
          .singleElement()
          .isInstanceOfSatisfying(
              Altered.class,
              altered -> {
                assertThat(altered.relation()).isEqualTo(leaf.shape().relation());
                assertThat(altered.imagesChanged()).isFalse();
              });
    }
  }

  @ParameterizedTest(name = "{0} less {1}")
  @CsvSource({
    "*,            ,             a.t a.tmp b.t c.t",
    "a.*,          ,             a.t a.tmp",
    "*,            b.*,          a.t a.tmp",
    "*,            a.tmp*,       b.t",
    "a.t*,         ,             ",
  })
  void theScriptOpensFutureTablesOnlyWhereAllAreWanted(
      String include, String exclude, String readable) {
    run("CREATE SCHEMA a CREATE TABLE one ()", "CREATE SCHEMA b");
    database.patterns =
        new SourceOptions.Patterns(
            List.of(include), exclude == null ? List.of() : List.of(exclude));
    database.execute(source().admin().setUpScript());

    run("CREATE SCHEMA c CREATE TABLE t ()", "CREATE TABLE a.t ()");
    run("CREATE TABLE a.tmp ()", "CREATE TABLE b.t ()");

    assertThat(
            database.query(
                "SELECT string_agg(name, ' ') FROM unnest('{a.t, a.tmp, b.t, c.t}'::text[]) name"
                    + " WHERE has_table_privilege('%s', name, 'SELECT')".formatted(role)))
        .isEqualTo(readable);
    assertThat(
            database.query(
                "SELECT string_agg(schemaname || '.' || tablename, ' ' ORDER BY schemaname, tablename) FROM (SELECT DISTINCT schemaname, tablename FROM pg_publication_tables) t"))
        .isEqualTo(readable);
  }

  private TestDatabase.Client another() {
    return database.client().execute("SET ROLE " + owner);
  }

  private Source source() {
    return database.source(
        SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
  }

  private void run(String... statements) {
    for (String statement : statements) {
      application.execute(statement.replace("@", role));
    }
  }

  private String arrivals(int from) {
    return log.arrivals().stream()
        .skip(from)
        .map(one ->
            one.shape().name().table() + " " + one.past() + (one.refusal() == null ? "" : "!"))
        .collect(Collectors.joining(", "));
  }
}
