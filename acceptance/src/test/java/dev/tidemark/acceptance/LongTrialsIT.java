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

/**
 * Both sources, in every format and layout. Each trial has every fault, half during the copy and
 * half while following. The two trials with the same source and seed swap the halves.
 */
@Tag("long")
class LongTrialsIT {
  @ParameterizedTest
  @Execution(CONCURRENT)
  @CsvSource({
    "postgres, json, per-table, 16, 1, false",
    "postgres, debezium, shared, 4, 1, true",
    "postgres, arrow, per-table, 4, 2, false",
    "postgres, mixed, shared, 4, 2, true",
    "store, json, shared, 16, 3, false",
    "store, debezium, per-table, 4, 3, true",
    "store, arrow, shared, 4, 4, false",
    "store, mixed, per-table, 4, 4, true"
  })
  void keepsEveryPromise(
      String source,
      String format,
      String topics,
      int shards,
      long seed,
      boolean swapped,
      @TempDir(cleanup = ON_SUCCESS) Path folder)
      throws Exception {
    Setup setup = new Setup(source, format, topics, shards);
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    // Every trial has these two anyway.
    faults.removeAll(List.of(Fault.KILL_ALL_NODES, Fault.DISCARD_LOG));
    Collections.shuffle(faults, new Random(seed));
    int half = faults.size() / 2;
    Collections.rotate(faults, swapped ? half : 0);
    faults.addAll(List.of(Fault.DISCARD_LOG, Fault.KILL_MERGER));
    Trial trial =
        new Trial(setup, 0.03, faults.subList(0, half), faults.subList(half, faults.size()));

    Verdict verdict = Verdict.on(trial.run(folder));

    System.out.println(setup + " " + verdict);
    assertThat(verdict.brokenPromises())
        .as("%s, with logs in %s: %s", setup, folder, verdict)
        .isEmpty();
  }
}
