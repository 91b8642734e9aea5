package dev.tidemark.upgrade;

import dev.tidemark.model.table.Placement;
import tools.jackson.databind.node.ObjectNode;

/**
 * The triggers of earlier releases do not log a detach. So a leaf whose changes could hit a
 * sibling's keys must wait for a mark that says it is still attached.
 */
final class UnconfirmedLeaves {
  private UnconfirmedLeaves() {}

  /** Up to {@code mergedPos} the records must come out as the earlier release made them. */
  static void record(OldShard shard, long mergedPos) {
    for (ObjectNode lane : shard.lanes()) {
      Placement leaf = Trees.as(lane.get("placement"), Placement.class);
      if (leaf.isTiedLeaf() && leaf.family()) {
        lane.put("attachedTo", mergedPos);
      }
    }
  }
}
