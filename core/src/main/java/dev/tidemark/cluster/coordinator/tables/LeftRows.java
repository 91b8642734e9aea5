package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Leaving;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Description;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that retired lanes have left in a topic to which their table returns. Rows stay if
 * a table is left out, if its drop is ignored, if the config gives its topic up, or if an earlier
 * release kept them. A second copy would be added to those, so the table stops. Only counted rows
 * stop it. An instance serves one look.
 */
final class LeftRows {
  private final Placements placements;
  private final ProgressView progress;

  /** The last report of each lane that has ended, which takes long to read. */
  private @Nullable Map<TableName, List<LaneProgress>> endings;

  LeftRows(Placements placements, ProgressView progress) {
    this.placements = placements;
    this.progress = progress;
  }

  /**
   * For a name that has just moved. If it leaves debezium rows in its new topic, its new lanes
   * count them, and so stop as those of a namesake do. The reports must have caught up with the
   * move's cause.
   */
  TableRecord inherit(TableRecord before, TableRecord moved, Config config) {
    Placement next = moved.placement();
    Stream<LaneProgress> left = Stream.empty();
    Stream<Tombstone.Kept> unreported = Stream.empty();
    if (before.placement().topic().equals(next.topic())) {
      List<LaneProgress> lanes = progress.lanes(before.placement());
      left = lanes.stream().filter(lane -> staysIn(before, moved, lane, config));
      // A lost history leaves no lane to rows that stay, so only the tombstone has them.
      unreported =
          Stream.ofNullable(before.tombstone())
              .flatMap(dead -> dead.leftRows().stream())
              .filter(rows -> lanes.stream().noneMatch(lane -> lane.lane() == rows.lane()));
    } else if (before.earlier().stream().anyMatch(old -> old.topic().equals(next.topic()))) {
      Stream<LaneProgress> unforgotten =
          before.earlier().stream()
              .filter(old -> old.topic().equals(next.topic()))
              .flatMap(old -> progress.lanes(old).stream());
      left =
          Stream.concat(lastReports(next).stream(), unforgotten)
              .filter(lane -> lane.closed() || hasEndedWithRows(lane));
    }
    Stream<Tombstone.Kept> reported =
        left.filter(lane -> lane.settings() == null || lane.settings().format().hasKeyedSinks())
            .map(lane ->
                new Tombstone.Kept(lane.lane(), lane.firstSeq(), lane.seq(), lane.digest()));
    return moved.keeping(
        Stream.concat(reported, unreported)
            .map(rows ->
                new Tombstone.Kept(rows.lane(), rows.firstSeq(), next.baseSeq(), rows.digest()))
            .toList());
  }

  /** Whether the lane has rows that the move's mark will not take. */
  private boolean staysIn(TableRecord before, TableRecord moved, LaneProgress lane, Config config) {
    if (lane.closed() || !lane.leavesRows()) {
      return lane.closed();
    }
    return moved.leaving() == Leaving.ABANDON
        || (moved.leaving() == Leaving.DROP && ignoresDrops(before, lane, config));
  }

  /** A debt reports no settings. It has those of its lane's last report, or else the config's. */
  private boolean ignoresDrops(TableRecord table, LaneProgress lane, Config config) {
    return lane.settings() != null
        ? lane.ignoresDrops()
        : config.ignoresDrops(table.name(), table.parents(), List.of())
            || lastReports(table.placement()).stream().anyMatch(LaneProgress::ignoresDrops);
  }

  static boolean hasEndedWithRows(LaneProgress lane) {
    return lane.state() == TableState.RETIRED && lane.leavesRows();
  }

  /** The description, or a refusal if the table has left rows in its topic under another name. */
  Description review(PendingTable table, Description description, Config config) {
    if (!(description instanceof Description.Usable)
        || table.placement().tie() == null
        || table.record().leaving() != null
        || table.record().admits(table.listing().relation(), table.listing().attachment())) {
      return description;
    }
    return formerName(table, config)
        .<Description>map(former ->
            new Description.Refused(
                table.name(),
                "it %s left rows in %s as %s, to which a copy would be added; give it that name again and include it, and rename it once it is live"
                    .formatted(
                        isSuspected(former) ? "may have" : "has", former.topic(), former.table())))
        .orElse(description);
  }

  private Optional<Placement> formerName(PendingTable table, Config config) {
    return placements.lastStartedWith(table.listing().relation()).stream()
        .map(TableRecord::placement)
        .filter(other -> !other.table().equals(table.name()))
        .filter(other -> other.topic().equals(table.placement().topic()))
        // One that is left out may have yet to retire.
        .filter(other -> !config.includes(other.table()) || hasRetired(other))
        .filter(other -> isSuspected(other) || hasRowsOf(table.listing().relation(), other))
        .findFirst();
  }

  /** Whether a new epoch found its rows, and could not tell which table they are of. */
  private boolean isSuspected(Placement table) {
    TableRecord record = placements.record(table.table());
    return record != null && record.admission() != null && !record.admission().suspects().isEmpty();
  }

  private boolean hasRetired(Placement table) {
    return progress.lanes(table).stream().allMatch(lane -> lane.state() == TableState.RETIRED);
  }

  /** A lane that has started blank has either a debt, or its count in its last report. */
  private boolean hasRowsOf(long relation, Placement table) {
    List<LaneProgress> lanes = progress.lanes(table);
    if (lanes.stream()
        .anyMatch(lane -> lane.inherited() || (lane.relation() == relation && lane.leavesRows()))) {
      return true;
    }
    if (!lanes.isEmpty() && lanes.stream().allMatch(lane -> lane.relation() != 0)) {
      return false;
    }
    // A closed lane may count an earlier table's rows, which only the relation tells apart.
    boolean isClosed = lanes.stream().anyMatch(LaneProgress::closed);
    // A lane that never started has only handed on the rows of the one before it.
    return lastReports(table, lane -> lane.relation() != 0 || !lane.leavesRows()).stream()
        .filter(LeftRows::hasEndedWithRows)
        .anyMatch(lane -> isClosed ? lane.relation() == relation : lane.relation() != 0);
  }

  /** By lane, the latest of this name in this topic. */
  private Collection<LaneProgress> lastReports(Placement table) {
    return lastReports(table, _ -> true);
  }

  private Collection<LaneProgress> lastReports(Placement table, Predicate<LaneProgress> counts) {
    if (endings == null) {
      endings =
          placements.endings().stream()
              .flatMap(ending -> ending.lanes().stream())
              .collect(Collectors.groupingBy(lane -> lane.placement().table()));
    }
    Map<Integer, LaneProgress> latest = new TreeMap<>();
    endings.getOrDefault(table.table(), List.of()).stream()
        .filter(lane -> lane.placement().topic().equals(table.topic()))
        .filter(counts)
        // A lane that a retire mark has made after a lost history ends with no seq, and no rows.
        .sorted(Comparator.comparingLong(LaneProgress::seq))
        .forEachOrdered(lane -> latest.put(lane.lane(), lane));
    return latest.values();
  }
}
