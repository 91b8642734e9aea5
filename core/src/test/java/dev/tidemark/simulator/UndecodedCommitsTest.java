package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UndecodedCommitsTest {
  @Test
  void everyPromiseHoldsThoughTheSourceCannotDecodeSomeCommits(@TempDir Path spills) {
    long undecoded =
        LongStream.range(UndecodedCommits.FIRST_SEED, UndecodedCommits.FIRST_SEED + 100)
            .parallel()
            .map(seed -> Simulation.run(seed, spills).getOrDefault("undecoded commit", 0L))
            .sum();

    assertThat(undecoded).isGreaterThan(50);
  }
}
