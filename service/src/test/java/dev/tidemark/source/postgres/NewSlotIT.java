package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.bytes.Slice;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.LogRecorder.Marked;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table is published while the slot is being made, at the step where PostgreSQL misses DDL. */
class NewSlotIT {
  private static final String WAITING_RELAY =
      " FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = 'PgSleep'";

  // An ANALYZE changes the catalog, which would mend the slot's snapshot.
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start("autovacuum = off");

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);

  @BeforeEach
  void setUp() {
    database.execute("CREATE TABLE t (id int)", "ALTER TABLE t REPLICA IDENTITY FULL");
    database.session();
    database.execute(names.sql("SELECT @name@.accept_guard(@name@.guard())"));
  }

  @Test
  void theFirstSlotHasItsChanges() {
    assertFollows(publishDuring(database::log));
  }

  @Test
  void theMakingOfASlotHoldsUpNoIndexBuild() {
    Client open = begin();
    var relay = inBackground(database::log);
    awaitBlockedBy(open);
    // The driver's last query keeps its snapshot until another statement comes.
    open.execute("SET lock_timeout = 0");

    Throwable failure =
        catchThrowable(() ->
            database
                .client()
                .execute("SET lock_timeout = '10s'", "CREATE INDEX CONCURRENTLY ON t (id)"));

    open.execute("COMMIT");
    relay.join();
    assertThat(failure).isNull();
  }

  @Test
  void aSlotThatWasMadeByHandAfterALossHasANewTablesChanges() {
    makeByHandAfterALoss();

    assertFollows(database.log());
  }

  @Test
  void aTransactionThatHasTheStaleSnapshotSpoilsNoLaterOne() {
    makeByHandAfterALoss();
    Client stale = begin().execute("INSERT INTO t VALUES (0)");
    var relay = waitingRelay();
    database.session().request(List.of(new byte[] {7}));
    stale.execute("COMMIT");

    assertThat(relay.join().events(database.session()))
        .containsExactly(new Marked(Slice.of(new byte[] {7})));
    assertFollows(relay.join());
  }

  @Test
  void aRelayThatDiesHalfWayLeavesNoSlotThatIsTrusted() {
    makeByHandAfterALoss();
    Client stale = begin().execute("INSERT INTO t VALUES (0)");
    var relay = waitingRelay();
    database.execute("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication");
    TestDatabase.await(relay::isDone);
    stale.execute("COMMIT");
    database.forgetLog();

    assertFollows(database.log());
  }

  @Test
  void aFirstSlotThatAwaitsItsFloorIsNotTakenForACopy() {
    Client first = begin();
    var relay = inBackground(database::log);
    awaitBlockedBy(first);
    Client second = begin();
    first.execute("COMMIT");
    awaitBlockedBy(second);
    Client third = begin();
    second.execute("COMMIT");
    database.await("true" + WAITING_RELAY);
    database.execute("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication");
    TestDatabase.await(relay::isDone);
    third.execute("COMMIT");
    String position = "SELECT confirmed_flush_lsn FROM pg_replication_slots";
    String made = database.query(position);

    database.log();

    assertThat(database.query(position)).isEqualTo(made);
  }

  @Test
  void afterACrashTheSameChangesComeAgain() {
    long start = publishDuring(database::log).tail().start();
    database.execute("INSERT INTO t VALUES (1)");

    database.disconnect();
    SERVER.crash();
    SERVER.resume();

    assertThat(database.log().tail().start()).isEqualTo(start);
    assertThat(database.events()).filteredOn(Changed.class::isInstance).hasSize(1);
  }

  private void makeByHandAfterALoss() {
    database.log().close();
    database.forgetLog();
    database.await("NOT bool_or(active) FROM pg_replication_slots");
    database.execute(names.sql("SELECT pg_drop_replication_slot('@name@')"));
    Client administrator = database.client();
    String create = names.sql("SELECT pg_create_logical_replication_slot('@name@', 'pgoutput')");
    publishDuring(() -> administrator.query(create));
  }

  private <T> T publishDuring(Supplier<T> makeSlot) {
    Client first = begin();
    CompletableFuture<T> made = inBackground(makeSlot);
    awaitBlockedBy(first);
    // This one keeps the snapshot's xmin below the DDL.
    Client second = begin();
    assertThat(database.describe("t").usableShape()).isPresent();
    first.execute("COMMIT");
    awaitBlockedBy(second);
    // The first change from here on has the snapshot made.
    database.execute("INSERT INTO t VALUES (0)");
    second.execute("COMMIT");
    return made.join();
  }

  private CompletableFuture<LogRecorder> waitingRelay() {
    var relay = inBackground(database::log);
    TestDatabase.await(() -> relay.isDone() || database.query("SELECT 1" + WAITING_RELAY) != null);
    return relay;
  }

  private void assertFollows(LogRecorder log) {
    log.events(database.session());
    database.execute("INSERT INTO t VALUES (1)");
    assertThat(log.events(database.session())).hasExactlyElementsOfTypes(Changed.class);
  }

  private Client begin() {
    return database.client().execute("BEGIN", "SELECT pg_current_xact_id()");
  }

  private void awaitBlockedBy(Client client) {
    database.await(
        "bool_or(NOT granted) FROM pg_locks WHERE transactionid = '%s'"
            .formatted(client.query("SELECT pg_current_xact_id()::xid")));
  }

  private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, task -> Thread.ofPlatform().daemon().start(task));
  }
}
