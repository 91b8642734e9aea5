package dev.tidemark.source.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.source.Protection;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.TcpProxy;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The limit holds whatever nodes and commands do, and leaves a way in for a new coordinator. */
@Timeout(120)
class ConnectionLimitIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final int LIMIT = 7;
  private static final Executor THREADS = task -> Thread.ofPlatform().daemon().start(task);

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final String role = "role_" + database.name;
  private Source source;

  @BeforeEach
  void createRole() {
    database.maxConnections = OptionalInt.of(LIMIT);
    database.execute("CREATE ROLE " + role + " LOGIN");
    source =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
  }

  @Test
  void theScriptForANewRoleLeavesTheFormerItsRightsWhileThatHasTheSlot() {
    database.execute(source.admin().setUpScript(), "CREATE ROLE next_" + role + " LOGIN");
    String script =
        database
            .source(
                SERVER.url(database.name).replace("postgres@", "next_" + role + "@"), database.name)
            .admin()
            .setUpScript();
    String mayUse =
        "SELECT has_schema_privilege('%s', '%s', 'USAGE')::text"
            .formatted(role, Names.of(database.name).object());

    try (var _ = source.tail("former")) {
      database.execute(script);
    }
    assertThat(database.query(mayUse)).isEqualTo("true");

    TestDatabase.await(() ->
        database
            .query(
                "SELECT count(*) FROM pg_stat_activity WHERE usename = '"
                    + role
                    + "' AND backend_type = 'walsender'")
            .equals("0"));
    database.execute(script);
    assertThat(database.query(mayUse)).isEqualTo("false");
  }

  @Test
  void noSampleSeesTooManyThoughEveryoneConnectsAtOnceAndNoRelayCloses() {
    database.execute(source.admin().setUpScript());
    source.tail("first").close();
    for (int node = 0; node < 2; node++) {
      database.closeLater(source.connect("node"));
    }
    CompletableFuture<Void> crowd =
        CompletableFuture.allOf(
            IntStream.range(0, 9)
                .mapToObj(index -> CompletableFuture.runAsync(() -> jostle(index), THREADS))
                .toArray(CompletableFuture<?>[]::new));

    int most = 0;
    while (!crowd.isDone()) {
      String count =
          database.query("SELECT count(*) FROM pg_stat_activity WHERE usename = '" + role + "'");
      most = Math.max(most, Integer.parseInt(count));
    }

    crowd.join();
    assertThat(most).isEqualTo(LIMIT);
  }

  @Test
  void anotherUserWhoHoldsTheRelaysLockDoesNotKeepItOut() {
    database.execute(source.admin().setUpScript());
    String name = "tidemark_" + database.name;
    database.execute("SELECT pg_advisory_lock(hashtext('" + name + "'), 0)");

    database.closeLater(source.tail("relay"));

    assertThat(database.query("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
        .as("the lock was held all along")
        .isEqualTo("1");
  }

  private void jostle(int index) {
    for (int turn = 0; turn < 10; turn++) {
      try {
        if (index % 3 == 0) {
          database.closeLater(source.tail("relay" + index));
        } else {
          source.connect(index % 3 == 1 ? Source.COMMAND : "prober").close();
        }
      } catch (SourceException turnedAwayOrEnded) {
        // The count is what matters.
      }
    }
  }

  @Test
  void aFrozenCoordinatorGivesWayEvenIfEveryPlaceIsTaken() {
    database.execute(source.admin().setUpScript());
    List<Session> frozen =
        IntStream.range(1, LIMIT)
            .mapToObj(_ -> database.closeLater(source.connect("frozen")))
            .toList();
    assertThatThrownBy(() -> source.connect("next"))
        .isInstanceOfSatisfying(SourceException.class, e -> assertThat(e.isCrowded()).isTrue());

    frozen.getFirst().protection().expireWhenIdle();

    Session next = database.closeLater(source.connect(Source.COMMAND));
    assertThat(next.protection().places(LIMIT).free()).isZero();
    next.protection().disconnect("frozen");
    TestDatabase.await(
        () -> next.protection().places(LIMIT).equals(new Protection.Places(LIMIT - 2, 1, 1)));
  }

  @Test
  void readersMakeWayForOtherUsersOfTheRoleAndForALowerLimit() {
    database.execute(source.admin().setUpScript());
    database.maxConnections = OptionalInt.of(LIMIT + 3);
    Source raised =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
    Source neighbour =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), "neighbour");
    assertThat(raised.admin().check().toString())
        .contains("may open only 6", "CONNECTION LIMIT 9", "fatal=false");
    database.closeLater(neighbour.connect("node"));

    assertThat(
            database.closeLater(raised.connect("node")).protection().places(LIMIT + 3).borrowed())
        .isEqualTo(4);
  }

  @Test
  void anUnsetLimitFollowsTheDataAndTheServersRoom() {
    database.maxConnections = OptionalInt.empty();
    Source bySize =
        database.source(SERVER.url(database.name).replace("postgres@", role + "@"), database.name);
    database.execute("CREATE TABLE giant (id int PRIMARY KEY) WITH (autovacuum_enabled = off)");
    database.execute(bySize.admin().setUpScript());
    String limit = "SELECT rolconnlimit FROM pg_roles WHERE rolname = '" + role + "'";
    assertThat(database.query(limit)).isEqualTo("15");

    database.execute("UPDATE pg_class SET relpages = 100000000 WHERE relname = 'giant'");
    assertThat(spareConnections(bySize)).isEqualTo(16);
    // The server's eight workers stand for eight cores, which sixteen readers fill.
    assertThat(bySize.admin().check())
        .filteredOn(problem -> problem.remedy().endsWith("CONNECTION LIMIT 21"))
        .singleElement()
        .matches(SourceAdmin.Problem::tolerated);
    database.execute(bySize.admin().setUpScript());
    assertThat(database.query(limit)).isEqualTo("21");
    assertThat(spareConnections(bySize)).isEqualTo(22);

    database.execute("ALTER DATABASE " + database.name + " CONNECTION LIMIT 40");
    assertThat(spareConnections(bySize)).isBetween(18, 20);
    assertThat(bySize.admin().check().toString()).doesNotContain("CONNECTION LIMIT");

    database.execute("GRANT INSERT ON giant TO " + role);
    assertThat(spareConnections(bySize)).as("for a role that others use").isZero();
  }

  private static int spareConnections(Source source) {
    try (Session session = source.connect("node")) {
      return session.protection().spareConnections();
    }
  }

  /** The nodes' roles hold all their places, and then two things need the spare one at once. */
  @Test
  @KnownIssue("a role that PostgreSQL does not limit can pass source.max_connections")
  void theLimitHoldsForASuperuserToo() {
    Source superuser = database.source();
    database.closeLater(superuser.tail("relay"));
    for (int place = 2; place < LIMIT; place++) {
      database.closeLater(superuser.connect("node"));
    }
    database.closeLater(superuser.connect(Source.COMMAND));

    assertThatThrownBy(() -> database.closeLater(superuser.connect("prober")))
        .isInstanceOf(SourceException.class);
  }

  @Test
  @KnownIssue("a relay that wakes in the middle of connecting adds a WAL sender for a moment")
  void theLimitHoldsThoughARelayWakesAfterItsSuccessorHasStarted() {
    database.execute(source.admin().setUpScript());
    CompletableFuture<Void> frozen = new CompletableFuture<>();
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    CompletableFuture<String> senders = new CompletableFuture<>();
    String count =
        "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'walsender' AND usename = '"
            + role
            + "'";
    try (TcpProxy proxy = new TcpProxy(SERVER.port())) {
      proxy.watch(() -> {
        AtomicBoolean streams = new AtomicBoolean();
        return (_, bytes, length) -> {
          String text = new String(bytes, 0, length, ISO_8859_1);
          if (text.contains("replication\0database")) {
            streams.set(true);
            frozen.complete(null);
            thaw.join();
          } else if (streams.get() && text.contains("SHOW server_version_num")) {
            senders.complete(database.query(count));
          }
        };
      });
      String url =
          SERVER
              .url(database.name)
              .replace("postgres@", role + "@")
              .replace(":" + SERVER.port(), ":" + proxy.port());
      Source slow = database.source(url, database.name);
      var woken =
          CompletableFuture.runAsync(() -> slow.tail("woken").close(), THREADS)
              .exceptionally(_ -> null);
      frozen.join();
      database.closeLater(source.tail("next"));
      thaw.complete(null);
      woken.join();
    }
    assertThat(senders.getNow("1")).isEqualTo("1");
  }

  @Test
  void theScriptLimitsNoRoleThatAnApplicationMayUse() {
    assertThat(source.admin().setUpScript()).contains("CONNECTION LIMIT 6", "CONNECTION LIMIT -1");
    database.execute("CREATE TABLE t (id int)", "GRANT INSERT ON t TO " + role);
    assertThat(source.admin().setUpScript()).doesNotContain("CONNECTION LIMIT");
    assertThat(database.source().admin().setUpScript()).doesNotContain("CONNECTION LIMIT");
  }
}
