package dev.tidemark.kafka;

import static dev.tidemark.kafka.SavedRelease.PIPELINE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cli.Main;
import dev.tidemark.config.Config;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.PostgresServer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The new set-up script shuts old nodes out, so it must not come before the upgrade. */
class UpgradeOrderIT {
  @TempDir private Path directory;

  @Test
  void theScriptIsPrintedOnlyOnceKafkaIsUpgraded() throws Exception {
    try (Broker broker = Brokers.start(directory.resolve("broker"), Ports.freeAddress(), Map.of());
        PostgresServer server = PostgresServer.start()) {
      Files.writeString(
          directory.resolve("config.toml"),
          "name = '%s'\nshards = 2\nkafka.bootstrap = '%s'\nsource.url = '%s'\n"
              .formatted(PIPELINE, broker.bootstrap(), server.url()));
      // As much of the first release's objects as tells their version.
      server.execute(
          """
          CREATE SCHEMA %s;
          CREATE FUNCTION %1$s.on_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
          CREATE EVENT TRIGGER %1$s_end ON ddl_command_end EXECUTE FUNCTION %1$s.on_ddl()
          """
              .formatted("tidemark_" + PIPELINE));
      try (Pipeline pipeline = Pipeline.open(Config.load(directory.resolve("config.toml")));
          Admin admin = Admin.create(pipeline.clientProperties())) {
        new SavedRelease("0.5.0").restore(pipeline, admin);
      }

      assertThat(run(1, "check", "--sql"))
          .contains("run tidemark upgrade")
          .doesNotContain("CREATE");
      run(0, "upgrade", "--yes");
      assertThat(run(0, "check", "--sql")).contains("CREATE EVENT TRIGGER");
    }
  }

  private String run(int exit, String command, String option) {
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said, true);
    String[] arguments = {command, option, "--config", directory.resolve("config.toml").toString()};
    assertThat(Main.run(out, out, arguments)).as("%s", said).isEqualTo(exit);
    return said.toString();
  }
}
