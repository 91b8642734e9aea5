package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a session says of tables, and what it refuses. */
class SessionIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void aTransactionThatWasLeftOpenServesNoOtherCall() {
    database.execute("CREATE TABLE t (n int)");
    Shape shape = database.capture("t");
    List<Consumer<Session>> calls =
        List.of(
            session -> session.snapshot(shape),
            session -> session.join(shape, "1-1-1"),
            session -> session.readWhole(List.of(shape), _ -> {}, _ -> {}),
            session -> session.mark(List.of(new byte[1])),
            Session::token);
    for (Consumer<Session> call : calls) {
      try (Session session = database.source().connect("node")) {
        Snapshot forgotten = session.snapshot(shape);
        forgotten.read(List.of(), Range.ALL, _ -> {});

        assertThatThrownBy(() -> call.accept(session))
            .isInstanceOf(SourceException.class)
            .hasMessageContaining("still in a transaction");
      }
    }
  }

  /** The planner would take it for a table of huge rows, and read it in one statement. */
  @Test
  void aBloatedTablesRowsAreNotTakenForLargerThanAPage() {
    database.execute(
        "CREATE TABLE t AS SELECT n, repeat('x', 450) FROM generate_series(1, 20000) n",
        "DELETE FROM t WHERE n < 20000",
        "VACUUM ANALYZE t");

    Session.Listing table = database.session().list().getFirst();

    assertThat(table.bytes()).isGreaterThan(9_000_000);
    assertThat(table.bytes() / table.rows()).isLessThanOrEqualTo(8192);
  }
}
