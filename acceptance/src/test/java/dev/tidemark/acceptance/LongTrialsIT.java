package dev.tidemark.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.promises.Verdict;
import dev.tidemark.acceptance.trial.Fault;
import dev.tidemark.acceptance.trial.Trial;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every fault in both phases, on both sources, in every format and layout. */
@Tag("long")
class LongTrialsIT {
  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({
    "postgres, json, per-table, 16",
    "postgres, debezium, shared, 4",
    "postgres, arrow, per-table, 4",
    "postgres, mixed, shared, 4",
    "store, json, shared, 16",
    "store, debezium, per-table, 4",
    "store, arrow, shared, 4",
    "store, mixed, per-table, 4"
  })
  void keepsEveryPromise(
      String source,
      String format,
      String topics,
      int shards,
      @TempDir(cleanup = ON_SUCCESS) Path folder)
      throws Exception {
    Setup setup = new Setup(source, format, topics, shards);
    // Each setup has the faults in an order of its own, the same in every run.
    Random random = new Random(setup.toString().hashCode());
    List<Fault> duringCopy = shuffled(random);
    List<Fault> duringFollow = shuffled(random);
    duringFollow.add(Fault.DISCARD_LOG);
    duringFollow.add(Fault.KILL_MERGER);

    Verdict verdict = Verdict.on(new Trial(setup, 0.02, duringCopy, duringFollow).run(folder));

    System.out.println(setup + " " + verdict);
    assertThat(verdict.brokenPromises())
        .as("%s, with logs in %s: %s", setup, folder, verdict)
        .isEmpty();
  }

  private static List<Fault> shuffled(Random random) {
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    faults.remove(Fault.DISCARD_LOG);
    Collections.shuffle(faults, random);
    return faults;
  }
}
