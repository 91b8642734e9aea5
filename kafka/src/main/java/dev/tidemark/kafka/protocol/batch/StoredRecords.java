package dev.tidemark.kafka.protocol.batch;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.PackedBytes;
import dev.tidemark.bytes.Slice;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Opens a batch one record at a time. Repeated text shrinks to a thousandth, so a limit on a fetch
 * says nothing about memory, and only a record's own length does.
 */
public final class StoredRecords {
  private static final int PIECE_BYTES = 1 << 20;

  /** One record. A large value is still packed. */
  public static final class Stored {
    private final Record record;
    private final @Nullable PackedBytes value;

    private Stored(Record record, @Nullable PackedBytes value) {
      this.record = record;
      this.value = value;
    }

    private static Stored of(Record record) {
      return new Stored(record, record.hasValue() ? PackedBytes.of(slice(record.value())) : null);
    }

    public long offset() {
      return record.offset();
    }

    public @Nullable Slice key() {
      return record.hasKey() ? slice(record.key()) : null;
    }

    public @Nullable PackedBytes value() {
      return value;
    }

    public Header[] headers() {
      return record.headers();
    }
  }

  private StoredRecords() {}

  /**
   * Returns false as soon as the visitor does.
   *
   * @throws DamagedDataException if the batch fails Kafka's checksum
   */
  public static boolean visit(RecordBatch batch, Predicate<Stored> visitor) {
    try {
      batch.ensureValid();
      if (batch.isCompressed() && batch instanceof DefaultRecordBatch packed) {
        return unpack(packed, visitor);
      }
      for (Record record : batch) {
        if (!visitor.test(Stored.of(record))) {
          return false;
        }
      }
      return true;
    } catch (CorruptRecordException | InvalidRecordException | IOException e) {
      throw new DamagedDataException("a batch in Kafka fails its checksum", e);
    }
  }

  /**
   * Kafka's own iterator would allocate a large record whole, and without waiting for the {@link
   * LargeRowLock}.
   */
  private static boolean unpack(DefaultRecordBatch batch, Predicate<Stored> visitor)
      throws IOException {
    try (InputStream in =
        new BufferedInputStream(batch.recordInputStream(BufferSupplier.NO_CACHING))) {
      for (int left = batch.countOrNull(); left > 0; left--) {
        int length = ByteUtils.readVarint(in);
        Stored record =
            LargeRowLock.isLarge(length)
                ? readLarge(batch, in)
                : Stored.of(parse(batch, read(in, length)));
        if (!visitor.test(record)) {
          return false;
        }
      }
      return true;
    }
  }

  /**
   * Packs the value, and has Kafka parse the record without it. {@link BatchBuilder} has the
   * layout.
   */
  private static Stored readLarge(RecordBatch batch, InputStream in) throws IOException {
    LargeRowLock.acquire();
    ByteWriter rest = new ByteWriter(256);
    rest.write(read(in, 1));
    rest.writeSignedVarLong(ByteUtils.readVarlong(in));
    copyVarint(in, rest);
    copySized(in, rest);
    int valueBytes = ByteUtils.readVarint(in);
    PackedBytes value = new PackedBytes();
    while (value.length() < valueBytes) {
      value.pack(read(in, Math.min(PIECE_BYTES, valueBytes - value.length())));
    }
    rest.writeSignedVarLong(-1);
    for (long fields = 2L * copyVarint(in, rest); fields > 0; fields--) {
      copySized(in, rest);
    }
    return new Stored(parse(batch, rest.slice()), valueBytes < 0 ? null : value);
  }

  private static Record parse(RecordBatch batch, Slice body) {
    ByteWriter record = new ByteWriter(body.length() + 10);
    record.writeSignedVarLong(body.length());
    record.write(body);
    return DefaultRecord.readFrom(
        ByteBuffer.wrap(record.array(), 0, record.length()), batch.baseOffset(), 0, 0, null);
  }

  private static int copyVarint(InputStream in, ByteWriter out) throws IOException {
    int number = ByteUtils.readVarint(in);
    out.writeSignedVarLong(number);
    return number;
  }

  private static void copySized(InputStream in, ByteWriter out) throws IOException {
    out.write(read(in, Math.max(0, copyVarint(in, out))));
  }

  private static Slice read(InputStream in, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (in.readNBytes(bytes, 0, length) < length) {
      throw new InvalidRecordException("a record is cut short");
    }
    return Slice.of(bytes);
  }

  private static Slice slice(ByteBuffer bytes) {
    return new Slice(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
  }
}
