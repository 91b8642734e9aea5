package dev.tidemark.upgrade;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Placement;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A shard's last checkpoint, and the place of its last commit. Steps change both in place.
 *
 * @param reports those that its partition of progress still has, in order
 */
record OldShard(int index, ObjectNode state, ObjectNode place, OldReports reports) {
  OldShard(int index, ObjectNode state, ObjectNode place) {
    this(index, state, place, new OldReports(List.of()));
  }

  static OldShard of(int index, OldStore.Shard stored) {
    ShardLog.Saved saved = stored.saved();
    return new OldShard(
        index,
        Trees.open("a checkpoint", saved.state()),
        Envelope.openJson(
            "a commit's place", StateVersion.PRESENT, saved.place(), ObjectNode.class),
        new OldReports(stored.reports()));
  }

  ObjectNode merger() {
    return state.withObjectProperty("merger");
  }

  List<ObjectNode> lanes() {
    return Trees.objects(merger().path("lanes"));
  }

  /** Which of its table's lanes this one of the shard's is. */
  int indexOf(ObjectNode lane) {
    return lane.at("/placement/shards").valueStream().map(JsonNode::asInt).toList().indexOf(index);
  }

  /** Changes the latest report of this lane of the shard's, if it has had one. */
  void changeReport(ObjectNode lane, Consumer<ObjectNode> change) {
    Placement placed = Trees.as(lane.get("placement"), Placement.class);
    int own = placed.lanesIn(index).get(lane.path("rank").asInt(0));
    reports.change(OldReports.Slot.of(placed, own), change);
  }

  /** As nodes read it. */
  ShardLog.Saved sealed() {
    return new ShardLog.Saved(
        Slice.of(Envelope.sealCompressedJson(StateVersion.PRESENT, state)),
        Slice.of(Envelope.sealJson(StateVersion.PRESENT, place)));
  }
}
