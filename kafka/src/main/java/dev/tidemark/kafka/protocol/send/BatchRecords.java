package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.protocol.connection.StoredRecords;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Opens a pending batch, for a writer that must choose among its records. */
public final class BatchRecords {
  private BatchRecords() {}

  public static void forEach(PendingBatch pending, Consumer<ProducerRecord<byte[], byte[]>> sink) {
    for (RecordBatch batch : pending.batch().seal().batches()) {
      StoredRecords.visit(
          batch,
          record -> {
            sink.accept(
                new ProducerRecord<>(
                    pending.partition().topic(),
                    pending.partition().partition(),
                    Utils.toNullableArray(record.key()),
                    Utils.toNullableArray(record.value()),
                    List.of(record.headers())));
            return true;
          });
    }
  }
}
