package dev.tidemark.recovery;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Dealing;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Gives a catalog that has lost them the dealings which the last reports still show. */
final class LostDealings {
  private LostDealings() {}

  /** {@code shapes} are those of the topics' latest records. */
  static void restore(Catalog catalog, List<LaneProgress> lanes, Map<TableName, Shape> shapes) {
    Map<TableName, Dealing> found = new TreeMap<>();
    for (LaneProgress lane : lanes) {
      LaneProgress.Intake intake = lane.intake();
      Settings settings = lane.settings();
      Shape shape = shapes.get(lane.placement().table());
      if (intake != null
          && shape != null
          && settings != null
          && settings.format().hasKeyedSinks()
          && lane.placement().lanes() > 1
          && (lane.state() == TableState.LIVE || lane.state().hasCopy())) {
        Dealing.of(shape, 0, intake.cells()).ifPresent(one -> found.put(shape.name(), one));
      }
    }
    catalog.update(
        found.keySet(),
        (name, last) ->
            last == null || last.dealing() != null
                ? last
                : last.withDealing(Objects.requireNonNull(found.get(name))));
  }
}
