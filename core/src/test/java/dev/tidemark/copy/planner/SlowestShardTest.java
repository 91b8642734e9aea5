package dev.tidemark.copy.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.progress.LatestProgress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The merger's position here is the time in milliseconds. */
class SlowestShardTest {
  private final SlowestShard slowest = new SlowestShard();
  private final LatestProgress progress = new LatestProgress();

  @Test
  void givesTheLagOfTheShardThatIsFurthestBehind() {
    assertThat(lagAfterHalfAMinute(200, 4_000, 1_000)).isBetween(3_900L, 4_000L);
  }

  @Test
  void leavesOutAShardThatHasStopped() {
    assertThat(lagAfterHalfAMinute(200, 60_000, 1_000)).isBetween(900L, 1_000L);
  }

  private long lagAfterHalfAMinute(long... behindMillis) {
    long millis = 0;
    for (long now = 0; now <= 30_000; now += 100) {
      for (int shard = 0; shard < behindMillis.length; shard++) {
        long pos = Math.max(0, now - behindMillis[shard]);
        progress.add(Fixtures.report(shard, 0, pos, 0, 0, true, List.of()));
      }
      millis = slowest.millis(progress, behindMillis.length, now, now);
    }
    return millis;
  }
}
