package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Observe;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import org.junit.jupiter.api.Test;

class UnprintableRowIT {
  @Test
  void anUnprintableRowFailsItsTableWithTheCause() {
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

      // It is tried again and again, and is copying for a moment each time.
      Observe.await(() -> rig.run("status").out().matches("(?s).*alerts +failed.*cannot print.*"));
      CommandResult waited = rig.run("status", "--wait-live=180");
      assertThat(waited.code()).isOne();
      assertThat(waited.err())
          .contains("public.alerts", "cannot print", "has failed")
          .doesNotContain("after 180");
    }
  }

  @Test
  void anyOtherErrorThatLastsIsNamedUntilItIsMended() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      // A type whose extension's library is missing.
      server.execute(
          "CREATE FUNCTION tag_in(cstring) RETURNS tag LANGUAGE internal STRICT AS 'textin'",
          "CREATE FUNCTION tag_out(tag) RETURNS cstring LANGUAGE internal STRICT AS 'textout'",
          "CREATE TYPE tag (INPUT = tag_in, OUTPUT = tag_out, LIKE = text)",
          "CREATE TABLE tags AS SELECT 'a'::tag; ALTER TABLE tags REPLICA IDENTITY FULL",
          "UPDATE pg_proc SET prolang = 13, probin = 'gone' WHERE proname = 'tag_out'");
      rig.startNodes();

      Observe.await(
          () -> rig.run("status").out().matches("(?s).*reads of public.tags keep failing.*gone.*"));

      server.execute("UPDATE pg_proc SET prolang = 12, probin = NULL WHERE proname = 'tag_out'");
      assertThat(rig.run("status", "--wait-live=60").out()).containsPattern("tags +live");
      Observe.await(() -> !rig.run("status").out().contains("keep failing"));
    }
  }
}
