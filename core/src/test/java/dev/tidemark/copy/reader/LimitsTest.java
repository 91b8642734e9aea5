package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitsTest {
  @ParameterizedTest
  @CsvSource({
    "1, 900, 900, 4",
    "2, 900, 900, 8",
    "64, 900, 900, 16",
    "8, 6, 900, 6",
    "8, 1, 900, 1",
    "8, 900, 70, 7",
    "8, 900, 16, 4"
  })
  void aChunkGrowsWithItsShardsAsFarAsKafkaAndMemoryAllow(
      int shards, long largest, long budget, long expected) {
    Limits limits = new Limits(4, largest, budget, Path.of("unused"));
    assertThat(limits.dividedAmong(shards).chunkBytes()).isEqualTo(expected);
  }

  @Test
  void aPartOfIdenticalRowsHasEightConfiguredChunksThoughMemoryAndKafkaAllowOnlySmallerOnes() {
    Limits limits = new Limits(4 << 20, 1 << 20, 8 << 20, Path.of("unused"));
    assertThat(limits.sharedBy(8).dividedAmong(2).partBytes()).isEqualTo(32 << 20);
  }
}
