package dev.tidemark.merge.merger;

import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Keeps one leaf's deletes apart from the records of the others in its family.
 *
 * @param steps applies a step to a lane, as the merger does any other
 */
record Siblings(Lanes lanes, BiConsumer<LaneState, Consumer<LaneState>> steps) {
  /** Their changes go to early until this leaf's deletes are out, so that none comes after them. */
  void freezeHeirs(LaneState leaf) {
    lanes.heirsOf(leaf).forEach(heir -> steps.accept(heir, LaneState::freeze));
  }

  /**
   * A leaf whose deletes are late looks only once whose its keys are, so no other may emit
   * meanwhile.
   */
  void freezeSiblings(LaneState leaf) {
    lanes
        .siblingsOf(leaf)
        .filter(lane -> !lane.output.isInherited() && lane.retraction() == null)
        .filter(lane ->
            lane.generation() >= leaf.leftPos()
                || !lane.hasTable()
                || lane.table().capture().inheritsKeys())
        .toList()
        .forEach(lane -> steps.accept(lane, LaneState::freeze));
  }
}
