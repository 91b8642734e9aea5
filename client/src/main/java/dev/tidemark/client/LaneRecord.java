package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/**
 * One Kafka record of a lane. Its headers place it, so its value is decoded only on delivery.
 *
 * @param afterSeq for an early record, the lane's last record in its own topic before this one
 */
@SuppressWarnings("ArrayRecordComponent")
record LaneRecord(
    LaneId lane,
    long offset,
    long seq,
    long lastSeq,
    SourcePosition place,
    long afterSeq,
    byte[] value) {
  /** As {@code afterSeq}, for a record that does not say. */
  static final long UNORDERED = Long.MAX_VALUE;

  private static final int OVERHEAD_BYTES = 128;

  /**
   * Empty for another program's record. It is no lane's, and hides no loss, as that shows in the
   * seqs. A record that names no epoch counts as one of {@code unnamedEpoch}.
   */
  static Optional<LaneRecord> of(ConsumerRecord<byte[], byte[]> record, int unnamedEpoch) {
    String table = header(record, "table");
    String lane = header(record, "lane");
    String placement = header(record, "placement");
    String seq = header(record, "seq");
    String lastSeq = header(record, "last_seq");
    String epoch = header(record, "epoch");
    String afterSeq = header(record, "after_seq");
    try {
      return Optional.of(
          new LaneRecord(
              new LaneId(
                  table,
                  placement.isEmpty() ? 0 : Integer.parseInt(placement),
                  lane.isEmpty() ? 0 : Integer.parseInt(lane)),
              record.offset(),
              Long.parseLong(seq),
              Long.parseLong(lastSeq.isEmpty() ? seq : lastSeq),
              new SourcePosition(
                  epoch.isEmpty() ? unnamedEpoch : Integer.parseInt(epoch),
                  Long.parseLong(header(record, "pos"))),
              afterSeq.isEmpty() ? UNORDERED : Long.parseLong(afterSeq),
              Objects.requireNonNullElse(record.value(), new byte[0])));
    } catch (NumberFormatException e) {
      return Optional.empty();
    }
  }

  long pos() {
    return place.pos();
  }

  long bytes() {
    return (long) OVERHEAD_BYTES + value.length;
  }

  List<Change> open(Schema schema) {
    String what = "record " + seq + " of " + lane.table();
    List<Json> rows =
        value.length > 0 && value[0] == '{'
            ? List.of(Json.parse(value, what))
            : ArrowRecord.read(value, what);
    List<Change> changes = new ArrayList<>(rows.size());
    long next = seq;
    for (Json row : rows) {
      Change change = change(schema, row);
      boolean jumps =
          !changes.isEmpty() && change.op() == Change.Op.TRUNCATE && change.seq() > next;
      row.require((change.seq() == next || jumps) && row.number("pos") == pos());
      changes.add(change);
      next = change.seq() + 1;
    }
    if (next != lastSeq + 1) {
      throw Json.damaged(what);
    }
    return changes;
  }

  private Change change(Schema schema, Json row) {
    return new Change(
        schema,
        lane.lane(),
        row.number("seq"),
        pos(),
        row.label("op", Change.Op.class),
        row.number("count"),
        row.has("before") ? row.object("before").members() : null,
        row.has("after") ? row.object("after").members() : null,
        row.has("txid") ? row.number("txid") : 0,
        row.has("ts") ? row.number("ts") : 0,
        row.has("origin") ? row.label("origin", Change.Origin.class) : Change.Origin.SOURCE);
  }

  private static String header(ConsumerRecord<byte[], byte[]> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null || header.value() == null ? "" : new String(header.value(), UTF_8);
  }
}
