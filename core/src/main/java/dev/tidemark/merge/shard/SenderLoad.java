package dev.tidemark.merge.shard;

/**
 * What a shard's planner needs to know of the sender of its output.
 *
 * @param commitMillis how long recent commits took once their records were stored, which no backlog
 *     of this shard's adds to
 * @param isFilling whether the memory that it has left should be kept for the chunks that are
 *     already on their way and for live changes. A full sender would stop the merger.
 */
public record SenderLoad(long commitMillis, boolean isFilling) {
  public static final SenderLoad NONE = new SenderLoad(0, false);
}
