package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.bytes.SpillFile;
import dev.tidemark.source.SourceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file in the place of the spill folder makes every spill fail. */
class DiskHealthTest {
  private static final long MINUTE = 60_000;

  private Path folder;
  private Throwable failure;
  private DiskHealth health;
  private Set<Object> calls = Set.of();

  @BeforeEach
  void breakTheDisk(@TempDir Path directory) throws IOException {
    folder = Files.createFile(directory.resolve("spills"));
    failure = catchThrowable(() -> new SpillFile(folder).close());
    health = new DiskHealth(folder, Runnable::run, () -> calls);
  }

  @Test
  void oneFailureKeepsWorkAwayUntilATrialWorks() throws IOException {
    health.consider(failure, 0);
    for (long millis = 0; millis <= 60 * MINUTE; millis += 1000) {
      assertThat(health.error(millis)).startsWith("cannot spill");
    }
    Files.delete(folder);
    assertThat(health.error(61 * MINUTE)).isNull();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aDiskThatPassesTrialsAndFailsRolesRestsEverLonger() throws IOException {
    Files.delete(folder);
    long millis = 0;
    for (int minutes : new int[] {1, 2, 4, 8, 16, 32, 32}) {
      health.consider(failure, millis);
      millis += minutes * MINUTE;
      assertThat(health.error(millis - 1)).isNotNull();
      assertThat(health.error(millis)).isNull();
    }
  }

  @Test
  void onlyFailuresThatComeFromTheDiskCount() {
    health.consider(new SourceException("gone", new IOException()), 0);
    assertThat(health.error(0)).isNull();
    health.consider(new SourceException("cannot keep a large transaction", failure), 0);
    assertThat(health.error(0)).isEqualTo("cannot keep a large transaction");
  }

  @Test
  void aCallThatHangsKeepsWorkAwayUntilItHasEndedAndATrialWorks() throws IOException {
    Files.delete(folder);
    calls = Set.of("write");
    for (long millis = 0; millis < 5000; millis += 200) {
      assertThat(health.error(millis)).isNull();
    }
    for (long millis = 5000; millis <= 10 * MINUTE; millis += 200) {
      assertThat(health.error(millis)).endsWith("its disk does not answer");
    }

    calls = Set.of();
    assertThat(health.error(11 * MINUTE)).isNull();
  }

  @Test
  void neitherABusyDiskNorAPauseOfTheProcessPassesForAHungDisk() {
    for (long millis = 0; millis < MINUTE; millis += 200) {
      calls = Set.of(millis / 4000);
      assertThat(health.error(millis)).isNull();
    }
    calls = Set.of("write");
    assertThat(health.error(MINUTE)).isNull();
    assertThat(health.error(2 * MINUTE)).isNull();
  }

  @Test
  void aTrialThatHangsHoldsNothingUp() {
    DiskHealth hanging = new DiskHealth(folder, _ -> {}, Set::of);
    hanging.consider(failure, 0);
    assertThat(hanging.error(2 * MINUTE)).isNotNull();
  }
}
