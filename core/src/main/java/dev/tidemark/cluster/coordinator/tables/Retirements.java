package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Leaving;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of the rows of a table that is no longer captured. Nothing else does: at a
 * drop or a rename, a lane only freezes.
 *
 * @param existing every relation of the source, as of a list that was made after {@code
 *     listedAfter}
 */
record Retirements(Config config, Map<Long, Listing> existing, Token listedAfter) {
  /** For a name that no included table has. Empty if its lanes need no mark now. */
  Optional<Mark.Retire> choose(TableRecord record, List<LaneProgress> lanes) {
    Placement placement = record.placement();
    boolean leftOut = !config.includes(placement.table());
    if (!RequiredAction.mustRetire(lanes)
        && !(leftOut && lanes.stream().anyMatch(Retirements::endsIfLeftOut))) {
      return Optional.empty();
    }
    boolean exists = lanes.stream().anyMatch(lane -> existing.containsKey(lane.relation()));
    boolean gone = !leftOut || (!exists && lanes.stream().anyMatch(lane -> lane.relation() != 0));
    boolean isCopiedAgain =
        relations(record, lanes)
            .map(existing::get)
            .filter(now -> !hasGone(record, now))
            // A partition's rows must not stay in its root's topic, where it may yet start again.
            .anyMatch(now -> !record.parents().isEmpty() || config.includes(now.name()));
    return Optional.of(
        new Mark.Retire(
            placement,
            PendingTable.basis(lanes),
            PendingTable.written(lanes),
            !gone ? Cause.EXCLUDED : isCopiedAgain ? Cause.RECOPY : Cause.GONE,
            gone ? listedAfter : null));
  }

  /** Those of its rows. */
  private static Stream<Long> relations(TableRecord record, List<LaneProgress> lanes) {
    TableRecord.Admission started = record.admission();
    return lanes.stream()
        .map(lane -> lane.owner() == 0 && started != null ? started.relation() : lane.owner());
  }

  /**
   * Whether the table of its rows, which the source lists like this, is dropped or has left its
   * root.
   */
  static boolean hasGone(TableRecord record, @Nullable Listing table) {
    return table == null
        || (!record.parents().isEmpty()
            && record.placement().endsBetween(lastListed(record), table.attachment()));
  }

  /** For the lanes of a placement that the table has left. */
  Mark.Retire ofMove(TableRecord record, Placement old, List<LaneProgress> lanes) {
    return Mark.Retire.ofMove(old, PendingTable.written(lanes), causeOfMove(record, old, lanes));
  }

  private Cause causeOfMove(TableRecord record, Placement old, List<LaneProgress> lanes) {
    if (record.leaving() == Leaving.ABANDON) {
      return Cause.KEPT;
    }
    if (record.leaving() == Leaving.DELETE && old.topic().equals(record.placement().topic())) {
      return Cause.REJOIN;
    }
    // No copy follows a move whose table has been dropped since.
    boolean dropped =
        lanes.stream().anyMatch(lane -> lane.owner() != 0 && !existing.containsKey(lane.owner()));
    return dropped || record.leaving() == Leaving.DROP ? Cause.GONE : Cause.RECOPY;
  }

  private static @Nullable Attachment lastListed(TableRecord record) {
    TableRecord.Admission admission = record.admission();
    return admission == null ? null : admission.attachment();
  }

  /** Leaving a table out ends any failure but that of its deletes. */
  private static boolean endsIfLeftOut(LaneProgress lane) {
    LaneProgress.Parked parked = lane.parked();
    return lane.state() == TableState.FAILED
        && (lane.retry() || !lane.disowned())
        && (parked == null || parked.state() != TableState.RETIRED);
  }
}
