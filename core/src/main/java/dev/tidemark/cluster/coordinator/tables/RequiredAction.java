package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.progress.Ask;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.source.Session.Listing;
import java.util.List;

/** What a table needs from the coordinator, going by the source, the config and its lanes. */
enum RequiredAction {
  NOTHING,
  /** Nothing, if its columns are still the ones that the config selects. */
  AUDIT,
  START,
  /** A start, if the source now accepts it. */
  RETRY,
  /** A start, unless the lanes only seem to disagree because one shard is behind. */
  REALIGN,
  /** A stop of all its lanes, as one of them asks for the sinks to be emptied. */
  STOP;

  /** For a table that is gone or not included. */
  static boolean mustRetire(List<LaneProgress> lanes) {
    // A table that went before its first mark has no lane, and would stay pending for ever.
    return !isBusy(lanes)
        && (lanes.isEmpty() || lanes.stream().anyMatch(lane -> lane.state() != TableState.RETIRED));
  }

  /** Whether a table that is gone has a lane whose copy the first one no longer plans. */
  static boolean isStranded(Placement table, ProgressView progress) {
    long pos = progress.pos(table);
    List<LaneProgress> lanes = progress.lanes(table);
    return pos >= PendingTable.basis(lanes)
        && !isBusy(lanes)
        && lanes.stream().noneMatch(lane -> lane.lane() == 0 && lane.state().hasCopy())
        && lanes.stream()
            .anyMatch(lane -> lane.state() == TableState.REPAIRING && lane.eventsTo() != null);
  }

  /**
   * Only an operator's resnapshot ends such a failure, and a retraction or a copy that is cut off
   * turns pending by itself.
   */
  private static boolean isBusy(List<LaneProgress> lanes) {
    return lanes.stream()
        .anyMatch(lane ->
            (lane.state() == TableState.FAILED && !lane.retry())
                || lane.retracting()
                || lane.finishing());
  }

  /** No copy would be read yet, so such a table is started only for the sake of its events. */
  private static RequiredAction whileParked(List<LaneProgress> lanes) {
    RequiredAction need = NOTHING;
    for (LaneProgress lane : lanes) {
      TableState state = lane.parked() == null ? lane.state() : lane.parked().state();
      if (lane.awaitsStart()) {
        need = state == TableState.FAILED ? RETRY : START;
      } else if (state == TableState.FAILED
          || lane.finishing()
          || (state.hasCopy() && lane.relation() == 0)) {
        return NOTHING;
      }
    }
    return need;
  }

  /** After the loss of one shard, its lane deletes its rows while the other is only repaired. */
  private static boolean areInStep(LaneProgress one, LaneProgress other) {
    LaneProgress later = one.generation() > other.generation() ? one : other;
    LaneProgress earlier = one.generation() > other.generation() ? other : one;
    return one.generation() == other.generation()
        || (later.replacing() && earlier.frozen() != null);
  }

  static RequiredAction of(Listing listing, List<LaneProgress> lanes, Settings settings) {
    if (Ask.premature(lanes).isPresent()) {
      return STOP;
    }
    if (PendingTable.isParked(lanes)) {
      return whileParked(lanes);
    }
    if (isBusy(lanes)) {
      return NOTHING;
    }
    if (lanes.isEmpty()) {
      return START;
    }
    LaneProgress first = lanes.getFirst();
    RequiredAction need = lanes.size() < first.placement().lanes() ? REALIGN : AUDIT;
    for (LaneProgress lane : lanes) {
      if (first.replacing() && lane.state() == TableState.PENDING && lane.eventsTo() == null) {
        // A start would end the copy that the first lane's rows go for. This one loses no event.
        continue;
      }
      switch (lane.state()) {
        case PENDING, RETIRED -> {
          return START;
        }
        case FAILED -> {
          return RETRY;
        }
        case COPYING, REPAIRING, LIVE -> {
          if (lane.relation() != listing.relation() || !settings.areInForce(lane.settings())) {
            return START;
          }
          // The first lane plans the copy, so none can finish once that one has.
          boolean stranded = first.state() == TableState.LIVE && lane.state() != TableState.LIVE;
          need = areInStep(first, lane) && !stranded ? need : REALIGN;
        }
      }
    }
    return need;
  }
}
