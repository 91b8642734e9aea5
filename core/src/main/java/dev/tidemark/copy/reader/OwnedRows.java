package dev.tidemark.copy.reader;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Repair;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.debezium.DebeziumCodec;
import dev.tidemark.output.debezium.StoredKey;
import dev.tidemark.output.encoding.FormerShapes;
import dev.tidemark.output.encoding.LatestByKey;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds a lane's rows as a sink that goes by key has them: the latest record of each key stands. In
 * a family's topic that may be a sibling's, and the key is then no longer this table's to delete.
 * In any other, consumers keep the tables apart, as unrelated ones have equal keys.
 */
final class OwnedRows implements AutoCloseable {
  /** Takes the rows. One {@code stays} if its key now holds a sibling's row. */
  interface Sink {
    void accept(Slice image, long count, boolean stays);
  }

  private final Capture capture;
  private final Repair.Records wanted;
  private final Repair.@Nullable Abandoned abandoned;
  private final Sink sink;
  private final Slice table;
  private final UnaryOperator<Slice> keys;
  private final FormerShapes.Decoder decoder;
  private final LatestByKey latest;

  /** The hashes of its keys, which keep most of the siblings' records out of the sort. */
  private final BitSet hashes = new BitSet();

  private final int hashBits;

  private @Nullable OutputRow decoded;
  private long oldestSeq = Long.MAX_VALUE;
  private boolean hasUnknownRows;
  private boolean hasReportedSeq;

  OwnedRows(
      FormerShapes shapes,
      Limits limits,
      Repair.Records wanted,
      Repair.@Nullable Abandoned abandoned,
      Sink sink) {
    this.wanted = wanted;
    this.abandoned = abandoned;
    this.sink = sink;
    capture = shapes.present();
    table = Slice.utf8(capture.name().toString());
    keys = new DebeziumCodec(capture).keys();
    decoder =
        shapes.decoder(
            (written, rows) -> new DebeziumCodec(written).recordDecoder(rows),
            row -> decoded = row);

    latest = new LatestByKey(limits.budgetBytes() / 4, limits.spillDirectory());
    hashBits = Math.clamp(limits.budgetBytes(), 1, 1 << 28);
  }

  /** Takes each record of the lane's partition, in order. */
  void accept(TopicReader.Stored record) {
    if (record.lastSeq() <= 0) {
      return;
    }
    Slice key = record.key();
    Slice value = record.value();
    boolean hasName = table.equals(record.table());
    if (hasName) {
      oldestSeq = Math.min(oldestSeq, record.lastSeq());
      hasReportedSeq |= abandoned != null && record.lastSeq() == abandoned.reportedSeq();
    }
    if (hasName && isWanted(record)) {
      if (key != null) {
        hashes.set(bit(slot(key)));
        latest.put(
            slot(key),
            record.offset(),
            value == null ? null : rowLeft(record.lastSeq(), key, value));
      } else if (value != null && abandoned != null) {
        count(record.lastSeq(), value, abandoned);
      }
    } else if (key != null
        && !hasName
        && capture.placement().family()
        && hashes.get(bit(slot(key)))) {
      latest.putOthers(slot(key), record.offset(), value != null && DebeziumCodec.leavesRow(value));
    }
  }

  /** Hands on the keyed rows. Returns false if consumers may hold others, which cannot be named. */
  boolean finish(BooleanSupplier hasExpired) {
    latest.forEach(key -> {
      if (key.row() != null) {
        sink.accept(key.row(), 1, key.taken());
      }
    });
    if (abandoned == null || hasUnknownRows) {
      return !hasUnknownRows;
    }
    long reportedSeq = abandoned.reportedSeq();
    if (reportedSeq != 0
        && !hasReportedSeq
        && (oldestSeq < reportedSeq || !hasExpired.getAsBoolean())) {
      return false;
    }
    Long neededSeq = abandoned.neededSeq();
    if (neededSeq == null || neededSeq == Repair.Abandoned.UNREPORTED) {
      // No report says whether there are such records, so none may have expired.
      long firstSeq = neededSeq == null ? abandoned.fromSeq() : abandoned.firstUnreportedSeq();
      return oldestSeq <= firstSeq || !hasExpired.getAsBoolean();
    }
    // Compaction keeps a record of each row, and unlike a retention it leaves the start at zero.
    return neededSeq == 0
        || oldestSeq <= neededSeq
        || (capture.isCompacted() && oldestSeq != Long.MAX_VALUE && !hasExpired.getAsBoolean());
  }

  @Override
  public void close() {
    latest.close();
  }

  /** After a lost history, the deletes of a former placement lie above this one's first seqs. */
  private boolean isWanted(TopicReader.Stored record) {
    Placement own = capture.placement();
    return wanted.firstSeq() <= record.lastSeq()
        && record.lastSeq() <= wanted.lastSeq()
        && (record.placement() >= own.version() || wanted.firstSeq() <= own.baseSeq());
  }

  /** A sink does not tell keys apart by their schemas, though compaction does. */
  private Slice slot(Slice key) {
    return abandoned == null && capture.isCompacted() ? key : DebeziumCodec.bareKey(key);
  }

  private int bit(Slice slot) {
    return Math.floorMod(
        Hashing.xxh3_64().hashBytesToLong(slot.array(), slot.offset(), slot.length()), hashBits);
  }

  private @Nullable Slice rowLeft(long seq, Slice key, Slice value) {
    OutputRow row = decode(seq, value);
    Slice image = row == null ? null : row.after();
    if (abandoned == null || (image != null && keys.apply(image).equals(key))) {
      return image;
    }
    return DebeziumCodec.leavesRow(value) ? StoredKey.of(key, value).image(capture.shape()) : null;
  }

  /**
   * Rows with no key can only be added up, and only from a seq at which there were none. A sink
   * that is in doubt gets no deletes, as one for a row that it lacks would leave a negative count.
   */
  private void count(long seq, Slice value, Repair.Abandoned records) {
    Long neededSeq = records.neededSeq();
    if (neededSeq != null && neededSeq == Repair.Abandoned.UNREPORTED) {
      neededSeq = records.firstUnreportedSeq();
    }
    if (neededSeq != null && (neededSeq == 0 || seq < neededSeq)) {
      return;
    }
    OutputRow row = decode(seq, value);
    if (row != null && row.op() == Op.TRUNCATE) {
      hasUnknownRows = neededSeq != null;
    } else if (row == null
        || neededSeq == null
        || records.partial()
        || !capture.shape().key().isEmpty()) {
      hasUnknownRows = true;
    } else {
      Optional.ofNullable(row.before()).ifPresent(image -> sink.accept(image, -1, false));
      Optional.ofNullable(row.after()).ifPresent(image -> sink.accept(image, 1, false));
    }
  }

  /** Null if it has other columns, or another format. */
  private @Nullable OutputRow decode(long seq, Slice value) {
    try {
      decoder.accept(seq, value);
      return decoded;
    } catch (DamagedDataException e) {
      return null;
    }
  }
}
