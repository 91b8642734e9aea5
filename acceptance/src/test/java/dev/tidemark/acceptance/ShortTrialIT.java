package dev.tidemark.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Trait;
import dev.tidemark.acceptance.promises.Assessment;
import dev.tidemark.acceptance.trial.Fault;
import dev.tidemark.acceptance.trial.Trial;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One trial on PostgreSQL in all three formats, and proof that its judge sees what it should. */
class ShortTrialIT {
  @TempDir(cleanup = ON_SUCCESS)
  static Path folder;

  private static History history;

  @BeforeAll
  static void runTrial() throws Exception {
    history =
        new Trial(
                new Setup("postgres", "mixed", "per-table", 4, Trait.NEIGHBOURS),
                0.04,
                List.of(
                    Fault.KILL_RELAY,
                    Fault.ADD_COLUMN,
                    Fault.FREEZE_COORDINATOR,
                    Fault.CRASH_SOURCE),
                List.of(
                    Fault.TRUNCATE,
                    Fault.REWRITE_UNDER_READ,
                    Fault.RESNAPSHOT,
                    Fault.CRASH_BROKER,
                    Fault.REWRITE_WITH_TRIGGERS_OFF,
                    Fault.BRIEF_STORM))
            .run(folder);
  }

  @Test
  void keepsEveryPromise() {
    Assessment verdict = Assessment.of(history);
    System.out.println(verdict);
    assertThat(verdict.brokenPromises()).as("with logs in %s: %s", folder, verdict).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void catchesAPlantedFault(Plant plant) {
    History planted = history.copy();
    plant.into(planted);
    assertThat(Assessment.of(planted).brokenPromises()).contains(plant.breaks);
  }
}
