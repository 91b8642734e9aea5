package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.cluster.coordinator.tables.MarkChooser.Decision;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Tombstone;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a kept debezium table that returns to a topic which rows it has left there. Its shard may
 * have no note of them, as when it left under an earlier release, but its last reports remain. An
 * instance serves one batch of marks.
 */
final class FormerRows {
  private final Placements placements;
  private final Supplier<List<ShardProgress>> reader;
  private @Nullable List<ShardProgress> endings;

  /** {@code reader} gives all last reports, and is called only if some table returns. */
  FormerRows(Placements placements, Supplier<List<ShardProgress>> reader) {
    this.placements = placements;
    this.reader = reader;
  }

  Decision review(Decision decision) {
    if (!(decision.mark() instanceof Mark.Start start)
        || start.written()
        || !leavesRows(start.capture().settings())) {
      return decision;
    }
    return formerPlacement(start)
        .flatMap(former -> rows(former, start))
        .map(rows ->
            new Decision(
                start.placement(),
                start.returningTo(rows),
                decision.restMillis(),
                decision.isParked()))
        .orElse(decision);
  }

  /** Empty if it has been there under several names, as one may have deleted another's rows. */
  private Optional<Placement> formerPlacement(Mark.Start start) {
    Placement present = start.placement();
    List<Placement> all =
        placements
            .everOf(start.relation())
            .filter(one -> one.topic().equals(present.topic()) && !one.id().equals(present.id()))
            .toList();
    return all.size() == 1 ? Optional.of(all.getFirst()) : Optional.empty();
  }

  private Optional<Tombstone> rows(Placement former, Mark.Start start) {
    endings = endings == null ? reader.get() : endings;
    Map<Integer, LaneProgress> last = new TreeMap<>();
    for (ShardProgress ending : endings) {
      for (LaneProgress lane : ending.lanes()) {
        if (lane.placement().id().equals(start.placement().id())) {
          // Lanes that a loss has taken may have deleted them.
          return Optional.empty();
        }
        if (lane.placement().id().equals(former.id()) && ending.epoch() == start.epoch()) {
          last.put(lane.lane(), lane);
        }
      }
    }
    List<LaneProgress> left =
        last.values().stream()
            .filter(lane -> lane.state() == TableState.RETIRED && leavesRows(lane.settings()))
            .filter(lane -> lane.relation() == start.relation() && lane.digest().rows() > 0)
            .toList();
    Tombstone rows = Tombstone.of(former, List.of());
    for (LaneProgress lane : left) {
      rows =
          lane.raise(rows)
              .keeping(new Tombstone.Kept(lane.lane(), lane.firstSeq(), lane.seq(), lane.digest()));
    }
    return left.isEmpty() ? Optional.empty() : Optional.of(rows);
  }

  private static boolean leavesRows(@Nullable Settings settings) {
    return settings != null && settings.keepOnDrop() && !settings.format().hasTruncate();
  }
}
