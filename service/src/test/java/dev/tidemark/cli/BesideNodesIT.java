package dev.tidemark.cli;

import static dev.tidemark.cli.GuardedKafka.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that must refuse while a pipeline's nodes run. */
class BesideNodesIT extends OnGuardedKafka {
  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    kafka = new GuardedKafka(directory, 1, Map.of());
  }

  @BeforeEach
  void startANode() throws IOException {
    configure(NODE);
    up();
  }

  @Test
  void upDoesNotTakeThemForAnotherPipelines() throws IOException {
    operator.configure(kafka.config(name + "b", postgres.url(name), NODE));
    assertThat(operator.fails(1, "up")).contains("running nodes of the pipeline " + name + " at");

    configure(NODE);
    assertThat(operator.ok("up")).contains("1 running");
  }

  @Test
  void upgradeRefusesThoughItHasNothingToConvert() {
    assertThat(operator.fails(1, "upgrade")).contains("1 node running");

    operator.ok("down");
    assertThat(operator.ok("upgrade")).contains("needs no upgrade");
  }
}
