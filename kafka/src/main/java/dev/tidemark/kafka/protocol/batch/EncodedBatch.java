package dev.tidemark.kafka.protocol.batch;

import dev.tidemark.bytes.Slice;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** A record batch whose header is still blank, as its sequence number is not yet known. */
public record EncodedBatch(ByteBuffer bytes, int records, CompressionType compression) {
  /** One uncompressed record with no key. */
  public static EncodedBatch of(Slice value) {
    return of(null, value);
  }

  public static EncodedBatch of(@Nullable Slice key, Slice value) {
    BatchBuilder builder = new BatchBuilder(Compression.NONE, value.length());
    builder.add(key, value);
    return builder.build();
  }

  /** For a write that may be stored twice. */
  public MemoryRecords seal() {
    return seal(RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH, RecordBatch.NO_SEQUENCE);
  }

  public MemoryRecords seal(long producerId, short producerEpoch, int sequence) {
    boolean transactional = producerId != RecordBatch.NO_PRODUCER_ID;
    long nowMillis = System.currentTimeMillis();
    DefaultRecordBatch.writeHeader(
        bytes.duplicate(),
        /* baseOffset= */ 0,
        /* lastOffsetDelta= */ records - 1,
        bytes.remaining(),
        RecordBatch.MAGIC_VALUE_V2,
        compression,
        TimestampType.CREATE_TIME,
        /* baseTimestamp= */ nowMillis,
        /* maxTimestamp= */ nowMillis,
        producerId,
        producerEpoch,
        sequence,
        transactional,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        records);
    return MemoryRecords.readableRecords(bytes.duplicate());
  }
}
