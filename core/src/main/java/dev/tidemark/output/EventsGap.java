package dev.tidemark.output;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Format;

/**
 * The record of an events topic which says that commits above {@code from} and up to {@code to} may
 * lack their events.
 *
 * @param truncate whether it stands for the truncate of one partition in its root's topic
 */
public record EventsGap(long seq, long pos, long from, long to, boolean truncate) {
  private static final Slice TRUNCATE = Slice.utf8("truncate");
  private static final Slice FROM = Slice.utf8("gap_from");
  private static final Slice TO = Slice.utf8("gap_to");

  public EventsGap(long seq, long pos, long from, long to) {
    this(seq, pos, from, to, false);
  }

  /** The headers by which a sink's filter passes over a record. */
  public static void writeHeaders(long from, long to, RecordSink sink) {
    sink.header(FROM, from);
    sink.header(TO, to);
  }

  /** In debezium it has no value, as that envelope has no op for it that consumers know. */
  public void write(Format format, RecordFlags ending, RecordSink sink) {
    if (format == Format.JSON) {
      sink.value()
          .write(
              Slice.utf8(
                  ("{\"seq\":%s,\"pos\":%s,\"op\":\"gap\",\"count\":0,\"before\":null,\"after\":null,"
                          + "\"from\":%s,\"to\":%s,\"last\":%s,\"exact\":false}")
                      .formatted(seq, pos, from, to, ending != RecordFlags.MORE)));
    }
    writeHeaders(from, to, sink);
    if (truncate) {
      sink.header(TRUNCATE, 1);
    }
    sink.finish(seq, pos);
  }
}
