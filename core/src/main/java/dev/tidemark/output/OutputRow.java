package dev.tidemark.output;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Alteration;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A row of output, read back: {@code count} copies of {@code before} go and as many of {@code
 * after} come. A truncate or an alter has neither. The images' bytes never change.
 *
 * @param txid zero if no source transaction is behind the record. Only the debezium format then
 *     writes {@code commitMicros}, which is that of a mark.
 * @param origin null for a business event
 */
public record OutputRow(
    long seq,
    long pos,
    Op op,
    long count,
    @Nullable Slice before,
    @Nullable Slice after,
    long txid,
    long commitMicros,
    Change.@Nullable Origin origin,
    @Nullable Alteration alteration) {

  /** For any record but an alter. */
  public OutputRow(
      long seq,
      long pos,
      Op op,
      long count,
      @Nullable Slice before,
      @Nullable Slice after,
      long txid,
      long commitMicros,
      Change.@Nullable Origin origin) {
    this(seq, pos, op, count, before, after, txid, commitMicros, origin, null);
  }

  /** With both images converted. */
  public OutputRow map(UnaryOperator<Slice> conversion) {
    return new OutputRow(
        seq,
        pos,
        op,
        count,
        before == null ? null : conversion.apply(before),
        after == null ? null : conversion.apply(after),
        txid,
        commitMicros,
        origin,
        alteration);
  }
}
