package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.Shape;
import dev.tidemark.testing.PostgresServer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RollbacksIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void aRollbackThatOutgrowsTheSendersMemoryAfterASavepointStopsNothing() {
    database.execute(
        "ALTER DATABASE " + database.name + " SET logical_decoding_work_mem = '64kB'",
        "CREATE TABLE t (id int)");
    Shape table = database.capture("t");
    database.disconnect();

    database.execute(
        "BEGIN; SAVEPOINT s; INSERT INTO t VALUES (0); RELEASE s;"
            + " INSERT INTO t SELECT generate_series(1, 20000); ROLLBACK",
        "INSERT INTO t VALUES (-1)");

    assertThat(database.replay(table)).hasSize(1);
  }
}
