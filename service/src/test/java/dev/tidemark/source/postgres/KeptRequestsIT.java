package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.KnownIssue;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder.Marked;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @AfterEach
  void allowDdl() {
    database.execute("DROP EVENT TRIGGER IF EXISTS audit");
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
  void aRequestThatIsStillInTheLogComesOnce() {
    request(1);
    database.source().tail("relay").close();

    assertThat(requests()).containsExactly(1);
  }

  @Test
  void aRequestThatWasConfirmedDoesNotComeAgain() {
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

  @ParameterizedTest
  @ValueSource(strings = {"RAISE 'no'", "INSERT INTO ddl_log VALUES (tg_tag)"})
  void aFailingEventTriggerStopsNeitherARequestNorANewSlot(String action) {
    request(1);
    addEventTrigger(action);
    request(2);
    dropTheSlot();

    assertThat(requests()).containsExactly(1, 2);
  }

  @Test
  void aFailingEventTriggerStopsNoRelayWhoseRoleHasANewName() {
    database.execute(names.sql("COMMENT ON FUNCTION @name@.capture_role IS 'former'"));
    addEventTrigger("RAISE 'no'");
    request(1);

    assertThat(requests()).containsExactly(1);
  }

  @Test
  void aFailingEventTriggerStopsNoRelayWithNewPatterns() {
    database.execute(names.sql("SELECT @name@.select_tables('{public.former}', '{}')"));
    addEventTrigger("RAISE 'no'");
    String included = names.sql("SELECT @name@.selection() ->> 'include'");

    assertThatCode(() -> database.source().tail("relay").close()).doesNotThrowAnyException();
    assertThat(database.query(included)).isEqualTo("[\"*\"]");

    allowDdl();
    for (int start = 0; start < 2; start++) {
      database.execute(names.sql("SELECT @name@.select_tables('{public.later}', '{}')"));
      assertThat(database.query(included)).isEqualTo("[\"public.later\"]");
    }
    assertThat(database.query(names.sql("SELECT @name@.selection_is_aside()"))).isEqualTo("f");
  }

  @Test
  void aFailingEventTriggerStopsNoRelayThatMustAcceptANewGuard() {
    addEventTrigger("RAISE 'no'");
    long start = 0;
    for (int round = 0; round < 2; round++) {
      database.execute(
          names.sql("ALTER EVENT TRIGGER @name@_end DISABLE"),
          names.sql("ALTER EVENT TRIGGER @name@_end ENABLE ALWAYS"));
      if (round > 0) {
        assertThatCode(database::events).hasMessageContaining("tampered");
      }
      database.disconnect();
      assertThat(database.log().tail().start()).isGreaterThan(start);
      start = database.log().tail().start();
      database.events();
    }
    database.disconnect();

    assertThat(database.log().tail().start()).isEqualTo(start);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RAISE 'no ddl_log'", "INSERT INTO ddl_log VALUES (tg_tag)"})
  void aTableThatItKeepsOutOfThePublicationFailsWithTheCause(String action) {
    database.execute("CREATE TABLE t AS SELECT 1 AS n", "ALTER TABLE t REPLICA IDENTITY FULL");
    database.session().release(List.of(new TableName("public", "t")));
    addEventTrigger(action);
    if (action.startsWith("INSERT")) {
      // One that only lacks its search path is otherwise kept from firing.
      database.execute("ALTER EVENT TRIGGER audit ENABLE ALWAYS");
    }

    assertThat(database.describe("t").toString()).contains("Refused", "ddl_log");

    allowDdl();
    assertThat(database.describe("t")).isInstanceOf(Description.Usable.class);
  }

  @Test
  void anExcludedTableLeavesThePublicationAllTheSame() {
    database.execute("CREATE TABLE t (n int)");
    database.capture("t");
    addEventTrigger("INSERT INTO ddl_log VALUES (tg_tag)");

    database.session().release(List.of(new TableName("public", "t")));

    assertThat(database.query(names.sql("SELECT @name@.published('t'::regclass)"))).isNull();
  }

  @Test
  void aReleaseThatMeetsALockSaysSo() {
    database.execute("CREATE TABLE t (n int)");
    database.capture("t");
    List<TableName> tables = List.of(new TableName("public", "t"));
    try (TestDatabase.Client other = database.client()) {
      other.execute("BEGIN", "LOCK t IN SHARE UPDATE EXCLUSIVE MODE");
      assertThat(database.session().release(tables)).isFalse();
      other.execute("COMMIT");
    }

    assertThat(database.session().release(tables)).isTrue();
    assertThat(database.query(names.sql("SELECT @name@.published('t'::regclass)"))).isNull();
  }

  @Test
  @KnownIssue("a waiting request is lost if the source crashes and the slot is lost too")
  void aRequestOutlastsACrashAndTheSlot() {
    try (PostgresServer server = PostgresServer.start();
        TestDatabase crashing = new TestDatabase(server)) {
      crashing.events();
      crashing.session().request(List.of(new byte[] {1}));
      crashing.disconnect();
      server.crash();
      server.resume();
      server.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");

      assertThat(requests(crashing)).containsExactly(1);
    }
  }

  @Test
  void anOpenAnalyzeStopsNoRelay() throws SQLException {
    request(1);
    try (Connection other = SERVER.connect(database.name);
        Statement statement = other.createStatement()) {
      other.setAutoCommit(false);
      statement.execute("ANALYZE");

      assertThatCode(() -> database.source().tail("relay").close()).doesNotThrowAnyException();
    }
  }

  private void addEventTrigger(String action) {
    database.execute(
        "CREATE TABLE ddl_log (tag text)",
        "CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN %s; END $$"
            .formatted(action),
        "CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION audit()");
  }

  private void request(int number) {
    database.session().request(List.of(new byte[] {(byte) number}));
  }

  private void dropTheSlot() {
    database.disconnect();
    database.await("NOT bool_or(active) FROM pg_replication_slots");
    database.execute(names.sql("SELECT pg_drop_replication_slot('@name@')"));
  }

  private List<Integer> requests() {
    return requests(database);
  }

  /** The recorder's own marks are longer. */
  private static List<Integer> requests(TestDatabase database) {
    return database.events().stream()
        .filter(Marked.class::isInstance)
        .map(event -> ((Marked) event).mark().toArray())
        .filter(mark -> mark.length == 1)
        .map(mark -> (int) mark[0])
        .toList();
  }
}
