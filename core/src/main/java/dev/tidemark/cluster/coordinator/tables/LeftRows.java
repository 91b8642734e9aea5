package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Description;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
  private @Nullable Map<Placement.Id, Map<Integer, LaneProgress>> endings;

  LeftRows(Placements placements, ProgressView progress) {
    this.placements = placements;
    this.progress = progress;
  }

  /**
   * For a name that has just moved. If it has left debezium rows in its new topic, its new lanes
   * count them, and so stop as those of a namesake do.
   */
  TableRecord inherit(TableRecord before, TableRecord moved) {
    String topic = moved.placement().topic();
    List<Tombstone.Kept> rows = new ArrayList<>();
    for (Placement old : before.earlier()) {
      if (old.topic().equals(topic) && !topic.equals(before.placement().topic())) {
        for (LaneProgress lane : lastReports(old)) {
          if (lane.state() == TableState.RETIRED && lane.hasRowsInKeyedSinks()) {
            long base = moved.placement().baseSeq();
            rows.add(new Tombstone.Kept(lane.lane(), lane.firstSeq(), base, lane.digest()));
          }
        }
      }
    }
    return moved.keeping(rows);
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
                "it has left rows in %s as %s, to which a copy would be added; give it that name again and include it, and rename it once it is live"
                    .formatted(former.topic(), former.table())))
        .orElse(description);
  }

  private Optional<Placement> formerName(PendingTable table, Config config) {
    return placements.lastStartedWith(table.listing().relation()).stream()
        .map(TableRecord::placement)
        .filter(other -> !other.table().equals(table.name()))
        .filter(other -> other.topic().equals(table.placement().topic()))
        // One that is left out may have yet to retire.
        .filter(other -> !config.includes(other.table()) || hasRetired(other))
        .filter(this::hasRows)
        .findFirst();
  }

  private boolean hasRetired(Placement table) {
    return progress.lanes(table).stream().allMatch(lane -> lane.state() == TableState.RETIRED);
  }

  /** A lane that has started blank has either a debt, or its count in its last report. */
  private boolean hasRows(Placement table) {
    List<LaneProgress> lanes = progress.lanes(table);
    if (lanes.stream().anyMatch(lane -> lane.inherited() || lane.digest().rows() != 0)) {
      return true;
    }
    return (lanes.isEmpty() || lanes.stream().anyMatch(lane -> lane.relation() == 0))
        && lastReports(table).stream()
            .anyMatch(lane -> lane.state() == TableState.RETIRED && lane.digest().rows() != 0);
  }

  private Collection<LaneProgress> lastReports(Placement table) {
    if (endings == null) {
      endings = new TreeMap<>();
      for (var ending : placements.endings()) {
        for (LaneProgress lane : ending.lanes()) {
          endings
              .computeIfAbsent(lane.placement().id(), _ -> new TreeMap<>())
              .put(lane.lane(), lane);
        }
      }
    }
    return endings.getOrDefault(table.id(), Map.of()).values();
  }
}
