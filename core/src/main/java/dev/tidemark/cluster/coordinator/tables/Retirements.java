package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides what becomes of the rows of a table that is no longer captured. Nothing else does: at a
 * drop or a rename, a lane only freezes.
 *
 * @param existing every relation of the source, as of a list that was made after {@code
 *     listedAfter}
 */
record Retirements(Config config, Set<Long> existing, Token listedAfter) {
  /**
   * For a name that no included table has. Empty if its lanes need no mark now.
   *
   * @param parents those that its table was last seen under
   */
  Optional<Mark.Retire> choose(
      Placement placement, List<TableName> parents, List<LaneProgress> lanes) {
    boolean leftOut = !config.includes(placement.table());
    if (!RequiredAction.mustRetire(lanes)
        && !(leftOut && lanes.stream().anyMatch(Retirements::endsIfLeftOut))) {
      return Optional.empty();
    }
    boolean exists = lanes.stream().anyMatch(lane -> existing.contains(lane.relation()));
    boolean gone = !leftOut || (!exists && lanes.stream().anyMatch(lane -> lane.relation() != 0));
    // A table that was only renamed emits its rows again under the new name, so it keeps none.
    boolean empties = gone && (exists || !config.keepsOnDrop(placement.table(), parents, lanes));
    return Optional.of(
        new Mark.Retire(
            placement,
            PendingTable.basis(lanes),
            PendingTable.written(lanes),
            empties,
            gone ? listedAfter : null));
  }

  /** Leaving a table out ends any failure but that of its deletes. */
  private static boolean endsIfLeftOut(LaneProgress lane) {
    LaneProgress.Parked parked = lane.parked();
    return lane.state() == TableState.FAILED
        && (lane.retry() || !lane.disowned())
        && (parked == null || parked.state() != TableState.RETIRED);
  }
}
