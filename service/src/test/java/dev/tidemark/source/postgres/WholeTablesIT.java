package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.testing.PostgresServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trouble with one of the tables of a batch costs neither those before it nor the connection. */
class WholeTablesIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);
  private final List<Shape> shapes = new ArrayList<>();
  private final List<Token> tokens = new ArrayList<>();

  @BeforeEach
  void createTables() {
    for (String table : List.of("a", "b", "c")) {
      database.execute(
          "CREATE TABLE %s AS SELECT 1 AS \"it's 100%%; \"\"odd\"\"\"".formatted(table));
      shapes.add(database.capture(table));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; LOCK TABLE b",
        "DROP TABLE b",
        "ALTER TABLE b REPLICA IDENTITY DEFAULT",
        "ALTER TABLE b RENAME TO d; CREATE TABLE b AS TABLE d"
      })
  void stopsAtOnceAtATableThatItCannotRead(String trouble) {
    database.client().execute(trouble);
    Session session = database.session();

    session.readWhole(shapes, _ -> {}, tokens::add);
    assertThat(tokens).hasSize(1);

    session.readWhole(shapes.subList(2, 3), _ -> {}, tokens::add);
    assertThat(tokens).hasSize(2);
  }

  @Test
  void aReadThatIsBrokenOffLeavesNoLock() {
    database.execute("INSERT INTO a SELECT generate_series(1, 300000)");
    Session session = database.session();

    assertThatIllegalStateException()
        .isThrownBy(() ->
            session.readWhole(
                shapes,
                _ -> {
                  throw new IllegalStateException();
                },
                tokens::add));

    database.execute("BEGIN; LOCK TABLE a, b, c NOWAIT; COMMIT");
    session.readWhole(shapes.subList(1, 3), _ -> {}, tokens::add);
    assertThat(tokens).hasSize(2);
  }
}
