package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogRecorder.Changed;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby is promoted with a slot that it synced, or that was copied as Patroni does. */
class CopiedSlotIT {
  @AutoClose private final PostgresServer primary = PostgresServer.start("autovacuum = off");
  @AutoClose private PostgresServer standby;

  private final TestDatabase database = new TestDatabase(primary);
  private final Names names = Names.of(database.name);

  @BeforeEach
  void setUp() {
    database.execute("CREATE TABLE t (id int)");
    database.capture("t");
    standby = primary.startStandby("standby", "hot_standby_feedback = on", "wal_keep_size = 1GB");
    moveRestartPoint();
  }

  @AfterEach
  void disconnect() {
    database.disconnect();
  }

  @Test
  void aCommitThatAFreshCopyWouldSkipDoesNotCountAsFollowed() throws SQLException {
    // With a transaction open at its restart_lsn, the copy has no snapshot until that has ended.
    Client open = database.client().execute("BEGIN", "SELECT pg_current_xact_id()");
    moveRestartPoint();
    copySlot();
    database.execute("INSERT INTO t VALUES (1)");
    long inserted = Long.parseLong(database.query("SELECT pg_current_wal_lsn() - '0/0'"));
    open.execute("COMMIT");
    advanceCopy();

    Source promoted = switchOver();

    try (LogRecorder log = new LogRecorder(promoted.tail("relay"));
        Session session = promoted.connect("node")) {
      assertThat(log.events(session)).isEmpty();
      assertThat(log.tail().start()).isGreaterThanOrEqualTo(inserted);
    }
  }

  @Test
  void aCopyThatHasSavedASnapshotOfItsOwnLosesNothing() throws SQLException {
    copySlot();
    String copied = database.query("SELECT pg_current_wal_insert_lsn()");
    for (int round = 0; !restartsAfter(standby, copied); round++) {
      assertThat(round).isLessThan(100);
      confirmAll();
      advanceCopy();
    }
    database.execute("INSERT INTO t VALUES (1)");

    Source promoted = switchOver();

    try (LogRecorder log = new LogRecorder(promoted.tail("relay"));
        Session session = promoted.connect("node")) {
      assertThat(log.events(session)).hasExactlyElementsOfTypes(Changed.class);
    }
  }

  @Test
  void aSyncedSlotThatWouldMissDdlIsReplaced() {
    syncAmidDdl();

    assertFollowsNewTable(switchOver());
  }

  @Test
  void aSyncedSlotThatWouldMissDdlIsReplacedThoughTheAdministratorMayNotListSnapshots() {
    forbidListing();
    syncAmidDdl();

    assertFollowsNewTable(switchOver());
  }

  @Test
  void checkDoesNotVouchForSuchASlot() {
    syncAmidDdl();

    assertThat(check()).contains("a failover would lose events");
  }

  @Test
  void anEstablishedSyncedSlotLosesNothing() {
    establishCopy();
    assertThat(check()).contains("a failover would lose no event");
    database.execute("INSERT INTO t VALUES (1)");

    Source promoted = switchOver();

    try (LogRecorder log = new LogRecorder(promoted.tail("relay"));
        Session session = promoted.connect("node")) {
      assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
    }
  }

  @Test
  void ifSnapshotsMayNotBeListedItGivesAGapAsCheckHasSaid() {
    forbidListing();
    establishCopy();
    assertThat(check()).contains("a failover would lose events", "pg_monitor");
    database.execute("INSERT INTO t VALUES (1)");
    long inserted = Long.parseLong(database.query("SELECT pg_current_wal_lsn() - '0/0'"));

    try (LogRecorder log = new LogRecorder(switchOver().tail("relay"))) {
      assertThat(log.tail().start()).isGreaterThanOrEqualTo(inserted);
    }
  }

  @Test
  void aNewTimelineIsKnownAtOnceOnAServerThatCannotNameItsLogFiles() {
    database.execute("ALTER FUNCTION pg_walfile_name RENAME TO withdrawn");
    // The checkpoint that follows a promotion is spread over minutes if it has pages to write.
    database.execute("CREATE TABLE filler AS SELECT generate_series(1, 100000)");

    Source promoted = switchOver();

    assertThat(standby.query("SELECT timeline_id FROM pg_control_checkpoint()")).isEqualTo("1");
    promoted.connect("node").close();
    assertThat(promoted.latestPrimary().orElseThrow().timeline()).isEqualTo(2);
    standby.execute("CHECKPOINT");
    promoted.tail("relay").close();
    assertThat(promoted.latestPrimary().orElseThrow().timeline()).isEqualTo(2);
  }

  @Test
  void theSlotCatchesUpWithANewCopyBesideOverlappingWrites() {
    Client open = overlap(database.client().execute("BEGIN", "INSERT INTO t VALUES (0)"));
    startSyncing();
    long wanted = Long.parseLong(standby.query(ofSlot("catalog_xmin")));

    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();
    while (Long.parseLong(primary.query(ofSlot("catalog_xmin"))) < wanted) {
      assertThat(System.nanoTime() - deadlineNanos).as("the slot is overdue").isNegative();
      // As the coordinator does all the time.
      database.session().protection().failoverReadiness();
      open = overlap(open);
    }
  }

  /** Each transaction writes before the last one commits. Returns the one that is still open. */
  private Client overlap(Client first) {
    Client open = first;
    for (int round = 0; round < 5; round++) {
      Client next = database.client().execute("BEGIN", "INSERT INTO t VALUES (0)");
      open.execute("COMMIT").close();
      open = next;
      confirmAll();
    }
    return open;
  }

  private void establishCopy() {
    startSyncing();
    String copied = database.query("SELECT pg_current_wal_insert_lsn()");
    confirmUntilStandbyHas("NOT temporary AND restart_lsn > '" + copied + "'");
  }

  private void forbidListing() {
    database.execute(
        "CREATE ROLE plain", names.sql("ALTER FUNCTION @name@.has_saved_snapshot OWNER TO plain"));
  }

  private void startSyncing() {
    assumeTrue(primary.majorVersion() >= 17);
    primary.execute(
        "ALTER SYSTEM SET synchronized_standby_slots = 'standby'", "SELECT pg_reload_conf()");
    database.awaitReplay(standby);
    standby.execute("ALTER SYSTEM SET sync_replication_slots = on", "SELECT pg_reload_conf()");
    TestDatabase.await(() -> standby.query(ofSlot("catalog_xmin")) != null);
  }

  /** The table u is published while the standby's decoder is building its first snapshot. */
  private void syncAmidDdl() {
    database.execute("CREATE TABLE u (id int)", "ALTER TABLE u REPLICA IDENTITY FULL");
    Client first = database.client().execute("BEGIN", "SELECT pg_current_xact_id()");
    moveRestartPoint();
    startSyncing();
    Client second = database.client().execute("BEGIN", "INSERT INTO t VALUES (0)");
    database.capture("u");
    first.execute("COMMIT");
    confirmAll();
    // This lets the primary's catalog_xmin reach the copy's.
    database.execute(names.sql("SELECT @name@.touch_catalog()"));
    // This one stays open, and keeps the copy's restart_lsn where it is.
    database.client().execute("BEGIN", "INSERT INTO t VALUES (0)");
    second.execute("COMMIT");
    confirmUntilStandbyHas("NOT temporary");
  }

  private void confirmUntilStandbyHas(String condition) {
    TestDatabase.await(() -> {
      confirmAll();
      return "t".equals(standby.query(ofSlot(condition)));
    });
  }

  private String check() {
    String hosts = ":%d,127.0.0.1:%d/".formatted(primary.port(), standby.port());
    String url = primary.url(database.name).replace(":" + primary.port() + "/", hosts);
    return database.source(url, database.name).admin().check().toString();
  }

  private void assertFollowsNewTable(Source promoted) {
    try (LogRecorder log = new LogRecorder(promoted.tail("relay"));
        Session session = promoted.connect("node");
        Client writer = new Client(standby.connect(database.name))) {
      writer.execute("INSERT INTO u VALUES (1)");
      assertThat(log.events(session)).filteredOn(Changed.class::isInstance).hasSize(1);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private void moveRestartPoint() {
    String now = database.query("SELECT pg_current_wal_insert_lsn()");
    TestDatabase.await(() -> {
      confirmAll();
      return restartsAfter(primary, now);
    });
  }

  private void confirmAll() {
    database.execute("CHECKPOINT");
    database.events();
    long pos = Long.parseLong(database.query("SELECT pg_current_wal_lsn() - '0/0'"));
    database.log().tail().confirm(pos);
    database.await(names.sql("@name@.slot_confirmed() = " + pos));
  }

  private boolean restartsAfter(PostgresServer server, String pos) {
    return server.query(ofSlot("restart_lsn > '" + pos + "'")).equals("t");
  }

  private String ofSlot(String value) {
    return names.sql("SELECT " + value + " FROM pg_replication_slots WHERE slot_name = '@name@'");
  }

  private void copySlot() {
    Path slot = Path.of("pg_replslot", names.object());
    database.execute("CHECKPOINT");
    database.awaitReplay(standby);
    standby.stop();
    Programs.copy(primary.dataDirectory().resolve(slot), standby.dataDirectory().resolve(slot));
    standby.resume();
  }

  private void advanceCopy() throws SQLException {
    String confirmed = primary.query(ofSlot("confirmed_flush_lsn"));
    database.awaitReplay(standby);
    try (Client manager = new Client(standby.connect(database.name))) {
      manager.execute(
          names.sql("SELECT pg_replication_slot_advance('@name@', '" + confirmed + "')"));
    }
  }

  private Source switchOver() {
    database.awaitReplay(standby);
    database.disconnect();
    primary.stop();
    standby.promote();
    return database.source(standby.url(database.name), database.name);
  }
}
