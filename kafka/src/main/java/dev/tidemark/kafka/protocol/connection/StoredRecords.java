package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.LargeRowLock;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Opens a fetched batch one record at a time. Repeated text shrinks to a thousandth, so a limit on
 * a fetch says nothing about memory, and only a record's own length does.
 */
public final class StoredRecords {
  private StoredRecords() {}

  /**
   * Returns false as soon as the visitor does.
   *
   * @throws DamagedDataException if the batch fails Kafka's checksum
   */
  public static boolean visit(RecordBatch batch, Predicate<Record> visitor) {
    try {
      batch.ensureValid();
      if (batch.isCompressed() && batch instanceof DefaultRecordBatch packed) {
        return unpack(packed, visitor);
      }
      for (Record record : batch) {
        if (!visitor.test(record)) {
          return false;
        }
      }
      return true;
    } catch (CorruptRecordException | InvalidRecordException | IOException e) {
      throw new DamagedDataException("a batch in Kafka fails its checksum", e);
    }
  }

  /**
   * Kafka's own iterator would allocate a large record without waiting for the {@link
   * LargeRowLock}.
   */
  private static boolean unpack(DefaultRecordBatch batch, Predicate<Record> visitor)
      throws IOException {
    try (InputStream in =
        new BufferedInputStream(batch.recordInputStream(BufferSupplier.NO_CACHING))) {
      for (int left = batch.countOrNull(); left > 0; left--) {
        int length = ByteUtils.readVarint(in);
        int recordBytes = ByteUtils.sizeOfVarint(length) + length;
        LargeRowLock.acquireIfLarge(recordBytes);
        ByteBuffer bytes = ByteBuffer.allocate(recordBytes);
        ByteUtils.writeVarint(length, bytes);
        if (in.readNBytes(bytes.array(), bytes.position(), length) < length) {
          throw new InvalidRecordException("a record is cut short");
        }
        if (!visitor.test(DefaultRecord.readFrom(bytes.clear(), batch.baseOffset(), 0, 0, null))) {
          return false;
        }
      }
      return true;
    }
  }
}
