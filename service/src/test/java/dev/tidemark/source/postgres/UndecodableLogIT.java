package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.table.Shape;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.TestDatabase.Client;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Logs that the server decodes wrongly or not at all, and marks that the tail cannot verify. */
class UndecodableLogIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final byte[] MARK = {1};

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private Shape shape;

  @BeforeEach
  void capture() {
    database.execute("CREATE TABLE t (id int)", "CREATE TABLE imports (line text)");
    database.capture("imports");
    shape = database.capture("t");
  }

  @Test
  void aLargeStepThatIsRolledBackHidesNoOtherSessionsTruncate() {
    database.execute("CREATE TABLE jobs (note text)");
    database.capture("jobs");
    database.disconnect();
    Client job = database.client().execute("BEGIN", "INSERT INTO jobs VALUES ('begun')");
    job.execute("SAVEPOINT step", "INSERT INTO imports VALUES ('header')");
    database.execute("TRUNCATE t");
    job.execute("INSERT INTO imports SELECT repeat('x', 960) FROM generate_series(1, 16000)");
    job.execute("ROLLBACK TO step", "INSERT INTO t VALUES (1)", "COMMIT");

    assertThat(LogRecorder.readable(database.replay(shape), 1)).isEqualTo(Map.of(List.of("1"), 1L));
  }

  @Test
  void anErrorThatComesBackAtOnePlaceIsPassedOver() throws IOException {
    database.execute("INSERT INTO t VALUES (1)");
    long written = Long.parseLong(database.query("SELECT pg_current_wal_lsn() - '0/0'"));
    database.disconnect();
    Path disk = Files.createDirectory(SERVER.dataDirectory().resolveSibling(database.name));
    SERVER.giveToServer(disk);
    SERVER.execute(
        "CREATE TABLESPACE %s LOCATION '%s'".formatted(database.name, disk),
        "ALTER DATABASE %s SET TABLESPACE %1$s".formatted(database.name));
    database.session().mark(List.of(MARK));
    Source source = database.source();

    for (int tries = 0; tries < 3; tries++) {
      try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
        assertThatThrownBy(() -> log.through(MARK)).hasMessageContaining("could not map");
      }
    }

    LogTail tail = database.log().tail();
    assertThat(tail.start()).isGreaterThan(written);
    database.execute("INSERT INTO t VALUES (2)");
    assertThat(LogRecorder.readable(database.replay(shape), 1)).isEqualTo(Map.of(List.of("2"), 1L));
  }

  @Test
  void aValueThatIsTooDeepToPrintIsPassedOver() {
    database.execute("CREATE TABLE alerts (queries tsquery[])");
    database.capture("alerts");
    database.disconnect();
    database.execute(
        "INSERT INTO alerts SELECT ARRAY[string_agg('w' || n, '|')::tsquery]"
            + " FROM generate_series(1, 3000) n",
        "ALTER DATABASE " + database.name + " SET max_stack_depth = '100kB'");
    database.session().mark(List.of(MARK));
    Source source = database.source();

    for (int tries = 0; tries < 3; tries++) {
      try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
        assertThatThrownBy(() -> log.through(MARK)).hasMessageContaining("stack depth");
      }
    }

    assertThat(database.query("SELECT count(*) FROM pg_replication_slots")).isEqualTo("0");
  }

  @Test
  void aSenderThatIsEndedAgainAndAgainAtOnePlaceCostsNoGap() {
    database.disconnect();
    Source source = database.source();
    for (int tries = 0; tries < 5; tries++) {
      try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
        database.execute("SELECT pg_cancel_backend(active_pid) FROM pg_replication_slots");
        assertThatThrownBy(() -> log.through(MARK)).hasMessageContaining("canceling");
      }
      assertThat(database.query("SELECT count(*) FROM pg_replication_slots")).isEqualTo("1");
    }
  }

  /** The server reports zeros as an internal error, like those that lie in the log. */
  @ParameterizedTest
  @CsvSource({"false, already been removed", "true, invalid magic number"})
  void aFileOfTheLogThatIsAwayForAWhileCostsNoGap(boolean zeros, String error) throws IOException {
    database.execute("INSERT INTO t VALUES (1)");
    String name = database.query("SELECT pg_walfile_name(pg_switch_wal())");
    database.session().mark(List.of(MARK));
    database.disconnect();
    Path file = SERVER.dataDirectory().resolve("pg_wal").resolve(name);
    Path aside = Files.move(file, SERVER.dataDirectory().resolveSibling(name));
    try {
      if (zeros) {
        SERVER.giveToServer(Files.write(file, new byte[(int) Files.size(aside)]));
      }
      Source source = database.source();
      for (int tries = 0; tries < 5; tries++) {
        try (LogRecorder log = new LogRecorder(source.tail("relay"))) {
          assertThatThrownBy(() -> log.through(MARK)).hasMessageContaining(error);
        }
        assertThat(database.query("SELECT count(*) FROM pg_replication_slots")).isEqualTo("1");
      }
    } finally {
      Files.move(aside, file, StandardCopyOption.REPLACE_EXISTING);
    }

    assertThat(LogRecorder.readable(database.replay(shape), 1)).isEqualTo(Map.of(List.of("1"), 1L));
  }

  @Test
  void aRunningTailStopsAtTheFirstMarkUnderANewSecret() {
    Names names = Names.of(database.name);
    database.execute(names.sql("DROP SCHEMA @name@ CASCADE"));
    // Unlike the script, a restore brings the objects back without ending the WAL sender.
    database.execute(
        database.source().admin().setUpScript().replace("pg_terminate_backend", "abs"));
    database.closeLater(database.source().connect("node")).mark(List.of(MARK));

    assertThatThrownBy(() -> database.log().through(MARK))
        .isInstanceOf(SourceException.class)
        .hasMessageContaining("set up anew");
  }
}
