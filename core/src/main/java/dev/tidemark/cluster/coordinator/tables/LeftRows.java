package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Leaving;
import dev.tidemark.model.table.TableRecord.Suspects;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Description;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
    } else {
      // A catalog that was rebuilt knows no earlier placements, but the last reports do.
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
        || table.holdsUpSuspects()) {
      return description;
    }
    return placements.lastStartedWith(table.listing().relation()).stream()
        .filter(other -> !other.name().equals(table.name()))
        .flatMap(other -> objection(table, other, config).stream())
        .<Description>map(reason -> new Description.Refused(table.name(), reason))
        .findFirst()
        .orElse(description);
  }

  /** If the other name has rows in the table's topic that stay, and may be the table's own. */
  private Optional<String> objection(PendingTable table, TableRecord other, Config config) {
    long relation = table.listing().relation();
    String topic = table.placement().topic();
    Suspects suspects = other.suspects();
    List<LaneProgress> present =
        other.placements().stream().flatMap(one -> progress.lanes(one).stream()).toList();
    List<LaneProgress> reports =
        Stream.concat(endings(other.name()).stream(), present.stream())
            .filter(lane -> lane.placement().topic().equals(topic))
            .toList();
    // A lane that a lost history has ended without retiring it has handed its rows on as a debt.
    List<LaneProgress> withRows =
        latest(reports.stream()).stream()
            .filter(lane -> present.contains(lane) ? lane.leavesRows() : hasEndedWithRows(lane))
            .toList();
    if (suspects != null
        && suspects.topic().equals(topic)
        && suspects.relations().contains(relation)
        && withRows.stream().anyMatch(lane -> lane.relation() == 0 || !lane.isCaptured())) {
      return Optional.of(
          "it may have left rows in %s as %s, to which a copy would be added; give it that name again unless another partition has it, and include that name so that they can be deleted"
              .formatted(topic, other.name()));
    }
    // One that is left out may have yet to retire.
    boolean stay = !config.includes(other.name()) || hasRetired(other.placement());
    // A lane that never started has only handed on the rows of the one before it.
    boolean areItsOwn =
        withRows.stream().anyMatch(LaneProgress::inherited)
            || latest(reports.stream().filter(lane -> lane.relation() != 0)).stream()
                .anyMatch(lane -> lane.relation() == relation);
    return other.placement().topic().equals(topic)
            && !table.record().admits(relation, table.listing().attachment())
            && !withRows.isEmpty()
            && stay
            && areItsOwn
        ? Optional.of(
            "it has left rows in %s as %s, to which a copy would be added; give it that name again and include it, and rename it once it is live"
                .formatted(topic, other.name()))
        : Optional.empty();
  }

  private boolean hasRetired(Placement table) {
    return progress.lanes(table).stream().allMatch(lane -> lane.state() == TableState.RETIRED);
  }

  /** By lane, the latest of this name in this topic. */
  private Collection<LaneProgress> lastReports(Placement table) {
    return latest(
        endings(table.table()).stream()
            .filter(lane -> lane.placement().topic().equals(table.topic())));
  }

  private static Collection<LaneProgress> latest(Stream<LaneProgress> reports) {
    Map<Integer, LaneProgress> latest = new TreeMap<>();
    // A lane that a mark has made after a lost history has no seq, and says nothing of the rows.
    reports
        .sorted(Comparator.comparingLong(LaneProgress::seq))
        .forEachOrdered(lane -> latest.put(lane.lane(), lane));
    return latest.values();
  }

  private List<LaneProgress> endings(TableName name) {
    if (endings == null) {
      endings =
          placements.endings().stream()
              .flatMap(ending -> ending.lanes().stream())
              .collect(Collectors.groupingBy(lane -> lane.placement().table()));
    }
    return endings.getOrDefault(name, List.of());
  }
}
