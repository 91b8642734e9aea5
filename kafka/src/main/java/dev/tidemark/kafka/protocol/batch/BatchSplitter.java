package dev.tidemark.kafka.protocol.batch;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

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
    List<LooseRecord> held = new ArrayList<>();
    StoredRecords.visit(
        batch,
        record -> {
          held.add(LooseRecord.of(record));
          int before = cut.size() * each;
          if (held.size() == each || before + held.size() == records(sealed)) {
            cut.add(part(batch, before, held));
            held.clear();
          }
          return true;
        });
    return cut;
  }

  /** These records follow so many others in the batch. */
  private static MemoryRecords part(RecordBatch batch, int before, List<LooseRecord> records) {
    long bytes = records.stream().mapToLong(LooseRecord::heldBytes).sum();
    BatchBuilder part =
        new BatchBuilder(
            Compression.of(batch.compressionType()).build(),
            (int) Math.min(bytes, batch.sizeInBytes()));
    records.forEach(record -> record.addTo(part));
    int sequence =
        batch.baseSequence() == RecordBatch.NO_SEQUENCE
            ? RecordBatch.NO_SEQUENCE
            : DefaultRecordBatch.incrementSequence(batch.baseSequence(), before);
    return part.build().seal(batch.producerId(), batch.producerEpoch(), sequence);
  }
}
