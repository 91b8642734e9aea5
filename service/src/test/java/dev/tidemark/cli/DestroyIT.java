package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DestroyIT {
  @Test
  void theRecordOfADatabaseIsNotDeletedWhileItsSlotRemains() throws IOException {
    try (Rig rig = running();
        Operator operator = new Operator(rig.directory())) {
      PostgresServer server = ((TestPostgres) rig.source()).server();
      rig.nodes().getFirst().stop();
      server.execute("CREATE DATABASE other");
      operator.configure(
          "name = '%s'\nkafka.bootstrap = '%s'\nsource.url = '%s'"
              .formatted(Rig.NAME, rig.bootstrap(), server.url("other")));

      assertThat(operator.fails(1, "destroy", "--yes")).contains("source.url");
      assertThat(rig.run("destroy", "--yes").succeeded().out())
          .contains("rig._catalog", "replication slot");
    }
  }

  @Test
  @KnownIssue("destroy cannot see nodes while the embedded broker is down")
  void itIsRefusedUnderRunningNodesThoughTheirBrokerIsDown() {
    try (Rig rig = running()) {
      rig.brokers().getFirst().close();
      rig.set("kafka.embedded", true);
      CommandResult destroyed = rig.run("destroy", "--yes");

      assertThat(destroyed.out()).doesNotContain("Removed from the source");
    }
  }

  private static Rig running() {
    Rig rig = Rig.on(Kind.POSTGRES).nodes(1).build();
    rig.startNodes();
    rig.watch().awaitCaughtUp();
    return rig;
  }
}
