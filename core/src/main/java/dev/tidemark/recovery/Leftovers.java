package dev.tidemark.recovery;

import dev.tidemark.copy.task.Repair.Stretch;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.merge.merger.LeftRows;
import dev.tidemark.merge.merger.Verdict;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the {@link LeftRows} of a shard that starts blank, in the last reports of its lanes. Only
 * those of tables that the source has matter, such as one that is detached or left out.
 *
 * @param epoch the one that has been running
 */
record Leftovers(Doubts doubts, int epoch, Map<TableName, TableRecord> records) {
  private record Owner(String topic, int partition, long relation) {}

  private record Find(LaneProgress lane, LeftRows rows) {
    /** A debt is paid with no relation in the reports, or with that of a namesake. */
    boolean mayBePaidBy(LaneProgress later) {
      return later.settings() != null
          && later.slot().equals(lane.slot())
          && (lane.state() != TableState.RETIRED
              || (later.state() == TableState.RETIRED && later.relation() == 0));
    }
  }

  /** {@code endings} are the shard's, in order. */
  List<LeftRows> among(List<ShardProgress> endings, List<Debt> debts) {
    Map<TableName, Long> relations = new HashMap<>();
    doubts.names().forEach((relation, name) -> relations.put(name, relation));
    Map<Owner, Find> found = new LinkedHashMap<>();
    Map<Placement.Slot, Owner> owners = new HashMap<>();
    for (ShardProgress ending : endings) {
      for (LaneProgress lane : ending.lanes()) {
        found.computeIfPresent(
            owners.get(lane.slot()), (_, one) -> one.mayBePaidBy(lane) ? null : one);
        identify(ending.epoch(), lane, relations)
            .filter(_ -> !awaitsItsReturn(lane))
            .ifPresent(rows -> {
              Owner owner = new Owner(rows.topic(), rows.partition(), rows.relation());
              owners.put(lane.slot(), owner);
              found.compute(owner, (_, _) -> hasLeftRows(lane) ? new Find(lane, rows) : null);
            });
      }
    }
    Set<Placement.Id> owing =
        debts.stream().map(debt -> debt.capture().placement().id()).collect(Collectors.toSet());
    return found.values().stream()
        .map(one -> one.rows().owed(owing.contains(one.lane().placement().id())))
        .toList();
  }

  /**
   * The tracks whose parked records may be the only copy of some rows. Each has the seq up to which
   * all was delivered, or given up by an operator.
   */
  static Map<Track, Long> keptTracks(List<ShardProgress> endings, ShardProgress last) {
    Map<Track, Long> settled = new HashMap<>();
    Map<Track, Long> parked = new HashMap<>();
    Stream.concat(endings.stream(), Stream.of(last))
        .flatMap(report -> report.lanes().stream())
        .filter(LaneProgress::keepsOnDrop)
        .forEach(lane -> {
          Placement table = lane.placement();
          Destination to = new Destination(table.topic(), table.partition(lane.lane()));
          Track track = new Track(to, table.table().toString());
          if (lane.parked() == null) {
            settled.merge(track, lane.seq(), Math::max);
          } else {
            parked.merge(track, lane.seq(), Math::min);
          }
        });
    settled.putAll(parked);
    return settled;
  }

  /** After a restore an id or a name may be another table's, so it takes both to be sure. */
  private Optional<LeftRows> identify(
      int ofEpoch, LaneProgress lane, Map<TableName, Long> relations) {
    Placement table = lane.placement();
    TableName name = doubts.names().get(lane.relation());
    boolean hasItsIds = doubts.hasItsSource() && ofEpoch == epoch;
    if (name != null && (hasItsIds || name.equals(table.table()))) {
      return Optional.of(rows(lane, lane.relation(), Verdict.OPEN));
    }
    return Optional.ofNullable(relations.get(table.table()))
        .filter(_ -> lane.debut() == null || hasMoved(table))
        .or(() -> Optional.of(lane.relation()).filter(_ -> name != null))
        .filter(_ -> !hasItsIds && lane.relation() != 0)
        .map(relation -> rows(lane, relation, Verdict.VANISHED));
  }

  private boolean hasMoved(Placement table) {
    TableRecord record = records.get(table.table());
    return record != null && record.placement().version() > table.version();
  }

  /** Until its copy is stored, a table that is back has taken none of its old rows away. */
  private static boolean awaitsItsReturn(LaneProgress lane) {
    return lane.disowned() && lane.seq() < lane.firstSeq();
  }

  /** One that a loss has cut off leaves them if it never starts again. */
  static boolean hasLeftRows(LaneProgress lane) {
    Settings settings = lane.settings();
    return (lane.state() == TableState.RETIRED || (lane.keepsOnDrop() && !lane.disowned()))
        && lane.digest().rows() > 0
        // A parked lane may still report the count of an earlier table.
        && lane.firstSeq() >= lane.ownSeq()
        && settings != null
        && !settings.format().hasTruncate();
  }

  private static LeftRows rows(LaneProgress lane, long relation, Verdict verdict) {
    Placement table = lane.placement();
    long unreported = Endings.ERROR.equals(lane.error()) ? Bases.TAIL_SEQS : 0;
    Stretch records = new Stretch(table.table(), lane.firstSeq(), lane.seq() + unreported, 0);
    return new LeftRows(table, lane.lane(), relation, records, verdict);
  }
}
