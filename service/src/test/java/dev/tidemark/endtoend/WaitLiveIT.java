package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitLiveIT {
  @Test
  void waitLiveWaitsForTheConfigsColumnsAndNotForATableThatHasStopped() {
    try (Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("source.on_schema_change", "stop").build()) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      server.execute(
          "CREATE TABLE people (id int, phone text); ALTER TABLE people REPLICA IDENTITY FULL");
      rig.startNodes();
      rig.run("status", "--wait-live=120").succeeded();

      // The nodes keep their config, as they do for a moment after a restart.
      rig.set("tables.\"public.people\".exclude_columns", List.of("phone"));
      CommandResult early = rig.run("status", "--wait-live=2");
      assertThat(early.code()).isOne();
      assertThat(early.err()).contains("public.people", "other columns");
      rig.set("tables.\"public.people\".exclude_columns", List.of());
      rig.run("status", "--wait-live=120").succeeded();

      server.execute("ALTER TABLE people ALTER id TYPE text");
      CommandResult failed = rig.run("status", "--wait-live=120");
      assertThat(failed.code()).isOne();
      assertThat(failed.err()).contains("public.people", "has failed").doesNotContain("after 120");
    }
  }
}
