package dev.tidemark.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Take {@code count} copies of {@code before} away, and add {@code count} copies of {@code after}.
 *
 * <p>A row maps column names to a {@link Long}, a {@link Boolean}, or a {@link String} with the
 * source's text. It has no entry for NULL, so equal rows are equal maps, also after a column was
 * added.
 *
 * @param schema the table and its columns, as they were at this change
 * @param lane zero, unless the table has several partitions. Equal rows have the same lane.
 * @param seq the record's id within its lane, or within the lane's early records
 * @param txid with {@code commitMicros}, zero if no source transaction is behind it
 * @param alteration null unless {@code op} is {@link Op#ALTER}
 */
public record Change(
    Schema schema,
    int lane,
    long seq,
    long pos,
    Op op,
    long count,
    @Nullable Map<String, Object> before,
    @Nullable Map<String, Object> after,
    long txid,
    long commitMicros,
    Origin origin,
    @Nullable Alteration alteration) {
  private static final int OVERHEAD_BYTES = 64;

  /** For any but an {@link Op#ALTER}. */
  public Change(
      Schema schema,
      int lane,
      long seq,
      long pos,
      Op op,
      long count,
      @Nullable Map<String, Object> before,
      @Nullable Map<String, Object> after,
      long txid,
      long commitMicros,
      Origin origin) {
    this(schema, lane, seq, pos, op, count, before, after, txid, commitMicros, origin, null);
  }

  /** What happened. */
  public enum Op {
    /** Rows that a copy or a repair found. */
    READ,
    INSERT,
    UPDATE,
    DELETE,
    /** Remove every row that came with this change's table and lane. */
    TRUNCATE,
    /**
     * Apply the change's {@link Alteration} to every row that came with its table and lane. Its
     * schema has the new columns.
     */
    ALTER,
    /**
     * Only in a {@linkplain SubscriptionBuilder#history history}, and with no row. The table with
     * this {@link Schema#identity} has a whole copy, so the rows that were held for it can go.
     */
    LIVE
  }

  /** Why the record exists. */
  public enum Origin {
    /** The source made this change, or held these rows. */
    SOURCE,
    /** The half of a change that lies in the copied part of the table. */
    BOUNDARY,
    /** A correction, or a truncate of a release before 0.8.0 that the source did not make. */
    REPAIR,
    /** A truncate: the table was dropped or detached while live, and these were its rows. */
    DROPPED,
    /** A truncate: the table went while not live, or in a gap. Its rows may be partial or stale. */
    INCOMPLETE,
    /** A truncate: the table is copied again, here or under another name or topic. */
    RECOPY
  }

  /** One that stands in for records which are not delivered. */
  static Change truncate(Schema schema, int lane, long seq, long pos) {
    return truncate(schema, lane, seq, pos, Origin.REPAIR);
  }

  static Change truncate(Schema schema, int lane, long seq, long pos, Origin origin) {
    return new Change(schema, lane, seq, pos, Op.TRUNCATE, 1, null, null, 0, 0, origin);
  }

  static Change live(Schema schema, long pos) {
    return new Change(schema, 0, 0, pos, Op.LIVE, 0, null, null, 0, 0, Origin.RECOPY);
  }

  /** As {@code schema.table}. */
  public String table() {
    return schema.table();
  }

  /** About how much memory it takes. */
  long bytes() {
    return OVERHEAD_BYTES + bytes(before) + bytes(after);
  }

  private static long bytes(@Nullable Map<String, Object> row) {
    long bytes = 0;
    for (Object cell : row == null ? List.of() : row.values()) {
      bytes += OVERHEAD_BYTES + (cell instanceof String text ? text.length() : 0);
    }
    return bytes;
  }

  /** Whether it is a truncate of the pipeline's own, which the source has not made. */
  boolean takesRowsBack() {
    return op == Op.TRUNCATE && origin != Origin.SOURCE;
  }

  boolean isBusinessEvent() {
    return op != Op.READ && op != Op.ALTER && origin == Origin.SOURCE;
  }
}
