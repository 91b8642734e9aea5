package dev.tidemark.upgrade;

import dev.tidemark.model.table.Capture;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.node.ObjectNode;

/**
 * Earlier releases left a detached partition in its family's topic, and recorded nothing of it. It
 * now moves out, and its deletes can hit keys that a sibling has taken since. Only a fresh copy of
 * the family brings those back, so the operator must know.
 */
final class KeyedFamilies implements Step {
  @Override
  public void apply(OldData old) {
    Set<String> topics = new TreeSet<>();
    for (ObjectNode lane : old.lanes()) {
      if (lane.path("capture") instanceof ObjectNode stored) {
        Capture capture = Trees.as(stored, Capture.class);
        if (capture.placement().family() && !capture.shape().key().isEmpty()) {
          topics.add(capture.placement().topic());
        }
      }
    }
    if (!topics.isEmpty()) {
      old.needsConsent(
          "A sink that goes by key can lose rows of these topics, as partitions that were detached move out: %s. Once the new nodes are live, run tidemark resnapshot --fresh for each of their partitioned tables."
              .formatted(String.join(", ", topics)));
    }
  }
}
