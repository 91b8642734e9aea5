package dev.tidemark.kafka.protocol.read;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.batch.StoredRecords;
import dev.tidemark.merge.delivery.BatchScan;
import dev.tidemark.merge.delivery.CommitScan;
import dev.tidemark.merge.delivery.Manifest;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.internal.RecordBatch;

/** A batch that a {@link TailReader} has met, committed or not. It is no marker. */
public final class StoredBatch {
  /** A record without them is another program's. */
  private static final List<Slice> OWN_HEADERS = List.of(Headers.TABLE, Headers.SEQ, Headers.POS);

  private final RecordBatch batch;

  StoredBatch(RecordBatch batch) {
    this.batch = batch;
  }

  public Manifest.Producer producer() {
    return batch.isTransactional()
        ? new Manifest.Producer(batch.producerId(), batch.producerEpoch())
        : Manifest.Producer.NONE;
  }

  public int firstSequence() {
    return batch.baseSequence();
  }

  /** That of the leader which stored it. */
  public int leaderEpoch() {
    return batch.partitionLeaderEpoch();
  }

  /** When it was stored, by its broker's clock. */
  public long storedMillis() {
    return batch.maxTimestamp();
  }

  public int lastSequence() {
    return batch.lastSequence();
  }

  public void forEach(Consumer<LooseRecord> action) {
    StoredRecords.visit(
        batch,
        record -> {
          action.accept(LooseRecord.of(record));
          return true;
        });
  }

  public void showHeader(BatchScan scan) {
    scan.batch(producer(), batch.countOrNull(), lastSequence());
  }

  public void showOutput(CommitScan scan) {
    show(scan, OWN_HEADERS);
  }

  public void showParked(CommitScan scan) {
    show(scan, List.of(Headers.POS));
  }

  private void show(CommitScan scan, List<Slice> ownHeaders) {
    if (!batch.isTransactional() || scan.isBeforeTheMarker(batch.lastOffset())) {
      scan.skip(batch.lastOffset());
      return;
    }
    StoredRecords.visit(
        batch,
        record -> {
          RecordHeaders headers = new RecordHeaders(record.headers());
          if (record.offset() >= scan.from()
              && ownHeaders.stream().allMatch(name -> headers.lastHeader(name.text()) != null)) {
            scan.record(record.offset(), batch.producerId());
          }
          return true;
        });
  }
}
