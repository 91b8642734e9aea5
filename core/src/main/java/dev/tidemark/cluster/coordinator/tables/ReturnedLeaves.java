package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Lane;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds the kept partitions, in formats with truncates, that are live in their topic again under
 * another name, and whose former lanes have been forgotten. A truncate empties only its own name,
 * so those lanes must come back for one. Their last reports say whether that is still due.
 */
final class ReturnedLeaves {
  private static final long FIRST_REST_MILLIS = 2_000;
  private static final long LONGEST_REST_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** A mark can be lost. Each look reads the whole schemas topic, so they grow rarer. */
  private record Look(long dueMillis, long restMillis) {
    static final Look NEVER = new Look(Long.MAX_VALUE, 0);
  }

  private final Config config;
  private final Placements placements;
  private final ProgressView progress;
  private final TableTopics topics;
  private final Map<Placement.Id, Look> looks = new HashMap<>();

  ReturnedLeaves(Config config, Placements placements, ProgressView progress, TableTopics topics) {
    this.config = config;
    this.placements = placements;
    this.progress = progress;
    this.topics = topics;
  }

  List<Mark> marks(Collection<Listing> tables, long nowMillis) {
    Map<Placement.Id, Long> relations = new TreeMap<>();
    tables.forEach(
        table -> replacedBy(table).forEach(old -> relations.put(old.id(), table.relation())));
    looks.keySet().retainAll(relations.keySet());
    relations.keySet().removeIf(id -> looks.containsKey(id) && nowMillis < looks.get(id).dueMillis);
    if (relations.isEmpty()) {
      return List.of();
    }
    Map<Placement.Id, Map<Integer, Lane>> ended = new HashMap<>();
    for (Lane lane : topics.endedLanes()) {
      Placement.Id id = lane.capture().placement().id();
      if (relations.containsKey(id)) {
        ended.computeIfAbsent(id, _ -> new TreeMap<>()).put(lane.index(), lane);
      }
    }
    List<Mark> marks = new ArrayList<>();
    relations.forEach((id, relation) -> {
      List<Mark> own =
          ended.getOrDefault(id, Map.of()).values().stream()
              .filter(lane -> keepsRowsOf(lane, relation))
              .map(ReturnedLeaves::reclaim)
              .toList();
      long rest = looks.containsKey(id) ? 2 * looks.get(id).restMillis : FIRST_REST_MILLIS;
      rest = Math.min(rest, LONGEST_REST_MILLIS);
      looks.put(id, own.isEmpty() ? Look.NEVER : new Look(nowMillis + rest, rest));
      marks.addAll(own);
    });
    return marks;
  }

  /** The placements of its other names that may have left rows in the topic where it is live. */
  private List<Placement> replacedBy(Listing table) {
    Placement present = placements.of(table.name());
    if (present == null || !present.isTiedLeaf() || table.parents().isEmpty()) {
      return List.of();
    }
    return placements
        .everOf(table.relation())
        .filter(old -> !old.table().equals(table.name()) && old.topic().equals(present.topic()))
        .filter(old -> old.isTiedLeaf() && !old.family() && config.includes(old.table()))
        .filter(old -> Retirements.emptiesAsOne(old) && isLastOfItsNameThere(old))
        .filter(_ -> Retirements.areAll(progress.lanes(present), TableState.LIVE, table.relation()))
        .toList();
  }

  /** A later table of that name has begun with a truncate, and has higher seqs. */
  private boolean isLastOfItsNameThere(Placement old) {
    TableRecord record = requireNonNull(placements.record(old.table()));
    return record.leaving() == null && !record.placement().topic().equals(old.topic());
  }

  /** In another epoch the id may be another table's, and the next seq may have been used. */
  private boolean keepsRowsOf(Lane ended, long relation) {
    ShardProgress report = requireNonNull(ended.lastReport());
    LaneProgress last = report.lanes().getFirst();
    return last.state() == TableState.RETIRED
        && last.relation() == relation
        && last.keepsOnDrop()
        && last.digest().rows() > 0
        && ended.capture().settings().format().hasTruncate()
        && progress.shard(report.shard()).filter(now -> now.epoch() == report.epoch()).isPresent();
  }

  private static Mark reclaim(Lane ended) {
    ShardProgress report = requireNonNull(ended.lastReport());
    LaneProgress last = report.lanes().getFirst();
    return new Mark.Reclaim(
        ended.capture(), ended.index(), report.epoch(), last.seq(), last.earlySeq());
  }
}
