package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LaneEmitterTest {
  private static final long JUMPED_MILLIS = 1_800_000_000_000L;

  /** An earlier try may have left an aborted truncate at another position. */
  @Test
  void eachTryAtAJumpHasItsOwnSeqThoughAnotherJumpIsRecent() {
    long stored = LaneEmitter.beyond(0, JUMPED_MILLIS) + 1;

    assertThat(
            LongStream.range(JUMPED_MILLIS - 1500, JUMPED_MILLIS + 500)
                .map(millis -> LaneEmitter.beyond(stored, millis)))
        .doesNotHaveDuplicates()
        .allMatch(seq -> seq >= stored + 1_000_000);
  }
}
