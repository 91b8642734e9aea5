package dev.tidemark.model.progress;

import static java.util.Objects.requireNonNullElse;

import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Folds each shard's reports, given in order, into its latest state. */
public final class LatestProgress implements ProgressView {
  private final Map<Integer, Shard> shards = new HashMap<>();
  private final Set<Integer> skipped = new HashSet<>();

  private record Shard(
      ShardProgress latest,
      Map<Placement.Slot, LaneProgress> lanes,
      List<TableName> pausedTables) {}

  public synchronized void add(ShardProgress report) {
    Shard known = shards.get(report.shard());
    if (report.full()) {
      known = new Shard(report, new LinkedHashMap<>(), List.of());
      skipped.remove(report.shard());
    } else if (known == null || skipped.contains(report.shard())) {
      return;
    }
    for (LaneProgress lane : report.lanes()) {
      known.lanes().put(lane.slot(), lane);
    }
    shards.put(
        report.shard(),
        new Shard(
            report,
            known.lanes(),
            requireNonNullElse(report.pausedTables(), known.pausedTables())));
  }

  /** Reports were missed. What is known stays true of its own position, until a full report. */
  public synchronized void skipped(int shard) {
    skipped.add(shard);
  }

  @Override
  public synchronized Optional<ShardProgress> shard(int shard) {
    Shard known = shards.get(shard);
    if (known == null) {
      return Optional.empty();
    }
    ShardProgress latest = known.latest();
    return Optional.of(
        new ShardProgress(
            shard,
            latest.epoch(),
            latest.pos(),
            latest.commitMicros(),
            latest.changes(),
            true,
            List.copyOf(known.lanes().values()),
            latest.paused(),
            known.pausedTables(),
            null,
            latest.gap(),
            latest.shardCount()));
  }

  @Override
  public synchronized long pos(int shard) {
    Shard known = shards.get(shard);
    return known == null ? 0 : known.latest().pos();
  }

  @Override
  public synchronized List<LaneProgress> lanes(Placement placement) {
    List<LaneProgress> lanes = new ArrayList<>();
    for (int index = 0; index < placement.lanes(); index++) {
      Shard known = shards.get(placement.shards().get(index));
      LaneProgress lane = known == null ? null : known.lanes().get(placement.slot(index));
      if (lane != null) {
        lanes.add(lane);
      }
    }
    return lanes;
  }
}
