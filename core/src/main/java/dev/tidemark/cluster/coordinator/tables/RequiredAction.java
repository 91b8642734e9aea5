package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.progress.Ask;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Settings;
import dev.tidemark.source.Session.Listing;
import java.util.List;

/** What a table needs from the coordinator, going by the source, the config and its lanes. */
enum RequiredAction {
  NOTHING,
  /** Nothing, if its columns are still the ones that the config selects. */
  AUDIT,
  START,
  /** A start that changes only its events topic. */
  REDIRECT,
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

  /**
   * Only an operator's resnapshot ends such a failure, and a retraction turns pending by itself.
   */
  private static boolean isBusy(List<LaneProgress> lanes) {
    return lanes.stream()
        .anyMatch(
            lane -> (lane.state() == TableState.FAILED && !lane.retry()) || lane.retracting());
  }

  /** No copy would be read yet, so such a table is started only for the sake of its events. */
  private static RequiredAction whileParked(List<LaneProgress> lanes) {
    RequiredAction need = NOTHING;
    for (LaneProgress lane : lanes) {
      TableState state = lane.parked() == null ? lane.state() : lane.parked().state();
      if (lane.awaitsStart()) {
        need = state == TableState.FAILED ? RETRY : START;
      } else if (state == TableState.FAILED || (state.hasCopy() && lane.relation() == 0)) {

        return NOTHING;
      }
    }
    return need;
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
      switch (lane.state()) {
        case PENDING, RETIRED -> {
          return START;
        }
        case FAILED -> {
          return RETRY;
        }
        case STREAMING -> {
          if (lane.relation() != listing.relation()
              || lanes.stream().anyMatch(LaneProgress::usesItsTopic)) {
            return START;
          }
        }
        case COPYING, REPAIRING, LIVE -> {
          if (lane.relation() != listing.relation() || !settings.areInForce(lane.settings())) {
            return START;
          }
          // The first lane plans the copy, so none can finish once that one has.
          boolean stranded = first.state() == TableState.LIVE && lane.state() != TableState.LIVE;
          need = first.generation() == lane.generation() && !stranded ? need : REALIGN;
        }
      }
    }
    return need;
  }
}
