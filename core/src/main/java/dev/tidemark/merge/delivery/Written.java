package dev.tidemark.merge.delivery;

/**
 * Where some of an owner's records are in a partition, were there nothing between them.
 *
 * @param topicId as in {@link Offsets.Next}
 * @param end the offset after the last
 * @param elections as in {@link Offsets.Next}, and known before the first was sent
 */
public record Written(int topicId, long offset, long end, long elections) {
  public Written(int topicId, long offset, long end) {
    this(topicId, offset, end, 0);
  }

  /** These and the next. If the partition went back between them, the two seem to begin earlier. */
  public Written and(Written later) {
    return new Written(later.topicId, later.offset - (end - offset), later.end, elections);
  }
}
