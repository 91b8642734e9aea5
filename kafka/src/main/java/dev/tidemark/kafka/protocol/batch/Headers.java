package dev.tidemark.kafka.protocol.batch;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.Lane;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** The Kafka headers of output records. Numbers are in decimal. */
public final class Headers {
  public static final Slice TABLE = Slice.utf8("table");
  public static final Slice LANE = Slice.utf8("lane");
  public static final Slice PLACEMENT = Slice.utf8("placement");
  public static final Slice FRESH_SEQ = Slice.utf8("fresh_seq");
  private static final Slice EVENTS = Slice.utf8("events");
  public static final Slice EPOCH = Slice.utf8("epoch");
  public static final Slice SEQ = Slice.utf8("seq");
  public static final Slice POS = Slice.utf8("pos");
  public static final Slice NUMBER = Slice.utf8("number");
  static final Fixed NONE = new Fixed(Slice.utf8(""), 0);

  /** Headers that many records share, already laid out. */
  public record Fixed(Slice bytes, int count) {}

  private Headers() {}

  /** For a record of an events topic. */
  public static Fixed ofEvents(Lane lane) {
    Fixed usual = of(lane);
    ByteWriter out = new ByteWriter(usual.bytes().length() + 16);
    out.write(usual.bytes());
    write(out, EVENTS, 1);
    return new Fixed(out.slice(), usual.count() + 1);
  }

  public static Fixed of(Lane lane) {
    ByteWriter out = new ByteWriter(64);
    writeSized(out, TABLE);
    writeSized(out, Slice.utf8(lane.capture().name().toString()));
    int count = 1;
    if (lane.capture().placement().lanes() > 1) {
      write(out, LANE, lane.index());
      count++;
    }
    if (lane.capture().placement().version() > 0) {
      write(out, PLACEMENT, lane.capture().placement().version());
      count++;
    }
    if (lane.freshSeq() > 0) {
      write(out, FRESH_SEQ, lane.freshSeq());
      count++;
    }
    if (lane.epoch() > 0) {
      write(out, EPOCH, lane.epoch());
      count++;
    }
    return new Fixed(out.slice(), count);
  }

  public static @Nullable Slice find(ConsumerRecord<?, ?> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null || header.value() == null ? null : Slice.of(header.value());
  }

  /** Empty if the record has no such header. */
  public static String text(ConsumerRecord<?, ?> record, Slice name) {
    Slice value = find(record, name.text());
    return value == null ? "" : value.text();
  }

  static void write(ByteWriter out, Slice name, long number) {
    writeSized(out, name);
    out.writeSignedVarLong(Decimal.length(number));
    Decimal.write(out, number);
  }

  static void writeSized(ByteWriter out, Slice bytes) {
    out.writeSignedVarLong(bytes.length());
    out.write(bytes);
  }
}
