package dev.tidemark.client;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * One Kafka record of a lane. Its headers place it, so its value is decoded only on delivery.
 *
 * @param afterSeq for an early record, the lane's last record in its own topic before this one
 * @param numbers each row's place among its table's records at this position; one if all have the
 *     same, and none if the record does not say
 */
@SuppressWarnings("ArrayRecordComponent")
record LaneRecord(
    LaneId lane,
    long offset,
    long seq,
    long lastSeq,
    SourcePosition place,
    long afterSeq,
    long[] numbers,
    byte[] value) {
  /** As {@code afterSeq}, for a record that does not say. */
  static final long UNORDERED = Long.MAX_VALUE;

  static final long[] UNNUMBERED = {};

  private static final int OVERHEAD_BYTES = 128;

  /** {@code exact} says that the lane equals the source after this change. */
  record Row(Change change, boolean exact) {}

  long pos() {
    return place.pos();
  }

  long bytes() {
    return OVERHEAD_BYTES + (long) Long.BYTES * numbers.length + value.length;
  }

  boolean isJson() {
    return value.length > 0 && value[0] == '{';
  }

  boolean isNumbered() {
    return numbers.length > 0;
  }

  /** The number of its first row above this seq. */
  long numberAfter(long deliveredSeq) {
    return numbers.length == 0 ? 0 : numbers[rowAfter(deliveredSeq)];
  }

  /**
   * The seq of its last row with at most this number, or else of the first above {@code
   * deliveredSeq}.
   */
  long seqThrough(long number, long deliveredSeq) {
    int end = rowAfter(deliveredSeq) + 1;
    while (end < numbers.length && numbers[end] <= number) {
      end++;
    }
    return end >= numbers.length ? lastSeq : seq + end - 1;
  }

  private int rowAfter(long deliveredSeq) {
    return (int) Math.max(0, Math.min(deliveredSeq + 1 - seq, numbers.length - 1));
  }

  List<Row> open(Schema schema) {
    List<Row> rows = new ArrayList<>();
    rows(schema).forEachRemaining(rows::add);
    return rows;
  }

  /** Decodes each row only when it is asked for. As changes, they take many times the memory. */
  Iterator<Row> rows(Schema schema) {
    String what = "record " + seq + " of " + lane.table();
    Iterator<Json> rows =
        isJson() ? List.of(Json.parse(value, what)).iterator() : ArrowRecord.read(value, what);
    if (!rows.hasNext()) {
      throw Json.damaged(what);
    }

    return new Iterator<>() {
      private long next = seq;

      @Override
      public boolean hasNext() {
        return rows.hasNext();
      }

      @Override
      public Row next() {
        Json row = rows.next();
        Change change = change(schema, row);
        boolean jumps = next > seq && change.op() == Change.Op.TRUNCATE && change.seq() > next;
        row.require((change.seq() == next || jumps) && row.number("pos") == pos());
        row.require(rows.hasNext() ? change.seq() < lastSeq : change.seq() == lastSeq);
        next = change.seq() + 1;
        return new Row(change, row.flag("exact"));
      }
    };
  }

  private Change change(Schema schema, Json row) {
    Change.Op op = row.label("op", Change.Op.class);
    return new Change(
        schema,
        lane.lane(),
        row.number("seq"),
        pos(),
        op,
        row.number("count"),
        row.has("before") ? row.object("before").members() : null,
        row.has("after") ? row.object("after").members() : null,
        row.has("txid") ? row.number("txid") : 0,
        row.has("ts") ? row.number("ts") : 0,
        row.has("origin") ? row.label("origin", Change.Origin.class) : Change.Origin.SOURCE,
        op == Change.Op.ALTER ? Alteration.of(row) : null);
  }
}
