package dev.tidemark.acceptance;

import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import dev.tidemark.acceptance.trial.MigrationTrial;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DDL and the upkeep of partitioned tables, on PostgreSQL. */
@Tag("long")
class MigrationTrialsIT {
  @ParameterizedTest
  @CsvSource({
    "debezium, 1, CAUGHT_UP",
    "debezium, 3, KILLED",
    "debezium, 1, STOPPED",
    "json, 3, CAUGHT_UP",
    "json, 1, STOPPED",
    "arrow, 1, KILLED"
  })
  void keepsEveryPromise(
      String format,
      int lanes,
      MigrationTrial.Nodes nodes,
      @TempDir(cleanup = ON_SUCCESS) Path folder)
      throws Exception {
    new MigrationTrial(format, lanes).run(nodes, folder);
  }
}
