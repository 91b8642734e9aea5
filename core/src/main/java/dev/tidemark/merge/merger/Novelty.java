package dev.tidemark.merge.merger;

/**
 * Where, in the batch in hand, no earlier owner has stored a record yet, committed or not. Only
 * there may a lane go on without a lost chunk, as no seq then gets two contents.
 *
 * @param anyLane whether that is known also of a lane whose generation began after the last commit,
 *     whose topic the takeover may not have looked at
 */
public record Novelty(long abovePos, boolean anyLane) {
  public static final Novelty NONE = new Novelty(Long.MAX_VALUE, false);
  public static final Novelty ALL = new Novelty(0, true);

  boolean includes(LaneState lane) {
    ShardContext shard = lane.shard;
    return shard.pos() > abovePos && (anyLane || lane.generation() <= shard.committedPos);
  }
}
