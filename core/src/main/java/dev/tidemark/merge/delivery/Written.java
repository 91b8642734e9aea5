package dev.tidemark.merge.delivery;

/**
 * Where some of an owner's records are in a partition, were there nothing between them.
 *
 * @param topicId as in {@link Offsets.Next}
 * @param first where the first really is
 * @param end the offset after the last
 * @param elections as in {@link Offsets.Next}, and known before the first was sent
 */
public record Written(int topicId, long first, long offset, long end, long elections) {
  public Written(int topicId, long offset, long end) {
    this(topicId, offset, offset, end, 0);
  }

  /** The same records, in this topic and after so many elections. */
  public Written in(int topic, long count) {
    return new Written(topic, first, offset, end, count);
  }

  /** Where the partition ends with their marker, which takes one more offset. */
  Offsets.Next committed() {
    return new Offsets.Next(topicId, end + 1).after(elections);
  }

  /** These and the next. If the partition went back between them, the two seem to begin earlier. */
  public Written and(Written later) {
    return new Written(later.topicId, first, later.offset - (end - offset), later.end, elections);
  }
}
