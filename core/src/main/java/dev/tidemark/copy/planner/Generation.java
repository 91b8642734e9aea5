package dev.tidemark.copy.planner;

import dev.tidemark.copy.task.Repair;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One generation of a repair. After a restore, its position alone may name an older one too. */
record Generation(int epoch, long pos, boolean retracting) {
  /** What its reads must subtract. Empty until every lane has committed its start. */
  Optional<Repair> repair(Placement placement, ProgressView progress) {
    // First, so that the lanes are at least as new. The start of a lone lane waited for its epoch.
    boolean sameEpoch =
        placement.lanes() == 1
            || placement.shards().stream()
                .allMatch(shard ->
                    progress.shard(shard).filter(last -> last.epoch() == epoch).isPresent());
    List<LaneProgress> lanes = progress.lanes(placement);
    if (!sameEpoch
        || lanes.size() < placement.lanes()
        || lanes.stream().anyMatch(lane -> !includes(lane))) {
      return Optional.empty();
    }
    List<Repair.Records> records = new ArrayList<>();
    Digest digest = Digest.EMPTY;
    for (LaneProgress lane : lanes) {
      if (lane.frozen() != null) {
        int alterations = lane.frozen().digest().alterations();
        Repair.Altered altered =
            alterations == 0 ? null : new Repair.Altered(lane.firstSeq(), alterations);
        records.add(
            new Repair.Records(
                lane.lane(), lane.firstSeq(), lane.frozen().lastSeq(), true, altered));
        digest = digest.plus(lane.frozen().digest());
      } else if (!lane.state().hasCopy()) {
        // A lane has a generation in every state, but only a copy can have nothing to subtract.
        return Optional.empty();
      }
    }
    boolean mayMatch = lanes.stream().allMatch(LaneProgress::mayMatchItsTable);
    return Optional.of(new Repair(records, digest, retracting, null, mayMatch));
  }

  private boolean includes(LaneProgress lane) {
    return lane.retracting() == retracting && lane.generation() == pos;
  }
}
