package dev.tidemark.verify;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.debezium.DebeziumCodec;
import dev.tidemark.output.encoding.FormerShapes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Checks the records that a lane still has, when its oldest have expired.
 *
 * <p>Kafka deletes only from the start of a partition, but may do so ahead of the reading. So a
 * hole is a flaw only if the record before it is still there afterwards.
 */
final class RemainingRecords {
  private static final int MAX_FLAWS = 5;

  /** It stands for as long as the record at {@code offset} does. */
  private record Flaw(long offset, String text) {}

  private final FormerShapes shapes;
  private final Slice table;
  private final long firstSeq;
  private final FormerShapes.Decoder decoder;

  /** The last few, as those are the last to expire. */
  private final Deque<Flaw> flaws = new ArrayDeque<>();

  private long offset;

  /** Of the lane's last record with a value before the present one. */
  private long previousOffset = -1;

  private long skippedSeq;
  private long seq;

  RemainingRecords(FormerShapes shapes, long firstSeq) {
    this.shapes = shapes;
    this.firstSeq = firstSeq;
    table = Slice.utf8(shapes.present().name().toString());
    decoder = shapes.decoder(this::count);
    seq = firstSeq - 1;
  }

  void accept(TopicReader.Stored record) {
    offset = record.offset();
    if (record.lastSeq() < 0 || !table.equals(record.table())) {
      flaw(offset, "the record at offset " + offset + " lacks this table's headers");
    } else if (record.value() != null) {
      if (record.lastSeq() > seq) {
        decode(record.value(), record.lastSeq());
      } else if (seq >= firstSeq || record.lastSeq() < skippedSeq) {
        repeated(record.lastSeq());
      } else if (record.lastSeq() > skippedSeq) {
        // The table was emptied after this record, so what lies before it is of no concern.
        skippedSeq = record.lastSeq();
        flaws.clear();
      }
      previousOffset = offset;
    }
  }

  /**
   * Returns the flaws. {@code lastSeq} was committed before the last reading began, and {@code
   * oldestOffset} finds the first record that the partition has now.
   */
  List<String> finish(long lastSeq, LongSupplier oldestOffset) {
    expect(lastSeq);
    flaws.removeIf(flaw -> flaw.offset() < 0);
    long oldest = flaws.isEmpty() ? 0 : oldestOffset.getAsLong();
    return flaws.stream().filter(flaw -> flaw.offset() >= oldest).map(Flaw::text).toList();
  }

  private void decode(Slice value, long lastSeq) {
    try {
      decoder.accept(lastSeq, value);
      // The first half of a change of key gives no row.
      expect(lastSeq - 1);
    } catch (DamagedDataException e) {
      // The first half of a change of key may have expired.
      Capture capture = shapes.at(lastSeq).capture();
      boolean half =
          capture.settings().format() == Format.DEBEZIUM
              && new DebeziumCodec(capture).isEnvelope(value);
      flaw(
          half ? previousOffset : offset,
          "the record at offset " + offset + " cannot be decoded: " + e.getMessage());
      seq = Math.max(seq, lastSeq);
    }
  }

  private void count(OutputRow row) {
    // A record of many rows may begin before the table was emptied.
    if (row.seq() < firstSeq && seq < firstSeq) {
      return;
    }
    if (row.seq() <= seq) {
      repeated(row.seq());
    } else if (row.op() == Op.TRUNCATE) {
      flaw(offset, "seq " + row.seq() + " is a truncate that progress does not know of");
    } else {
      expect(row.seq() - 1);
    }
    seq = Math.max(seq, row.seq());
  }

  private void expect(long lastSeq) {
    if (seq < lastSeq) {
      String rest = lastSeq > seq + 1 ? " to " + lastSeq + " are" : " is";
      flaw(previousOffset, "seq " + (seq + 1) + rest + " missing");
      seq = lastSeq;
    }
  }

  private void repeated(long again) {
    flaw(offset, "seq " + again + " comes again at offset " + offset);
  }

  private void flaw(long at, String text) {
    if (flaws.size() == MAX_FLAWS) {
      flaws.removeFirst();
    }
    flaws.addLast(new Flaw(at, text));
  }
}
