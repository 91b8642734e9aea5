package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import org.junit.jupiter.api.Test;

class UnprintableRowIT {
  @Test
  @KnownIssue("a row that PostgreSQL cannot print is read for ever")
  void itFailsItsTableWithTheCause() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build()) {
      ((TestPostgres) rig.source())
          .server()
          .execute(
              "CREATE TABLE alerts (queries tsquery[]); ALTER TABLE alerts REPLICA IDENTITY FULL",
              "INSERT INTO alerts SELECT ARRAY[string_agg('w' || n, '|')::tsquery]"
                  + " FROM generate_series(1, 3000) n",
              "ALTER SYSTEM SET max_stack_depth = '100kB'",
              "SELECT pg_reload_conf()");
      rig.startNodes();

      assertThat(rig.run("status", "--wait-live=15").out()).containsPattern("alerts +failed");
    }
  }
}
