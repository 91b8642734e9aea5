package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The source remembers how far relays have confirmed, which is what shows a restored Kafka. */
class SlotPositionIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);

  /** A crash takes the slot back to where it was last saved. */
  @Test
  void aSlotThatHasGoneBackLowersNoPositionOnRecord() {
    confirmAll();
    database.execute(
        names.sql("SELECT pg_copy_logical_replication_slot('@name@', '@name@_saved')"));
    long confirmed = confirmAll();
    heartbeat();
    dropTheSlot();
    database.execute(
        names.sql("SELECT pg_copy_logical_replication_slot('@name@_saved', '@name@')"),
        names.sql("SELECT pg_drop_replication_slot('@name@_saved')"));
    heartbeat();

    assertThat(database.log().tail().confirmedAtLeast()).isEqualTo(confirmed);
  }

  private long confirmAll() {
    database.events();
    long pos = Long.parseLong(database.query("SELECT pg_current_wal_lsn() - '0/0'"));
    database.log().tail().confirm(pos);
    database.await(names.sql("@name@.slot_confirmed() = " + pos));
    return pos;
  }

  private void heartbeat() {
    database.session().mark(List.of());
  }

  private void dropTheSlot() {
    database.disconnect();
    database.execute(
        "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots",
        names.sql("SELECT pg_drop_replication_slot('@name@')"));
  }
}
