package dev.tidemark.kafka.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnstoredChunksTest {
  private final UnstoredChunks chunks = new UnstoredChunks();

  @Test
  void passesAChunkOnlyOnceItAndAllBeforeItAreStored() {
    Runnable firstHalf = chunks.add(10);
    Runnable secondHalf = chunks.add(10);
    Runnable otherTable = chunks.add(20);
    Runnable last = chunks.add(30);

    firstHalf.run();
    otherTable.run();
    assertThat(chunks.storedPos()).isZero();
    secondHalf.run();
    assertThat(chunks.storedPos()).isEqualTo(20);
    last.run();
    assertThat(chunks.storedPos()).isEqualTo(Long.MAX_VALUE);
  }
}
