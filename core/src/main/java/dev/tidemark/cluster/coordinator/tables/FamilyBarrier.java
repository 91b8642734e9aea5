package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session.Listing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds a leaf's start back while another leaf of its family may still owe deletes in its range.
 *
 * <p>A partitioned table's key includes the columns that it is partitioned by. So a key belongs to
 * one leaf for as long as the bounds stand, and only DDL hands it over, in one of two ways.
 *
 * <ul>
 *   <li>A leaf departs. Its lane stands still from that entry of the log, and owes the deletes of
 *       all its rows. Whoever gets its range is either new, or a catch-all, whose lane the merger
 *       freezes at the same entry. Both wait.
 *   <li>A new leaf takes a range from a catch-all. That one's deletes precede the attach in the
 *       log, so the new leaf waits until it has been current at a later position.
 * </ul>
 *
 * A leaf that has been admitted under its present bounds waits for nobody else. Bounds are not
 * compared, so a new leaf waits for all that have departed. An instance serves one look.
 */
final class FamilyBarrier {
  /**
   * What a topic's lanes may owe.
   *
   * @param unseen whether they have met DDL that the list may lack
   * @param lagging the catch-alls that have rows, and are not current
   */
  private record Debts(boolean unseen, boolean departed, List<TableName> lagging) {}

  private static final long REST_MILLIS = 300;

  private final Departures departures;
  private final ProgressView progress;
  private final Sightings sightings;
  private final CatalogSight sight;

  /** By topic and the positions of its shards, as a leaf's sighting can be older than another's. */
  private final Map<List<Object>, Debts> debts = new HashMap<>();

  FamilyBarrier(
      Departures departures, ProgressView progress, Sightings sightings, CatalogSight sight) {
    this.departures = departures;
    this.progress = progress;
    this.sightings = sightings;
    this.sight = sight;
  }

  /** The decision, unless it is a start that must wait. */
  Decision review(PendingTable table, Decision decision) {
    return decision.mark() instanceof Mark.Start && holds(table.listing(), table.record())
        ? new Decision(decision.placement(), null, REST_MILLIS)
        : decision;
  }

  private boolean holds(Listing table, TableRecord record) {
    Placement placement = record.placement();
    boolean admitted = record.admits(table.relation(), table.attachment());
    if (!placement.family() || (admitted && !table.attachment().catchAll())) {
      return false;
    }
    if (!sightings.isReported(table, placement.shards())) {
      return true;
    }
    List<Long> positions = placement.shards().stream().map(progress::pos).toList();
    Debts owed =
        debts.computeIfAbsent(List.of(placement.topic(), positions), _ -> debts(placement));
    return owed.unseen()
        || owed.departed()
        || (!admitted && owed.lagging().stream().anyMatch(other -> !other.equals(table.name())));
  }

  private Debts debts(Placement family) {
    List<LaneProgress> lanes =
        family.shards().stream()
            .flatMap(shard -> progress.shard(shard).stream())
            .flatMap(report -> report.lanes().stream())
            .filter(lane -> lane.placement().family())
            .filter(lane -> lane.placement().topic().equals(family.topic()))
            .toList();
    List<LaneProgress> owing = lanes.stream().filter(Departures::mayDelete).toList();
    return new Debts(
        sight.isBehind(lanes),
        owing.stream().anyMatch(lane -> !departures.isMember(lane.placement())),
        owing.stream()
            .filter(lane -> !isCurrent(lane) && departures.isCatchAll(lane.placement().table()))
            .map(lane -> lane.placement().table())
            .toList());
  }

  private static boolean isCurrent(LaneProgress lane) {
    return lane.state() == TableState.LIVE || lane.state() == TableState.COPYING;
  }
}
