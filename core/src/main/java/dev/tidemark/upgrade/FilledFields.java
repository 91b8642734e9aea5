package dev.tidemark.upgrade;

import tools.jackson.databind.node.ObjectNode;

/** Gives the state of any release the fields of 0.5.0, so that later steps know only one form. */
final class FilledFields implements Step {
  @Override
  public void apply(OldData old) {
    for (OldShard shard : old.shards()) {
      ObjectNode merger = shard.merger();
      if (merger.path("unnamedEpoch").asInt(0) == 0) {
        // Before 0.5.0 no record named its epoch.
        merger.put("unnamedEpoch", Math.max(1, shard.place().at("/at/epoch").asInt(0)));
      }
    }
  }
}
