package dev.tidemark.status;

import dev.tidemark.Fixtures;
import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterView;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Progress and views for this package's tests. */
final class Samples {
  static final long NOW_MILLIS = 1_800_000_000_000L;

  private Samples() {}

  static Placement placement(String table, Integer... shards) {
    return new Placement(new TableName("public", table), "topic", false, List.of(shards));
  }

  static LaneProgress lane(Placement placement, int lane, TableState state, long rows, String map) {
    return Fixtures.lane(
        placement,
        lane,
        state,
        1,
        1,
        null,
        1,
        rows,
        0,
        1,
        new Digest(rows, 0, 0),
        null,
        state == TableState.COPYING ? rows : 0,
        0,
        map.isEmpty() ? 0 : 1000,
        false,
        false,
        state == TableState.FAILED ? "needs <b>REPLICA IDENTITY FULL</b>" : null,
        false,
        null,
        null,
        map,
        0,
        0,
        0,
        0);
  }

  static Optional<ShardProgress> shard(
      int shard, long pos, long ageMillis, List<LaneProgress> lanes) {
    return Optional.of(
        Fixtures.report(shard, 1, pos, (NOW_MILLIS - ageMillis) * 1000, 10, true, lanes));
  }

  /** Node {@code a} is alive and merges shard 0. Shard 1 belongs to a node that has died. */
  static ClusterView cluster(long headroomBytes) {
    return new ClusterView(
        List.of(
            new ClusterView.Member(
                "a", "host", 7, List.of("coordinator", "merger"), null, null, null)),
        Optional.of(new Assignment("a", "a", List.of("a", "dead"), Map.of(), 0, Map.of())),
        OptionalLong.of(headroomBytes),
        Optional.empty(),
        Optional.empty());
  }

  /** A healthy pipeline of one shard. */
  static Status status(long nowMillis, List<LaneProgress> lanes) {
    return new StatusBuilder(
            List.of(shard(0, 100, NOW_MILLIS - nowMillis + 100, lanes)),
            cluster(1L << 33),
            nowMillis)
        .build("orders", lanes.stream().map(LaneProgress::placement).toList(), Optional.empty());
  }
}
