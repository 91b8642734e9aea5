package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Where PostgreSQL's log lacks changes, the gap is announced and the rows end exact. */
class SourceLimitsIT {
  @AutoClose
  private final Rig rig =
      Rig.on(Kind.POSTGRES).nodes(1).set("source.exclude", List.of("hidden.*")).build();

  private final TestPostgres source = (TestPostgres) rig.source();
  private final PostgresServer server = source.server();
  private final List<Connection> sessions = new ArrayList<>();
  private long beforeLostCommit;
  private long afterLostCommit;

  @BeforeEach
  void startWithAPlainRole() {
    server.execute(
        "CREATE ROLE capture LOGIN REPLICATION; CREATE ROLE admin SUPERUSER",
        "CREATE DOMAIN tag AS text",
        "CREATE TABLE whole (n int PRIMARY KEY, label tag) PARTITION BY RANGE (n)",
        "CREATE TABLE t PARTITION OF whole DEFAULT; INSERT INTO t VALUES (1), (2)",
        "CREATE TABLE alerts (queries tsquery[])",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO capture");
    source.logInAs("capture");
    server.execute("SET ROLE admin", rig.run("check", "--sql").out());
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
  }

  @AfterEach
  void closeSessions() throws SQLException {
    for (Connection session : sessions) {
      session.close();
    }
  }

  @Test
  void rowsEndExactAfterARewriteThatASuperuserHides() {
    long generation = lanes("t").getFirst().generation();

    hide("ALTER TABLE whole ALTER label TYPE tag USING 'rewritten'");

    awaitExact("t", lane -> lane.generation() > generation);
  }

  @Test
  void rowsEndExactAfterADetachThatASuperuserHides() {
    long seq = lanes("t").getFirst().seq();

    hide("ALTER TABLE whole DETACH PARTITION t");

    awaitExact("t", lane -> lane.seq() > seq);
  }

  @Test
  void aWriterThatOutlastsASchemasRenameCostsAGap() throws SQLException {
    server.execute(
        "CREATE SCHEMA hidden CREATE TABLE u (n int PRIMARY KEY)",
        "INSERT INTO hidden.u VALUES (1), (2); GRANT USAGE ON SCHEMA hidden TO capture");
    Connection writer = begin("DELETE FROM hidden.u WHERE n = 1");

    server.execute("ALTER SCHEMA hidden RENAME TO shown");
    commitLostChanges(writer);
    server.execute("INSERT INTO shown.u VALUES (3)");

    awaitGapAndExact("u");
  }

  @Test
  void theRowsOfCreateTableAsAreAGap() throws SQLException {
    commitLostChanges(begin("CREATE TABLE u AS SELECT 1 AS n"));
    server.execute("INSERT INTO u VALUES (2)");

    awaitGapAndExact("u");
  }

  @Test
  void aTableThatExplainMakesHasAGapUntilItIsPrepared() throws SQLException {
    server.execute("EXPLAIN ANALYZE CREATE TABLE u AS SELECT 1 AS n");
    commitLostChanges(begin("INSERT INTO u VALUES (2)"));
    await("u", lane -> lane.state() == TableState.FAILED);

    server.execute("ALTER TABLE u REPLICA IDENTITY FULL");

    awaitGapAndExact("u");
  }

  /**
   * No reserve stands for one that is too young or too small, just after an upgrade or a restart.
   */
  @Test
  void aTableThatIsMadeWhileEveryPublicationIsLockedAndNoneIsInReserveHasAGap()
      throws SQLException {
    assumeTrue(server.majorVersion() >= 15);
    server.execute(
        "DROP PUBLICATION "
            + server.query(
                "SELECT string_agg(pubname, ', ') FROM pg_publication WHERE NOT pubinsert"));
    makeATableWhileEveryPublicationIsLocked();

    awaitGapAndExact("u");
  }

  @Test
  void aTableThatIsMadeWhileEverySpareIsLockedHasNoGap() throws SQLException {
    assumeTrue(server.majorVersion() >= 15);
    makeATableWhileEveryPublicationIsLocked();

    awaitExact("u", lane -> lane.seq() > 0);
    assertThat(lanes("u")).allMatch(lane -> lane.gap() == null);
    assertThat(lanes("t")).allMatch(lane -> lane.gap() == null);
  }

  @Test
  void aChangeThatCannotBeSentCostsOnlyItsOwnTableAGap() throws SQLException {
    server.execute("CREATE TABLE u (n int)");
    awaitExact("u", _ -> true);
    LaneProgress before = lanes("u").getFirst();
    long partitionSeq = lanes("t").getFirst().seq();

    commitLostChanges(beginUnsendable("INSERT INTO u VALUES (3); INSERT INTO t VALUES (3)"));

    await("alerts", this::hasGapAtLostCommit);
    awaitExact("u", lane -> lane.seq() == before.seq() + 1);
    assertThat(lanes("u"))
        .allMatch(lane -> lane.gap() == null && lane.generation() == before.generation());
    await("t", lane -> lane.seq() == partitionSeq + 1 && lane.gap() == null);
  }

  @Test
  void beforeVersion18AChangeThatCannotBeSentCostsATableThatIsYoungerThanItsTransactionAGap()
      throws SQLException {
    assumeTrue(server.majorVersion() < 18);

    commitLostChanges(beginUnsendable("CREATE TABLE u (n int); INSERT INTO u VALUES (3)"));

    awaitGapAndExact("u");
  }

  @Test
  void aChangeThatCannotBeSentCostsATableThatHadNoPublicationOfItsOwnAGap() throws SQLException {
    server.execute("CREATE TABLE u (n int)");
    awaitExact("u", _ -> true);
    rig.nodes().getFirst().stop();
    server.execute(
        "DROP PUBLICATION "
            + server.query(
                """
                SELECT quote_ident(pubname) FROM pg_publication
                WHERE split_part(pubname, '$', 3) = 'u'::regclass::oid::text
                """));

    commitLostChanges(beginUnsendable("INSERT INTO u VALUES (3)"));
    rig.startNodes();

    awaitGapAndExact("u");
  }

  @Test
  void aChangeThatTheCatalogOfItsTimeCannotExplainCostsAGap() throws SQLException {
    String output = "UPDATE pg_type SET typoutput = %s::regproc WHERE typname = 'tag'; ";

    commitLostChanges(
        begin(
            output.formatted("999999")
                + "INSERT INTO t VALUES (3, 'a'); "
                + output.formatted("'textout'")));
    server.execute("INSERT INTO t VALUES (4)");

    awaitGapAndExact("t");
  }

  @Test
  void aGrantThatGoesAndComesBackCostsAGap() throws SQLException {
    server.execute("REVOKE SELECT ON t FROM capture");
    commitLostChanges(begin("INSERT INTO t VALUES (3)"));
    server.execute("GRANT SELECT ON t TO capture", "DELETE FROM t WHERE n = 1");

    awaitGapAndExact("t");
  }

  @Test
  void aRightThatGoesAndComesBackWithAMembershipCostsAGap() throws SQLException {
    server.execute(
        "CREATE ROLE readers ROLE capture; GRANT SELECT ON t TO readers",
        "REVOKE SELECT ON t FROM capture");
    rig.watch().awaitCaughtUp();
    server.execute("REVOKE readers FROM capture");
    commitLostChanges(begin("INSERT INTO t VALUES (3, 'unreadable'); DELETE FROM t WHERE n = 3"));
    await("t", lane -> lane.state() == TableState.FAILED);

    server.execute("GRANT readers TO capture", "DELETE FROM t WHERE n = 1");

    awaitGapAndExact("t");
    TopicAccess topics = new TopicAccess(rig);
    assertThat(List.of(topics.read("rig.early"), topics.read("rig.public.t")).toString())
        .doesNotContain("unreadable");
  }

  private void makeATableWhileEveryPublicationIsLocked() throws SQLException {
    server.execute("ALTER ROLE admin NOSUPERUSER; GRANT ALL ON SCHEMA public TO admin");
    for (int n = 0; n <= Names.SPARE_PUBLICATIONS; n++) {
      begin("SET ROLE admin; CREATE TABLE u%d (); GRANT SELECT ON u%1$d TO capture".formatted(n));
    }
    server.execute("SET ROLE admin", "CREATE TABLE u (n int); GRANT SELECT ON u TO capture");
    commitLostChanges(begin("INSERT INTO u VALUES (1)"));
    closeSessions();
  }

  private Connection beginUnsendable(String rest) throws SQLException {
    server.execute("ALTER SYSTEM SET max_stack_depth = '100kB'", "SELECT pg_reload_conf()");
    return begin(
        """
        SET max_stack_depth = '2MB';
        INSERT INTO alerts SELECT ARRAY[string_agg('w' || n, '|')::tsquery] FROM generate_series(1, 3000) n;
        TRUNCATE alerts;
        """
            + rest);
  }

  private void hide(String ddl) {
    assumeTrue(server.majorVersion() >= 17);
    server.execute("SET event_triggers = off", ddl, "DELETE FROM t WHERE n = 1");
  }

  private Connection begin(String sql) throws SQLException {
    Connection session = server.connect();
    sessions.add(session);
    session.setAutoCommit(false);
    try (Statement statement = session.createStatement()) {
      statement.execute(sql);
    }
    return session;
  }

  private void commitLostChanges(Connection session) throws SQLException {
    beforeLostCommit = position();
    session.commit();
    afterLostCommit = position();
  }

  private long position() {
    return Long.parseLong(server.query("SELECT pg_current_wal_insert_lsn() - '0/0'"));
  }

  private void awaitGapAndExact(String table) {
    awaitExact(table, this::hasGapAtLostCommit);
  }

  private boolean hasGapAtLostCommit(LaneProgress lane) {
    return lane.gap() != null
        && lane.gap()
            .stretches()
            .anyMatch(gap -> gap.from() < afterLostCommit && gap.to() > beforeLostCommit);
  }

  /** The table is either {@code t}, or a third beside it and {@code alerts}. */
  private void awaitExact(String table, Predicate<LaneProgress> noticed) {
    await(table, noticed.and(lane -> lane.state() == TableState.LIVE));
    rig.run("status", "--wait-live=120").succeeded();
    assertThat(rig.run("verify").succeeded().out())
        .startsWith("Exact: %d tables".formatted(table.equals("t") ? 2 : 3));
  }

  private void await(String table, Predicate<LaneProgress> condition) {
    rig.watch().await("the report of " + table, () -> lanes(table).stream().anyMatch(condition));
  }

  private List<LaneProgress> lanes(String table) {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.placement().table().table().equals(table))
        .toList();
  }
}
