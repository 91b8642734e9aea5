package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.Headers;
import java.util.Iterator;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * Finds records that another program wrote. Each of Tidemark's own has a {@code pos} header or is
 * an {@link Envelope}.
 */
public final class ForeignRecords {
  private ForeignRecords() {}

  /**
   * Looks at so many batches from {@code start}. A batch has one writer, so its first record speaks
   * for it.
   */
  public static boolean isIn(
      Fetches fetches, TopicPartition partition, long start, long end, int batches) {
    boolean[] foreign = {false};
    long offset = start;
    for (int seen = 0; seen < batches && offset < end && !foreign[0]; ) {
      RecordBatch batch =
          fetches
              .settled(partition, offset, 1)
              .map(answer -> FetchResponse.recordsOrFail(answer).batchIterator())
              .filter(Iterator::hasNext)
              .map(Iterator::next)
              .orElse(null);
      if (batch == null) {
        // The rest has just been trimmed, or is in an open transaction.
        return false;
      }
      if (!batch.isControlBatch()) {
        seen++;
        StoredRecords.visit(
            batch,
            first -> {
              foreign[0] = !isTidemarks(first);
              return false;
            });
      }
      offset = batch.nextOffset();
    }
    return foreign[0];
  }

  private static boolean isTidemarks(Record record) {
    // A merger writes an empty value to staging to find the true leader, so that is Tidemark's too.
    return Stream.of(record.headers()).anyMatch(header -> header.key().equals(Headers.POS.text()))
        || record.valueSize() == 0
        || (record.hasValue() && Envelope.isIntact(Slice.of(Utils.toArray(record.value()))));
  }
}
