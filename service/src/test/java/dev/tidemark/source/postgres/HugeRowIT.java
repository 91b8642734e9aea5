package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.KnownIssue;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A row that is stored in over 1 GB, which PostgreSQL cannot log whole. The tests share it. */
class HugeRowIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final TestDatabase DATABASE = new TestDatabase(SERVER);

  @BeforeAll
  static void writeRow() {
    DATABASE.execute(
        "CREATE TABLE t (n int, a text, b text, c text, d text, e text)",
        "INSERT INTO t VALUES (1)");
    for (String column : List.of("a", "b", "c", "d", "e")) {
      DATABASE.execute(
          "ALTER TABLE t ALTER %s SET STORAGE EXTERNAL".formatted(column),
          "UPDATE t SET %s = repeat(repeat('x', 1 << 20), 210)".formatted(column));
    }
    DATABASE.execute("VACUUM t");
  }

  @AfterEach
  void undo() {
    DATABASE.close();
    DATABASE.execute("ALTER TABLE t REPLICA IDENTITY DEFAULT");
    DATABASE.disconnect();
  }

  @Test
  void checkAndTheScriptSaySoAndLeaveItsTableAlone() {
    Administrator administrator = new Administrator(DATABASE);
    assertThat(administrator.source().admin().check().toString())
        .contains("public.t has over 1 GB");

    assertThat(administrator.setUp()).contains("public.t has a row of over 1 GB");

    assertThat(DATABASE.query("UPDATE t SET n = 2 RETURNING n")).isEqualTo("2");
  }

  @Test
  void checkLeavesATableAloneWithoutALookIfThatWouldRunItsOwnersFunction() {
    Spy owner = Spy.in(DATABASE);
    DATABASE.execute("ALTER TABLE t OWNER TO " + owner.client().query("SELECT current_user"));
    owner.execute("CREATE INDEX odd ON t ((n + spy()))");

    DATABASE.execute("SET client_min_messages = error", DATABASE.source().admin().setUpScript());
    owner.execute("DROP INDEX odd");

    owner.assertGainedNothing();
    assertThat(DATABASE.query("UPDATE t SET n = 4 RETURNING n")).isEqualTo("4");
  }

  @Test
  @KnownIssue("a row that grows past 1 GB in a captured table can be neither updated nor deleted")
  void aHugeRowCanBeUpdatedInATableThatIsCaptured() {
    DATABASE.capture("t");

    assertThatCode(() -> DATABASE.execute("UPDATE t SET n = 3")).doesNotThrowAnyException();
  }
}
