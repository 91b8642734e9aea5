package dev.tidemark.copy.planner;

import static dev.tidemark.model.progress.TableState.COPYING;
import static dev.tidemark.model.progress.TableState.LIVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopyRateTest {
  private final CopyRate rate = new CopyRate();

  @Test
  void itIsSharedOnlyAmongTheShardsThatCopy() {
    assertThat(look(0, of(0, COPYING, 0, 500), of(1, COPYING, 0, 0), of(2, LIVE, 9, 0)))
        .isInfinite();
    assertThat(look(1000, of(0, COPYING, 1, 3500), of(1, COPYING, 1, 1000), of(2, LIVE, 9, 0)))
        .isEqualTo(2000);
  }

  @Test
  void tablesThatGoLiveDoNotMakeTheCopySeemSlow() {
    look(0, of(0, COPYING, 0, 1_000_000));
    assertThat(look(1000, of(0, COPYING, 50, 0))).isEqualTo(10_000);
  }

  @Test
  void aSecondWithNoCommitHardlyMovesIt() {
    for (long second = 0; second < 30; second++) {
      look(1000 * second, of(0, COPYING, 0, 1000 * second));
    }
    assertThat(look(30_000, of(0, COPYING, 0, 29_000))).isBetween(800.0, 900.0);
  }

  private double look(long nowMillis, ShardProgress... reports) {
    return rate.look(List.of(reports), nowMillis);
  }

  private static ShardProgress of(int shard, TableState state, long rows, long bytes) {
    Placement table = new Placement(new TableName("s", "t" + shard), "t", false, List.of(shard));
    Digest digest = new Digest(rows, 0, 0);
    LaneProgress lane =
        Fixtures.lane(
            table, 0, state, 1, 1, null, 1, 0, 0, 1, digest, null, 0, bytes, 0, false, false, null,
            false, null, null, "", 0, 0, 0, 0);
    return Fixtures.report(shard, 0, 1, 0, 0, true, List.of(lane));
  }
}
