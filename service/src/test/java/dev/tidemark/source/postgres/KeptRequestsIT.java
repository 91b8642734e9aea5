package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.source.LogRecorder.Marked;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator's marks are logged again if, and only if, they were lost with the slot. */
class KeptRequestsIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final Names names = Names.of(database.name);

  @BeforeEach
  void makeTheSlot() {
    database.events();
    database.disconnect();
  }

  @Test
  void lostOnesComeInOrderAndBeforeALaterOne() {
    request(1);
    dropTheSlot();
    request(2);
    database.execute(names.sql("SELECT pg_create_logical_replication_slot('@name@', 'pgoutput')"));
    request(3);

    assertThat(requests()).containsExactly(1, 2, 3);
  }

  @Test
  void oneThatIsStillInTheLogComesOnce() {
    request(1);
    database.source().tail("relay").close();

    assertThat(requests()).containsExactly(1);
  }

  @Test
  void oneThatWasConfirmedDoesNotComeAgain() {
    request(1);
    assertThat(requests()).containsExactly(1);
    LogTail tail = database.log().tail();
    tail.confirm(Long.parseLong(database.query("SELECT pg_current_wal_lsn() - '0/0'")));
    database.await(names.sql("@name@.slot_confirmed() IS NOT NULL"));
    database.events();
    request(2);
    dropTheSlot();

    assertThat(requests()).containsExactly(2);
  }

  @Test
  void aBanOnDdlStopsNoRequest() {
    database.execute(
        "CREATE FUNCTION ban() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$",
        "CREATE EVENT TRIGGER ban ON ddl_command_end WHEN TAG IN ('COMMENT') EXECUTE FUNCTION ban()");
    request(1);

    assertThat(requests()).containsExactly(1);
  }

  private void request(int number) {
    database.session().request(List.of(new byte[] {(byte) number}));
  }

  private void dropTheSlot() {
    database.disconnect();
    database.await("NOT bool_or(active) FROM pg_replication_slots");
    database.execute(names.sql("SELECT pg_drop_replication_slot('@name@')"));
  }

  /** The recorder's own marks are longer. */
  private List<Integer> requests() {
    return database.events().stream()
        .filter(Marked.class::isInstance)
        .map(event -> ((Marked) event).mark().toArray())
        .filter(mark -> mark.length == 1)
        .map(mark -> (int) mark[0])
        .toList();
  }
}
