package dev.tidemark.upgrade;

import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A tombstone of 0.4.0 says neither its epoch nor what the rows that it leaves add up to. The
 * table's last report in the topic of schemas has both.
 */
final class CountedKeptRows implements Step {
  private record LaneOf(String table, int index) {}

  @Override
  public void apply(OldData old) {
    Map<LaneOf, JsonNode> reports = new HashMap<>();
    for (ObjectNode record : old.schemas()) {
      JsonNode last = record.at("/last_report/lanes/0");
      if (last.has("format")) {
        reports.put(
            new LaneOf(last.path("table").asString(), last.path("lane").asInt()),
            record.path("last_report"));
      }
    }
    Map<LaneOf, JsonNode> counted = new HashMap<>();
    for (ObjectNode tombstone : Trees.objects(old.catalog().path("tombstones"))) {
      for (int index = 0; index < tombstone.path("seqs").size(); index++) {
        LaneOf lane = new LaneOf(Trees.table(tombstone).toString(), index);
        JsonNode report = reports.get(lane);
        if (report != null) {
          tombstone.setAll(OldTombstones.sum(tombstone, saidBy(report)));
        }
      }
      for (JsonNode kept : tombstone.path("kept")) {
        counted.put(new LaneOf(Trees.table(tombstone).toString(), kept.path("lane").asInt()), kept);
      }
    }
    for (OldShard shard : old.shards()) {
      for (ObjectNode lane : shard.lanes()) {
        JsonNode kept = counted.get(new LaneOf(Trees.table(lane).toString(), shard.indexOf(lane)));
        if (kept != null) {
          recount(lane, kept);
        }
      }
    }
  }

  private static ObjectNode saidBy(JsonNode report) {
    ObjectNode said = Trees.object().put("epoch", report.path("epoch").asInt());
    JsonNode last = report.at("/lanes/0");
    if (last.path("rows").asLong() != 0 && !last.path("format").asString().equals("debezium")) {
      said.putArray("kept").add(OldTombstones.rowsOf(last));
    }
    return said;
  }

  /** A namesake that has yet to start went on from the tombstone as it was. */
  private static void recount(ObjectNode lane, JsonNode kept) {
    ObjectNode ledger = lane.withObjectProperty("ledger");
    if ((!lane.hasNonNull("capture") || lane.path("unstarted").asBoolean(false))
        && ledger.path("seq").asLong() == kept.path("seq").asLong()) {
      ledger.set("firstSeq", kept.get("firstSeq"));
      ledger.set("digest", kept.get("digest").deepCopy());
    }
  }
}
