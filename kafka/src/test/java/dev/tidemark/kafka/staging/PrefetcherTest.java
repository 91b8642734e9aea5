package dev.tidemark.kafka.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.connection.Allowance;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.Segment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class PrefetcherTest {
  private static final List<Segment> MEGABYTE =
      List.of(new Segment(Slice.of(new byte[1 << 20]), 1, 1, Digest.EMPTY, 0));
  private static final Staged CHUNK = new Staged(1, 1);

  private final Allowance openChunks = new Allowance(3 << 20, 2 << 20);

  @Test
  void aShardOpensItsChunkOnlyOnceOthersHaveEmittedTheirs() {
    Prefetcher first = newShard();
    assertThat(first.fetch(CHUNK)).contains(MEGABYTE);
    assertThat(newShard().fetch(CHUNK)).contains(MEGABYTE);
    var third =
        CompletableFuture.supplyAsync(() -> newShard().fetch(CHUNK), Thread::startVirtualThread);
    assertThat(third).failsWithin(Duration.ofMillis(200));

    first.dropUnused();
    assertThat(third).succeedsWithin(Duration.ofSeconds(30));
  }

  private Prefetcher newShard() {
    return new Prefetcher(_ -> Optional.of(MEGABYTE), Runnable::run, new Semaphore(0), openChunks);
  }
}
