package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code check} and a node make of the server's settings and the slot. */
class ServerChecksIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void refusesARoleWhoseDdlFiresNoTrigger() {
    assumeTrue(SERVER.majorVersion() >= 17);
    database.execute("CREATE ROLE migrator");
    database.execute("ALTER ROLE migrator IN DATABASE postgres SET event_triggers = off");
    assertThat(database.source().admin().check()).isEmpty();
    database.execute(
        "ALTER ROLE migrator IN DATABASE " + database.name + " SET event_triggers = false");
    assertThatThrownBy(database::log).hasMessageContainingAll("migrator", "hidden_ddl");
    database.source(SERVER.url(database.name), database.name, "hidden_ddl").tail("relay").close();
  }

  /** The bundled server lacks Neon's library, but keeps its setting all the same. */
  @ParameterizedTest
  @ValueSource(strings = {"DATABASE %s", "ROLE %s_app"})
  void refusesNeonsSwitchForEventTriggers(String scope) {
    String alter = "ALTER " + scope.formatted(database.name);
    database.execute("CREATE ROLE " + database.name + "_app");
    database.execute(alter + " SET neon.event_triggers = off");
    try {
      assertThat(database.source().admin().check()).singleElement().matches(Problem::fatal);
      assertThatThrownBy(database::log).hasMessageContainingAll("neon.event", "hidden_ddl");
    } finally {
      database.execute(alter + " RESET ALL");
    }
  }

  @Test
  void forecastsTheSnapshotOfALargeTableThatHasNoIndexAndCannotBeCopiedByPage() {
    database.execute(
        "CREATE TABLE heap (id int) WITH (autovacuum_enabled = off)",
        "CREATE TABLE indexed (id int UNIQUE)");
    database.session();
    database.execute(
        "UPDATE pg_class SET relpages = 16845703 WHERE relname IN ('heap', 'indexed')");
    if (SERVER.majorVersion() >= 15) {
      assertThat(database.source().admin().check())
          .noneMatch(note -> note.cause().contains("snapshot"));
      database.execute(
          "CREATE EXTENSION pg_walinspect",
          "ALTER EXTENSION pg_walinspect DROP FUNCTION pg_get_wal_record_info");
    }

    assertThat(database.source().admin().check())
        .filteredOn(note -> note.cause().contains("snapshot"))
        .singleElement()
        .extracting(Problem::sentence)
        .asString()
        .contains("public.heap", "about 10 min", "pg_walinspect");
  }

  @Test
  void refusesTriggersThatSupautilsSkips() {
    String api = database.name + "_api";
    database.session();
    database.disconnect();
    database.execute(
        "CREATE ROLE %s; CREATE ROLE %s_admin".formatted(api, database.name),
        "ALTER DATABASE %s SET supautils.reserved_roles = 'absent, %s*'"
            .formatted(database.name, api));
    assertThat(database.source().admin().check()).isEmpty();

    database.execute(
        "ALTER FUNCTION tidemark_%s.on_ddl OWNER TO %1$s_admin".formatted(database.name));

    assertThat(database.source().admin().check()).singleElement().matches(Problem::fatal);
    assertThatThrownBy(database::log).hasMessageContainingAll("supautils", api, "hidden_ddl");
  }

  @ParameterizedTest
  @CsvSource({
    "max_slot_wal_keep_size, -1, uncapped_slot",
    "synchronous_standby_names, *, synchronous_relay"
  })
  void refusesAnUnsafeSettingUnlessItIsAccepted(String setting, String value, String risk) {
    database.execute("ALTER DATABASE " + database.name + " SET synchronous_commit = local");
    String old = database.query("SHOW " + setting);
    set(setting, value);
    try {
      assertThat(database.source().admin().check()).singleElement().matches(Problem::fatal);
      assertThatThrownBy(database::session).hasMessageContainingAll(setting, risk);
      assertThatThrownBy(database::log).hasMessageContaining(risk);
      Source accepting = database.source(SERVER.url(database.name), database.name, risk);
      assertThat(accepting.admin().check()).noneMatch(Problem::fatal).allMatch(Problem::tolerated);
      accepting.tail("relay").close();
    } finally {
      set(setting, old);
    }
  }

  @Test
  void aRunningRelayDoesNotBecomeASynchronousStandby() {
    database.execute("ALTER DATABASE " + database.name + " SET synchronous_commit = local");
    byte[] mark = {1};
    database.session();
    database.log();
    String old = database.query("SHOW synchronous_standby_names");
    set("synchronous_standby_names", "*");
    try {
      database.session().mark(List.of(mark));
      long pos = database.log().through(mark).getLast().pos();

      database.log().tail().confirm(pos);
      database.await("confirmed_flush_lsn - '0/0' = " + (pos - 1) + " FROM pg_replication_slots");
      database.execute("SELECT pg_sleep(0.1)");
      assertThat(database.query("SELECT sync_state FROM pg_stat_replication")).isEqualTo("async");
    } finally {
      set("synchronous_standby_names", old);
    }
  }

  @Test
  void checkSaysThatTheSlotIsLost() {
    database.events();
    database.disconnect();
    assertThat(database.source().admin().check()).isEmpty();
    String old = database.query("SHOW max_slot_wal_keep_size");
    set("max_slot_wal_keep_size", "1MB");
    try {
      TestDatabase.await(() -> {
        database.execute(
            "SELECT pg_logical_emit_message(true, '', '')", "SELECT pg_switch_wal()", "CHECKPOINT");
        return database.query("SELECT 1 FROM pg_replication_slots WHERE wal_status = 'lost'")
            != null;
      });
    } finally {
      set("max_slot_wal_keep_size", old);
    }

    assertThat(database.source().admin().check().toString())
        .contains("has discarded log", "fatal=false");
    database.events();
    assertThat(database.source().admin().check()).isEmpty();
  }

  @Test
  void namesWhatIsWrongWithAServer() throws IOException {
    try (PostgresServer server =
        PostgresServer.start("wal_level = replica", "max_replication_slots = 0")) {
      Source source = database.source(server.url(), "orders");
      assertThat(source.admin().check())
          .extracting(Problem::cause)
          .containsExactly("wal_level is replica", "no replication slot is free");
      server.stop();
      assertThat(source.admin().check().getFirst().cause())
          .contains("cannot connect", source.address());

      server.giveToServer(Files.createFile(server.dataDirectory().resolve("standby.signal")));
      server.resume();
      assertThatThrownBy(() -> source.connect("node")).hasMessageContaining("is a standby");
    }
  }

  private void set(String setting, String value) {
    database.execute(
        "ALTER SYSTEM SET " + setting + " = '" + value + "'", "SELECT pg_reload_conf()");
    TestDatabase.await(() -> SERVER.query("SHOW " + setting).equals(value));
  }
}
