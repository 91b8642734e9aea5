package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.read.StoredBatch;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Scan;
import dev.tidemark.merge.delivery.Written;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stores a transaction's aborted records again as it reads them, a portion at a time. */
final class PartCopy implements Scan {

  private final Manifest.Producer producer;
  private final Manifest.Part part;
  private final long end;
  private final long portionBytes;
  private final Function<List<LooseRecord>, Written> store;
  private final List<LooseRecord> held = new ArrayList<>();
  private long heldBytes;
  private long records;
  private boolean hasLast;
  private boolean isDone;
  private @Nullable Written written;

  PartCopy(
      Manifest.Producer producer,
      Manifest.Part part,
      long end,
      long portionBytes,
      Function<List<LooseRecord>, Written> store) {
    this.producer = producer;
    this.part = part;
    this.end = end;
    this.portionBytes = portionBytes;
    this.store = store;
  }

  /** Empty if any record was not there. */
  Optional<Written> written() {
    return Optional.ofNullable(written).filter(_ -> isDone && hasLast && records == part.records());
  }

  void take(StoredBatch batch) {
    if (isDone || !batch.producer().equals(producer)) {
      return;
    }
    hasLast = batch.lastSequence() == part.lastSequence();
    batch.forEach(record -> {
      held.add(record);
      heldBytes += record.bytes();
      if (++records == part.records() || heldBytes >= portionBytes) {
        flush();
      }
    });
  }

  private void flush() {
    Written more = store.apply(held);
    written = written == null ? more : written.and(more);
    held.clear();
    heldBytes = 0;
    LargeRowLock.release();
  }

  @Override
  public long from() {
    return part.from();
  }

  @Override
  public void marker(long offset, long producerId, boolean commits) {
    isDone |= records > 0 && producerId == producer.id();
  }

  @Override
  public boolean isDone(long offset) {
    return isDone || offset >= end;
  }
}
