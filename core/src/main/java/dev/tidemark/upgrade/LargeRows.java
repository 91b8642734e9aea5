package dev.tidemark.upgrade;

import tools.jackson.databind.node.ObjectNode;

/**
 * Earlier releases did not note which lanes have emitted a blob, and the rows of such a lane must
 * be repaired after an alteration. So if the pipeline has ever had one, each lane counts as such.
 */
final class LargeRows implements Step {
  @Override
  public void apply(OldData old) {
    if (old.outputKeys().hasHadBlobs()) {
      for (ObjectNode lane : old.lanes()) {
        lane.withObject("/output/emitter").put("largeRows", true);
      }
    }
  }
}
