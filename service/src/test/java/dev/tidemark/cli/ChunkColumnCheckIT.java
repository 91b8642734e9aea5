package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Ports;
import dev.tidemark.testing.CommandResult;
import dev.tidemark.testing.PostgresServer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChunkColumnCheckIT {
  @Test
  void aColumnThatIsMisspeltIsAProblem(@TempDir Path directory) throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Operator operator = new Operator(directory)) {
      for (String table : new String[] {"right_one", "misspelt"}) {
        server.execute(
            "CREATE TABLE %s (id int, depot int); ALTER TABLE %1$s REPLICA IDENTITY FULL"
                .formatted(table));
      }
      operator.configure(
          """
          name = 'orders'
          source.url = '%s'
          kafka = { embedded = true, bootstrap = '%s' }
          tables.'public.right_one'.chunk_column = 'depot'
          tables.'public.misspelt'.chunk_column = 'depto'
          """
              .formatted(server.url(), Ports.freeAddress()));

      CommandResult checked = operator.run("check");

      assertThat(checked.out())
          .contains("column of public.misspelt")
          .doesNotContain("column of public.right_one");
      assertThat(checked.code()).isOne();
    }
  }
}
