package dev.tidemark.copy.planner;

import static dev.tidemark.model.progress.TableState.COPYING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import org.junit.jupiter.api.Test;

class LagShareTest {
  @Test
  void aWideTableThatIsAheadGivesWayToOneInTheSameShards() {
    LatestProgress progress = new LatestProgress();
    for (int shard = 0; shard < 2; shard++) {
      List<LaneProgress> lanes =
          List.of(lane("ahead", List.of(0, 1), shard, 10), lane("behind", List.of(1, 0), shard, 0));
      progress.add(Fixtures.report(shard, 0, 1, 0, 0, true, lanes));
    }
    assertThat(LagShare.share(progress, 0, 2)).isBetween(0.65, 0.66);
    assertThat(LagShare.share(progress, 1, 2)).isOne();
  }

  private static LaneProgress lane(String name, List<Integer> shards, int shard, long copiedRows) {
    Placement table = new Placement(new TableName("s", name), name, false, shards);
    int lane = shards.indexOf(shard);
    Digest none = Digest.EMPTY;
    return Fixtures.lane(
        table,
        lane,
        COPYING,
        1,
        1,
        null,
        1,
        0,
        0,
        1,
        none,
        null,
        copiedRows,
        0,
        200,
        false,
        false,
        null,
        false,
        null,
        null,
        "",
        0,
        0,
        0,
        0);
  }
}
