package dev.tidemark.status;

import dev.tidemark.Fixtures;
import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterView;
import dev.tidemark.cluster.Effort;
import dev.tidemark.cluster.Headroom;
import dev.tidemark.cluster.NodeReport;
import dev.tidemark.cluster.ReadRate;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
    return cluster(headroomBytes, report("none", Effort.NONE, 0, 9));
  }

  /** {@code cap} is what holds its reads back: {@code all}, {@code brake} or {@code none}. */
  static NodeReport report(String cap, Effort effort, long bytesPerSecond, int readerCapacity) {
    Map<String, ReadRate> rates = Map.of("db", new ReadRate(bytesPerSecond, cap.equals("brake")));
    return report(cap.equals("all"), rates, effort, readerCapacity);
  }

  static NodeReport report(
      boolean capped, Map<String, ReadRate> rates, Effort effort, int readerCapacity) {
    return new NodeReport(
        NodeReport.Reach.REACHED,
        0,
        0,
        readerCapacity,
        rates.values().stream().mapToLong(ReadRate::bytesPerSecond).sum(),
        capped,
        rates,
        Map.of(),
        0,
        NodeReport.Fitness.FIT,
        false,
        null,
        null,
        effort);
  }

  static ClusterView cluster(long headroomBytes, NodeReport node) {
    return new ClusterView(
        List.of(
            new ClusterView.Member("a", "host", 7, List.of("coordinator", "merger"), node, null)),
        Optional.of(new Assignment("a", "a", List.of("a", "dead"), Map.of("a", 4), 0, Map.of())),
        Optional.of(new Headroom(headroomBytes, null, null)),
        Optional.empty(),
        Optional.empty());
  }

  /** A healthy pipeline of one shard. */
  static Status status(long nowMillis, List<LaneProgress> lanes) {
    return status(nowMillis, lanes, report("none", Effort.NONE, 0, 9));
  }

  static Status status(long nowMillis, List<LaneProgress> lanes, NodeReport node) {
    return new StatusBuilder(
            List.of(shard(0, 100, NOW_MILLIS - nowMillis + 100, lanes)),
            cluster(1L << 33, node),
            nowMillis)
        .build("orders", lanes.stream().map(LaneProgress::placement).toList(), Optional.empty());
  }
}
