package dev.tidemark.merge.merger;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The seqs to which restores of the source have moved a shard's lanes since its state was saved.
 * They go by the clock, so a commit inside a transaction keeps them for a replay.
 */
final class RestoreJumps {
  private final ShardContext shard;
  private final List<Long> seqs = new ArrayList<>();
  private int made;

  RestoreJumps(ShardContext shard) {
    this.shard = shard;
  }

  /** An earlier owner has committed these. */
  void expect(List<Long> committed) {
    seqs.addAll(committed);
  }

  /** Zero if no lane is to jump, or if this is a replay and no earlier owner has made the jump. */
  long next(Collection<LaneState> lanes, boolean replaying) {
    if (lanes.stream().noneMatch(LaneRestarter::jumpsForARestore)) {
      return 0;
    }
    if (!replaying) {
      long stored =
          lanes.stream()
              .filter(LaneRestarter::jumpsForARestore)
              .mapToLong(lane -> lane.emitter.save().seq())
              .reduce(shard.seqFloor, Math::max);
      seqs.add(made, LaneEmitter.beyond(stored, shard.wallMillis.getAsLong()));
    }
    return made < seqs.size() ? seqs.get(made++) : 0;
  }

  /** No replay will come to the rest, so the jump for that loss must clear them. */
  void giveUp() {
    if (made < seqs.size()) {
      shard.seqFloor = Math.max(shard.seqFloor, seqs.getLast() + shard.unreplayedSeqs());
    }
  }

  List<Long> unsaved() {
    return List.copyOf(seqs);
  }

  void saved() {
    seqs.clear();
    made = 0;
  }
}
