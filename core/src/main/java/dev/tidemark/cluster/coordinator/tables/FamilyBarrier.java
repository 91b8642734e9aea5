package dev.tidemark.cluster.coordinator.tables;

import static java.util.stream.Collectors.toSet;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
 * A plain table in the topic can hold any key, as one does in which a leaf's rows were prepared. So
 * its departure counts like a leaf's.
 *
 * <p>A leaf that has been admitted under its present bounds waits for no failed one. After a loss,
 * each leaf first deletes the keys that the topic shows of it, and none is copied until all have.
 * Bounds are not compared, so a new leaf waits for all that have departed. An instance serves one
 * look.
 */
final class FamilyBarrier {
  /**
   * What a topic's lanes may owe.
   *
   * @param departed whether a leaf that has left has rows, or the list may lack such a departure
   * @param deleting whether such a leaf has not failed. It looks only once whose its keys are.
   * @param lagging the catch-alls that have rows, and are not current
   * @param forgetful the leaves that have yet to delete the keys which they emitted before a loss.
   *     Those may lie in any range.
   * @param paying those of them that are at work on it
   * @param leavers the lanes that have left and have rows
   */
  private record Debts(
      boolean departed,
      boolean deleting,
      Set<TableName> lagging,
      Set<TableName> forgetful,
      Set<TableName> paying,
      List<LaneProgress> leavers) {}

  private static final long REST_MILLIS = 300;

  private final Placements placements;
  private final Families families;
  private final Departures departures;
  private final ProgressView progress;
  private final Sightings sightings;
  private final CatalogSight sight;

  /** By topic and the positions of its shards, as a leaf's sighting can be older than another's. */
  private final Map<List<Object>, Debts> debts = new HashMap<>();

  FamilyBarrier(
      Placements placements,
      Families families,
      Departures departures,
      ProgressView progress,
      Sightings sightings,
      CatalogSight sight) {
    this.placements = placements;
    this.families = families;
    this.departures = departures;
    this.progress = progress;
    this.sightings = sightings;
    this.sight = sight;
  }

  /** The decision, unless it is a start that must wait. */
  Decision review(PendingTable table, Decision decision) {
    return decision.mark() instanceof Mark.Start && holds(table)
        ? new Decision(decision.placement(), null, REST_MILLIS)
        : decision;
  }

  private boolean holds(PendingTable pending) {
    Listing table = pending.listing();
    Placement placement = pending.placement();
    boolean admitted = pending.record().admits(table.relation(), table.attachment());
    boolean afresh =
        !PendingTable.written(pending.lanes())
            && pending.lanes().stream().anyMatch(lane -> lane.freshSeq() != 0);
    // Under another name, its own keys may await their deletes.
    boolean renamed = placements.hadOtherName(table.relation(), table.name());
    boolean ownsItsKeys = admitted && !table.attachment().catchAll() && !renamed;
    boolean hasOnlyDebts =
        !pending.lanes().isEmpty() && pending.lanes().stream().allMatch(LaneProgress::inherited);
    if (!placement.family()
        || pending.record().leaving() != null
        || pending.holdsUpSuspects()
        || (hasOnlyDebts && !renamed)) {
      return false;
    }
    if (!sightings.isReported(table, placement.shards())) {
      return true;
    }
    List<Long> positions = placement.shards().stream().map(progress::pos).toList();
    Debts owed =
        debts.computeIfAbsent(List.of(placement.topic(), positions), _ -> debts(placement));
    boolean awaitsItself = owed.leavers().stream().anyMatch(lane -> isFormerSelf(lane, table));
    if (awaitsItself || hasOnlyDebts) {
      return awaitsItself;
    }
    Predicate<TableName> isOther = other -> !other.equals(table.name());
    return (ownsItsKeys ? owed.deleting() : owed.departed())
        || ((!admitted || afresh) && owed.lagging().stream().anyMatch(isOther))
        || (pending.lanes().stream().noneMatch(LaneProgress::owesOldKeys)
            && (!admitted || afresh ? owed.forgetful() : owed.paying()).stream().anyMatch(isOther));
  }

  /** A lane that has only a debt reports no relation. */
  private boolean isFormerSelf(LaneProgress lane, Listing table) {
    TableName name = lane.placement().table();
    return !name.equals(table.name())
        && (lane.relation() == 0
            ? placements.hadName(table.relation(), name)
            : lane.relation() == table.relation());
  }

  private Debts debts(Placement family) {
    List<LaneProgress> lanes =
        family.shards().stream()
            .flatMap(shard -> progress.shard(shard).stream())
            .flatMap(report -> report.lanes().stream())
            .filter(lane -> lane.placement().topic().equals(family.topic()))
            .toList();
    List<LaneProgress> owing = lanes.stream().filter(Departures::mayDelete).toList();
    List<LaneProgress> leaving = owing.stream().filter(lane -> leaves(lane.placement())).toList();
    return new Debts(
        sight.isBehind(lanes) || !leaving.isEmpty(),
        leaving.stream().anyMatch(lane -> lane.state() != TableState.FAILED),
        names(
                owing.stream()
                    .filter(lane -> lags(lane) && departures.isCatchAll(lane.placement().table())))
            .collect(toSet()),
        names(owing.stream().filter(LaneProgress::owesOldKeys)).collect(toSet()),
        names(owing.stream().filter(lane -> lane.owesOldKeys() && lane.state().hasCopy()))
            .collect(toSet()),
        leaving);
  }

  private boolean leaves(Placement table) {
    return !departures.stays(table) || (table.parents().isEmpty() && families.shutsOut(table));
  }

  private static Stream<TableName> names(Stream<LaneProgress> lanes) {
    return lanes.map(lane -> lane.placement().table());
  }

  private static boolean lags(LaneProgress lane) {
    return lane.state() != TableState.LIVE
        && lane.state() != TableState.COPYING
        && (lane.digest().rows() != 0 || lane.owesOldKeys() || lane.parked() != null);
  }
}
