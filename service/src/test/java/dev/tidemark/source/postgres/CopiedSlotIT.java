package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby is promoted with a slot that was copied by its file and advanced, as Patroni does. */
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
