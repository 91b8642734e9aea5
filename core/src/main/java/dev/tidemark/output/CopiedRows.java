package dev.tidemark.output;

import dev.tidemark.model.row.Segment;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a chunk: reads for positive counts and, in a repair, deletes for negative ones. They take
 * one seq per entry, or per copy in a format without counts.
 *
 * @param origin null in a first copy
 * @param number as in {@link Change}, and the same for all rows
 */
public record CopiedRows(
    long firstSeq,
    long pos,
    long commitMicros,
    Segment rows,
    Change.@Nullable Origin origin,
    long number) {
  public CopiedRows(long firstSeq, long pos, long commitMicros, Segment rows, boolean repair) {
    this(firstSeq, pos, commitMicros, rows, repair ? Change.Origin.REPAIR : null, 0);
  }

  /** Numbers the entries one by one. {@code ending} is the last one's. */
  public void forEach(RecordFlags ending, BiConsumer<OutputRow, RecordFlags> sink) {
    long lastSeq = firstSeq + rows.entries() - 1;
    long[] nextSeq = {firstSeq};
    rows.forEach((image, count) -> {
      long seq = nextSeq[0]++;
      sink.accept(
          count > 0
              ? new OutputRow(seq, pos, Op.READ, count, null, image, 0, commitMicros, origin)
              : new OutputRow(seq, pos, Op.DELETE, -count, image, null, 0, commitMicros, origin),
          seq == lastSeq ? ending : RecordFlags.MORE);
    });
  }
}
