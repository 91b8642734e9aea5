package dev.tidemark.output;

import dev.tidemark.bytes.Slice;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a row changed, or the table was emptied, which has neither image. The images' bytes
 * never change, so any thread may hold them.
 *
 * @param txid zero if no source transaction is behind the record. Only the debezium format then
 *     writes {@code commitMicros}, which is that of a mark.
 * @param origin null for a business event
 * @param afterSeq only for an early change: the last record of the lane's own topic before it
 * @param otherHalf only for half of a debezium table's update: the image that is in another lane
 */
public record Change(
    long seq,
    long pos,
    @Nullable Slice before,
    @Nullable Slice after,
    long txid,
    long commitMicros,
    @Nullable Origin origin,
    @Nullable Long afterSeq,
    @Nullable Slice otherHalf) {

  public Change(
      long seq,
      long pos,
      @Nullable Slice before,
      @Nullable Slice after,
      long txid,
      long commitMicros,
      @Nullable Origin origin) {
    this(seq, pos, before, after, txid, commitMicros, origin, null, null);
  }

  /** Why a record that is no business event exists. */
  public enum Origin {
    BOUNDARY,
    REPAIR
  }

  public Change withImages(@Nullable Slice newBefore, @Nullable Slice newAfter) {
    return new Change(
        seq, pos, newBefore, newAfter, txid, commitMicros, origin, afterSeq, otherHalf);
  }

  public Change following(long tableSeq) {
    return new Change(seq, pos, before, after, txid, commitMicros, origin, tableSeq, otherHalf);
  }

  public Change withOtherHalf(@Nullable Slice image) {
    return new Change(seq, pos, before, after, txid, commitMicros, origin, afterSeq, image);
  }
}
