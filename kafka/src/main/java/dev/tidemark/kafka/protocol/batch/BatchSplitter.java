package dev.tidemark.kafka.protocol.batch;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Takes apart a sealed batch that Kafka has refused. */
public final class BatchSplitter {
  private BatchSplitter() {}

  public static int records(MemoryRecords sealed) {
    return requireNonNull(sealed.firstBatch().countOrNull());
  }

  /**
   * Cuts it into about this many. Each record keeps its sequence number, so the batches that were
   * numbered after this one stay right.
   */
  public static List<MemoryRecords> cut(MemoryRecords sealed, int parts) {
    RecordBatch batch = sealed.firstBatch();
    int each = Math.ceilDiv(records(sealed), parts);
    List<MemoryRecords> cut = new ArrayList<>();
    try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
      while (records.hasNext()) {
        Record first = records.next();
        try (MemoryRecordsBuilder part =
            MemoryRecords.builder(
                ByteBuffer.allocate(
                    sealed.sizeInBytes() / parts + DefaultRecordBatch.RECORD_BATCH_OVERHEAD),
                RecordBatch.MAGIC_VALUE_V2,
                Compression.of(batch.compressionType()).build(),
                TimestampType.CREATE_TIME,
                /* baseOffset= */ 0,
                RecordBatch.NO_TIMESTAMP,
                batch.producerId(),
                batch.producerEpoch(),
                first.sequence(),
                batch.isTransactional(),
                RecordBatch.NO_PARTITION_LEADER_EPOCH)) {
          append(part, first);
          while (part.numRecords() < each && records.hasNext()) {
            append(part, records.next());
          }
          cut.add(part.build());
        }
      }
    }
    return cut;
  }

  /** The record's own offset is left behind, as each batch counts from zero. */
  private static void append(MemoryRecordsBuilder part, Record record) {
    part.append(record.timestamp(), record.key(), record.value(), record.headers());
  }
}
