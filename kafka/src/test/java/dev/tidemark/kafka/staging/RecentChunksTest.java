package dev.tidemark.kafka.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.row.Segment;
import dev.tidemark.output.Samples;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentChunksTest {
  private static final List<Segment> ROWS = Samples.segments(1, Samples.images(10));

  private long nanos;
  private final RecentChunks recent =
      new RecentChunks(2L * ROWS.getFirst().rows().length(), () -> nanos);

  @Test
  void keepsChunksOfShardsThatAskHereAsFarAsTheyFit() {
    assertThat(recent.take(0, chunk(0))).isEmpty();
    recent.offer(1, chunk(1), ROWS);
    IntStream.of(1, 2, 3).forEach(offset -> recent.offer(0, chunk(offset), ROWS));

    assertThat(recent.take(1, chunk(1))).isEmpty();
    assertThat(recent.take(0, chunk(1).withHash(8))).isEmpty();
    assertThat(recent.take(0, chunk(1))).contains(ROWS);
    assertThat(recent.take(0, chunk(2))).contains(ROWS);
    assertThat(recent.take(0, chunk(3))).isEmpty();
  }

  @Test
  void keepsTheFirstChunkOfAShardThatIsMergedHere() {
    recent.wantedBy(0);
    recent.offer(0, chunk(1), ROWS);

    assertThat(recent.take(0, chunk(1))).contains(ROWS);
  }

  @Test
  void chunksThatNoMergerWantedMakeRoom() {
    recent.take(0, chunk(0));
    IntStream.of(1, 2).forEach(offset -> recent.offer(0, chunk(offset), ROWS));
    nanos += Duration.ofMinutes(1).toNanos();
    assertThat(recent.take(0, chunk(1))).isEmpty();
    recent.offer(0, chunk(3), ROWS);
    assertThat(recent.take(0, chunk(3))).contains(ROWS);
  }

  private static Staged chunk(long offset) {
    return new Staged(offset, 7);
  }
}
