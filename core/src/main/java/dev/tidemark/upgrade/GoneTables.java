package dev.tidemark.upgrade;

import dev.tidemark.model.table.Placement;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.gate.TableColumns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ObjectNode;

/**
 * A table that was to keep its rows may have been dropped or detached with no old node there to
 * retire it. New nodes would take those rows back, so the operator is asked while the old ones can
 * still run.
 */
record GoneTables(PresentSource source) implements Step {
  @Override
  public void apply(OldData old) {
    Map<Long, Placement> keeping = new HashMap<>();
    for (ObjectNode lane : old.lanes()) {
      long relation = lane.at("/output/capture/shape/relation").asLong(0);
      boolean ignores = lane.at("/output/capture/settings/ignoresDrops").asBoolean(false);
      if (relation != 0 && OldLanes.keeps(lane) && !ignores && !OldLanes.isRetired(lane)) {
        keeping.put(relation, Trees.as(lane.get("placement"), Placement.class));
      }
    }
    if (keeping.isEmpty()) {
      return;
    }
    old.note(
        "From now on a drop or a detach takes back the rows of the tables that had on_drop = \"keep\", such as %s."
            .formatted(
                keeping.values().stream().map(Placement::table).sorted().toList().getFirst()));
    try {
      for (TableColumns table : source.about(old, List.copyOf(keeping.keySet())).tables()) {
        keeping.computeIfPresent(
            table.relation(), (_, placed) -> isDetached(table, placed) ? placed : null);
      }
      if (!keeping.isEmpty()) {
        ask(old, keeping, "have been dropped or detached");
      }
    } catch (SourceException e) {
      ask(old, keeping, "may have been dropped or detached, as the source does not answer");
    }
  }

  private static boolean isDetached(TableColumns table, Placement placed) {
    return placed.isTiedLeaf() && table.parents().size() < placed.parents().size();
  }

  private static void ask(OldData old, Map<Long, Placement> tables, String fate) {
    String names =
        tables.values().stream()
            .map(table -> table.table().toString())
            .sorted()
            .collect(Collectors.joining(", "));
    old.needsConsent(
        "These tables had on_drop = \"keep\" and %s: %s. New nodes can take their rows back. To keep those, run the old nodes until tidemark status --wait-live succeeds, and upgrade again."
            .formatted(fate, names));
  }
}
