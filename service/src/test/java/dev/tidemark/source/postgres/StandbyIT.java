package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.StandbyWatch;
import dev.tidemark.testing.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads go to a good standby and never to a bad one, and do not hold up its replay. */
@Timeout(120)
class StandbyIT {
  @AutoClose private static final PostgresServer PRIMARY = PostgresServer.start();
  @AutoClose private static final PostgresServer STANDBY = PRIMARY.startStandby("standby");

  @AutoClose private final TestDatabase database = new TestDatabase(PRIMARY);
  private final String role = "role_" + database.name;
  private Shape shape;

  @BeforeEach
  void createTable() {
    database.execute(
        "CREATE ROLE " + role + " LOGIN",
        "CREATE TABLE t AS SELECT 1 AS id",
        "CREATE TABLE calm AS SELECT 1 AS id");
    database.execute(source().admin().setUpScript());
    shape = database.capture("t");
    database.awaitReplay(STANDBY);
  }

  @Test
  void readsSpreadOverStandbysAndMoveWhenOneGoesDown() {
    try (PostgresServer second = PRIMARY.startStandby(database.name)) {
      Source source = source(STANDBY, second);
      List<Session> sessions = IntStream.range(0, 4).mapToObj(_ -> connect(source)).toList();
      List<Snapshot> reads = sessions.stream().map(each -> each.snapshot(shape)).toList();
      assertThat(List.of(readers(PRIMARY), readers(STANDBY), readers(second)))
          .containsExactly(0, 2, 2);
      assertThat(source.warning()).isEmpty();
      reads.forEach(Snapshot::close);

      second.crash();

      sessions.forEach(each -> each.snapshot(shape));
      assertThat(List.of(readers(PRIMARY), readers(STANDBY))).containsExactly(0, 4);
      assertThat(source.warning().orElseThrow())
          .contains(":" + second.port())
          .doesNotContain("go to the primary");
      assertThat(problems(source)).contains("cannot connect");
    }
  }

  @Test
  void anIndexOnARolesFunctionIsReplayedOnlyOnceNoReadCanBePlannedOnIt() {
    database.execute(
        "CREATE FUNCTION own(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'",
        "ALTER FUNCTION own OWNER TO pg_monitor");
    connect(source(STANDBY)).snapshot(shape).read(List.of(), Range.ALL, _ -> {});
    assertThat(readers(STANDBY)).isOne();

    database.execute("CREATE INDEX ON t (own(id))");

    database.awaitReplay(STANDBY);
    String reading = "SELECT count(*) FROM pg_locks WHERE mode = 'AccessShareLock' AND relation = ";
    TestDatabase.await(() -> STANDBY.query(reading + shape.relation()).equals("0"));
  }

  @Test
  void aStandbyThatIsBehindIsPassedOverUntilItHasCaughtUp() {
    Source source = source(STANDBY);
    Session session = connect(source);
    assertThat(problems(source)).contains("hot_standby_feedback").doesNotContain("tolerated=false");
    STANDBY.execute("SELECT pg_wal_replay_pause()");
    try {
      assertPassedOver(source, session, "behind");
      assertThat(problems(source)).contains("paused");
    } finally {
      STANDBY.execute("SELECT pg_wal_replay_resume()");
    }

    TestDatabase.await(() -> {
      try (Snapshot _ = session.snapshot(shape)) {
        return readers(STANDBY) == 1;
      }
    });
    assertThat(source.warning()).isEmpty();
  }

  @Test
  void neitherAPromotedStandbyNorItsFollowerIsBelieved() {
    try (PostgresServer promoted = PRIMARY.startStandby(database.name);
        PostgresServer follower = PRIMARY.startStandby(database.name + "b")) {
      follower.stop();
      follower.follow(promoted, "follower");
      Source first = source(promoted);
      Source second = source(follower);
      Session onFirst = connect(first);
      Session onSecond = connect(second);
      onFirst.snapshot(shape).close();
      try (Snapshot _ = onSecond.snapshot(shape)) {
        assertThat(readers(follower)).isOne();
      }

      promoted.promote();
      // The follower is still in recovery, and now ahead of the primary in log and in ids.
      promoted.execute(
          "DO $$ BEGIN FOR n IN 1..1000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$",
          "SELECT pg_switch_wal()",
          "CREATE TABLE ahead ()");
      TestDatabase.await(() -> follower.query("SELECT to_regclass('ahead')") != null);

      assertPassedOver(first, onFirst, "no standby");
      assertPassedOver(second, onSecond, "does not follow");
      assertThat(problems(first)).contains("no standby");
      assertThat(problems(second)).contains("does not follow");
    }
  }

  @Test
  void aServerThatWasEmptiedIsNotBelievedThoughItHasTheSameNames() throws SQLException {
    try (PostgresServer emptied = PostgresServer.start()) {
      emptied.execute(
          "CREATE ROLE " + role + " LOGIN SUPERUSER", "CREATE DATABASE " + database.name);
      try (Connection connection = emptied.connect(database.name)) {
        connection.createStatement().execute("CREATE TABLE t (id int)");
      }
      Source source = source(emptied);

      assertPassedOver(source, connect(source), "is not being read");
      assertThat(problems(source)).contains("another database");
    }
  }

  @Test
  void aReadIsVoidIfItsStandbyLeavesThePrimaryJustThen() {
    String probe =
        database.query(
            "SELECT pg_get_functiondef('tidemark_%s.probe'::regproc)".formatted(database.name));
    database.execute(probe.replaceFirst("BEGIN", "BEGIN PERFORM pg_wal_replay_pause();"));
    database.replicas.add(STANDBY.url(database.name));
    Session session = connect(database.source());
    try {
      Snapshot snapshot = session.snapshot(shape);

      assertThatThrownBy(snapshot::close).isInstanceOf(SourceException.class);
      assertThatThrownBy(() -> session.mark(List.of(new byte[1])))
          .isInstanceOf(SourceException.class);
    } finally {
      STANDBY.execute("SELECT pg_wal_replay_resume()");
    }
  }

  @Test
  void aFrozenReadGivesWayToTheReplayOfDdlOnItsOwnTableOnly() {
    Shape calm = database.capture("calm");
    Source source = source(STANDBY);
    Snapshot bystander = connect(source).snapshot(calm);
    Snapshot frozen = connect(source).snapshot(shape);

    database.execute("ALTER TABLE t ADD c int");

    assertThat(database.awaitReplay(STANDBY)).isLessThan(Duration.ofSeconds(1));
    assertThatThrownBy(frozen::extent).isInstanceOf(SourceException.class);
    assertThat(bystander.extent()).isOne();
    bystander.close();
  }

  @Test
  void aReadGivesWayToTheReplayOfAVacuumAndItsThirdTryGoesToThePrimary() {
    Source source = source(STANDBY);
    for (int attempt = 0; attempt < 2; attempt++) {
      Snapshot frozen = connect(source).snapshot(shape);
      assertThat(readers(STANDBY)).isOne();

      database.execute("UPDATE calm SET id = id + 1", "VACUUM calm", "UPDATE t SET id = 1");

      assertThat(database.awaitReplay(STANDBY)).isLessThan(Duration.ofSeconds(1));
      assertThatThrownBy(frozen::extent).isInstanceOf(SourceException.class);
      assertThatThrownBy(frozen::close).isInstanceOf(SourceException.class);
    }
    connect(source).snapshot(shape);
    assertThat(readers(PRIMARY)).isOne();
  }

  @Test
  void smallTablesShareOneSnapshotUpToOneThatWasRewrittenSince() {
    database.execute(
        "CREATE TABLE bulky AS SELECT repeat('x', 1000) FROM generate_series(1, 30000)",
        "GRANT SELECT ON bulky TO " + role);
    List<Shape> shapes = List.of(shape, database.capture("bulky"), database.capture("calm"));
    List<Token> tokens = new ArrayList<>();
    AtomicInteger rows = new AtomicInteger();

    connect(source(STANDBY))
        .readWhole(
            shapes,
            _ -> {
              if (rows.incrementAndGet() == 2) {
                // The older snapshot would now see calm as empty.
                database.execute("TRUNCATE calm; INSERT INTO calm VALUES (2)");
                database.awaitReplay(STANDBY);
              }
            },
            tokens::add);

    assertThat(tokens).containsExactly(tokens.getFirst(), tokens.getFirst());
    assertThat(rows).hasValue(30_001);
  }

  @Test
  void aDeadNodesReadsAreEndedOnTheStandbyToo() {
    Source source = source(STANDBY);
    connect(source).snapshot(shape);
    assertThat(readers(STANDBY)).isOne();

    database.closeLater(source.connect("coordinator")).protection().disconnect("node");

    TestDatabase.await(() -> readers(STANDBY) == 0);
  }

  @Test
  void eachReadNamesItsServerAndAWatchThereSeesReplayFallBehind() {
    Source source = source(STANDBY);
    Session session = connect(source);
    session.snapshot(shape).close();
    assertThat(source.standbys("coordinator")).containsOnlyKeys(session.readsFrom());
    assertThat(session.protection().waitsForStandbys()).isFalse();

    try (StandbyWatch watch = source.standbys("coordinator").get(session.readsFrom()).get()) {
      TestDatabase.await(() -> watch.replayLagMicros() == 0 && watch.working() == 0);
      STANDBY.execute("SELECT pg_wal_replay_pause()");
      try {
        database.execute("INSERT INTO t VALUES (1)");
        TestDatabase.await(() -> watch.replayLagMicros() > 300_000);
        session.snapshot(shape).close();
        assertThat(session.readsFrom()).isEqualTo(Source.PRIMARY);
      } finally {
        STANDBY.execute("SELECT pg_wal_replay_resume()");
      }
      TestDatabase.await(() -> watch.replayLagMicros() == 0);
    }
  }

  @Test
  void aStandbyAdmitsNoMoreConnectionsThanThePrimary() {
    Supplier<StandbyWatch> connect = source(STANDBY).standbys("node").values().iterator().next();
    int limit =
        Integer.parseInt(
            database.query(
                "SELECT rolconnlimit FROM pg_roles WHERE rolname = '%s'".formatted(role)));
    List<StandbyWatch> open = Stream.generate(connect).limit(limit).toList();
    try {
      assertThatThrownBy(connect::get).isInstanceOf(SourceException.class);
    } finally {
      open.forEach(StandbyWatch::close);
    }
  }

  private void assertPassedOver(Source source, Session session, String reason) {
    database.execute("INSERT INTO t VALUES (1)");
    try (Snapshot snapshot = session.snapshot(shape)) {
      assertThat(readers(PRIMARY)).isOne();
      assertThat(LogRecorder.count(images -> snapshot.read(List.of(), Range.ALL, images)).values())
          .containsExactly(Long.valueOf(database.query("SELECT count(*) FROM t")));
    }
    assertThat(source.warning().orElseThrow()).contains(reason, "go to the primary");
  }

  private Source source(PostgresServer... standbys) {
    database.replicas.clear();
    List.of(standbys).forEach(standby -> database.replicas.add(url(standby)));
    Source source = database.source(url(PRIMARY), database.name);
    database.replicas.clear();
    return source;
  }

  private String url(PostgresServer server) {
    return server.url(database.name).replace("postgres@", role + "@");
  }

  private Session connect(Source source) {
    return database.closeLater(source.connect("node"));
  }

  private static String problems(Source source) {
    return source.admin().check().stream()
        .filter(problem -> problem.cause().contains("source.replicas"))
        .toList()
        .toString();
  }

  private int readers(PostgresServer server) {
    return Integer.parseInt(
        server.query(
            "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'"
                + " AND usename = '%s'".formatted(role)));
  }
}
