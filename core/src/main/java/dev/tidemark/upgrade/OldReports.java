package dev.tidemark.upgrade;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.table.Placement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A shard's latest word on each lane. The first new coordinator may act on that before any new
 * merger has reported, so what a step changes in a lane's settings must be reported too.
 */
final class OldReports {
  /** Which lane a report is of. */
  record Slot(String table, int placement, int lane) {
    static Slot of(JsonNode report) {
      return new Slot(
          report.path("table").asString(),
          report.path("placement").asInt(0),
          report.path("lane").asInt());
    }

    static Slot of(Placement placed, int lane) {
      return new Slot(placed.table().toString(), placed.version(), lane);
    }
  }

  private final Map<Slot, ObjectNode> lanes = new LinkedHashMap<>();
  private final Map<Slot, ObjectNode> changed = new LinkedHashMap<>();
  private @Nullable ObjectNode last;

  /** {@code reports} are in order. */
  OldReports(List<Slice> reports) {
    for (Slice stored : reports) {
      ObjectNode report = (ObjectNode) JsonMapper.shared().readTree(stored.toArray());
      if (report.path("full").asBoolean(false)) {
        lanes.clear();
      }
      for (ObjectNode lane : Trees.objects(report.path("lanes"))) {
        lanes.put(Slot.of(lane), lane);
      }
      last = report;
    }
  }

  /** Changes this lane's report, if it has one. */
  void change(Slot slot, Consumer<ObjectNode> change) {
    ObjectNode report = lanes.get(slot);
    if (report != null) {
      change.accept(report);
      changed.put(slot, report);
    }
  }

  /** One more report at the last one's position, with the changed lanes. Empty if none is. */
  Optional<ObjectNode> correction() {
    if (last == null || changed.isEmpty()) {
      return Optional.empty();
    }
    ObjectNode report = last.deepCopy().put("version", ProgressJson.VERSION).put("full", false);
    report.putArray("lanes").addAll(changed.values());
    return Optional.of(report);
  }
}
