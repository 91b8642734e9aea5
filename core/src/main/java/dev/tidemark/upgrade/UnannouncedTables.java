package dev.tidemark.upgrade;

import dev.tidemark.model.progress.LaneProgress;

/**
 * The triggers of earlier releases do not announce a plain table, so one that came and went between
 * two lists, as in the stop, has left no trace. Each shard's own gap says so, until a roll call.
 */
final class UnannouncedTables implements Step {

  @Override
  public void apply(OldData old) {
    for (OldShard shard : old.shards()) {
      shard.merger().set("gap", Trees.of(new LaneProgress.Gap(0, Long.MAX_VALUE)));
    }
  }
}
