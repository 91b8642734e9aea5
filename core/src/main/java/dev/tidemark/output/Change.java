package dev.tidemark.output;

import dev.tidemark.bytes.Slice;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a row changed, or the table was emptied, which has neither image. The images' bytes
 * never change, so any thread may hold them.
 *
 * @param txid with {@code commitMicros}, zero if no source transaction is behind the record
 * @param origin null for a business event
 */
public record Change(
    long seq,
    long pos,
    @Nullable Slice before,
    @Nullable Slice after,
    long txid,
    long commitMicros,
    @Nullable Origin origin) {

  /** Why a record that is no business event exists. */
  public enum Origin {
    BOUNDARY,
    REPAIR
  }

  public Change withImages(@Nullable Slice newBefore, @Nullable Slice newAfter) {
    return new Change(seq, pos, newBefore, newAfter, txid, commitMicros, origin);
  }
}
