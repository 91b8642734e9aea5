package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.Session.Listing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Knows which leaves have left their families, and keeps their deletes from a catch-all's rows. A
 * merger freezes the catch-alls where the log tells of a departure. Where it does not, as for a
 * leaf that had failed, one may have emitted the keys already. It then leaves and joins again, and
 * that is on record before the deletes begin.
 */
final class Departures {
  private final Placements placements;
  private final ProgressView progress;
  private final Sightings sightings;
  private final Map<TableName, Listing> listed = new HashMap<>();

  /** For each leaf that is gone and not yet retired, the position of a later mark. */
  private Map<Placement.Id, Long> seen = Map.of();

  private final Set<Placement.Id> unreported = new HashSet<>();
  private final Map<TableName, Placement> exposed = new HashMap<>();

  Departures(Placements placements, ProgressView progress, Sightings sightings) {
    this.placements = placements;
    this.progress = progress;
    this.sightings = sightings;
  }

  void look(List<Listing> tables) {
    listed.clear();
    tables.forEach(table -> listed.put(table.name(), table));
    unreported.clear();
    Map<Placement.Id, Long> earlier = seen;
    seen = new HashMap<>();
    Set<String> owing = new HashSet<>();
    Set<String> unlogged = new HashSet<>();

    for (Placement leaf : departed()) {
      long pos = earlier.containsKey(leaf.id()) ? earlier.get(leaf.id()) : sightings.mark();
      seen.put(leaf.id(), pos);
      if (leaf.shards().stream().anyMatch(shard -> progress.pos(shard) < pos)) {
        unreported.add(leaf.id());
      } else if (progress.lanes(leaf).stream().anyMatch(Departures::mayDelete)) {
        owing.add(leaf.topic());
        if (progress.lanes(leaf).stream().anyMatch(Departures::missedItsDeparture)) {
          unlogged.add(leaf.topic());
        }
      }
    }
    exposed.clear();
    for (Listing table : tables) {
      Placement leaf = table.attachment().catchAll() ? placements.of(table.name()) : null;
      if (leaf != null
          && leaf.family()
          // It is leaving already, and its old lanes would wait for its new ones.
          && !placements.isLeaving(table.name())
          && owing.contains(leaf.topic())
          && progress.lanes(leaf).stream()
              .anyMatch(
                  unlogged.contains(leaf.topic())
                      ? Departures::mayDelete
                      : Departures::isEmitting)) {
        exposed.put(table.name(), leaf);
      }
    }
  }

  /** Whether this catch-all must leave and join again. */
  boolean isExposed(TableName table) {
    return exposed.containsKey(table);
  }

  /** Whether the lanes of this placement must not be retired yet. */
  boolean holds(Placement leaf) {
    return seen.containsKey(leaf.id())
        && (unreported.contains(leaf.id())
            || exposed.values().stream()
                .anyMatch(other ->
                    other.topic().equals(leaf.topic())
                        && !other.id().equals(leaf.id())
                        && isMember(other)));
  }

  boolean areDue() {
    return !unreported.isEmpty();
  }

  /** Whether the rows in its lanes, if any, lie within the bounds that its table has now. */
  boolean isMember(Placement leaf) {
    TableRecord record = placements.record(leaf.table());
    Listing table = listed.get(leaf.table());
    return record != null
        && table != null
        && record.placement().id().equals(leaf.id())
        && !record.excludes(table.relation(), table.attachment());
  }

  /**
   * Whether it is a member, and under the parents that it was placed by. Once two roots have
   * swapped names, its topic gets the other's leaves, whose keys are no different from its own.
   */
  boolean stays(Placement leaf) {
    return isMember(leaf)
        && requireNonNull(placements.record(leaf.table()))
            .parents()
            .equals(requireNonNull(listed.get(leaf.table())).parents());
  }

  boolean isCatchAll(TableName name) {
    Listing table = listed.get(name);
    return table != null && table.attachment().catchAll();
  }

  static boolean mayDelete(LaneProgress lane) {
    return isEmitting(lane)
        || lane.parked() != null
        || (lane.state() != TableState.RETIRED && (lane.digest().rows() != 0 || lane.disowned()));
  }

  /** Then a catch-all that stands still now may have taken its keys before. */
  private static boolean missedItsDeparture(LaneProgress lane) {
    return (isEmitting(lane) && !lane.retracting()) || lane.retry();
  }

  private static boolean isEmitting(LaneProgress lane) {
    return switch (lane.state()) {
      case COPYING, REPAIRING, LIVE -> true;
      case PENDING, STREAMING, FAILED, RETIRED -> false;
    };
  }

  private List<Placement> departed() {
    return placements.records().stream()
        .filter(record -> !record.isBuried())
        .flatMap(record -> record.placements().stream())
        .filter(leaf -> leaf.family() && !isMember(leaf))
        .filter(leaf -> {
          List<LaneProgress> lanes = progress.lanes(leaf);
          return lanes.isEmpty()
              || lanes.stream().anyMatch(lane -> lane.state() != TableState.RETIRED);
        })
        .toList();
  }
}
