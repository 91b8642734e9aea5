package dev.tidemark.copy.reader;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.RowMultiset;
import java.util.function.Consumer;

/**
 * Adds a source's rows to a multiset, while it keeps to the rate cap and watches for cancelling.
 */
final class RowCollector implements Consumer<Slice>, AutoCloseable {
  private static final int BATCH_BYTES = 64 << 10;

  private final JobContext context;
  private final RowMultiset multiset;
  private long rows;
  private long bytes;
  private long bytesSinceBeat;

  RowCollector(JobContext context, RowMultiset multiset) {
    this.context = context;
    this.multiset = multiset;
  }

  @Override
  public void accept(Slice image) {
    multiset.add(image, 1);
    rows++;
    bytes += image.length() + 1;
    if (bytes >= BATCH_BYTES) {
      LargeRowLock.release();
      context.localTask().checkCancelled();
      account();
    }
  }

  @Override
  public void close() {
    account();
  }

  private void account() {
    LocalTask localTask = context.localTask();
    localTask.count(rows, bytes);
    context.taskQueue().count(rows, bytes);
    // One beat for each chunk's worth, so that a reader that only trickles is raced too.
    bytesSinceBeat += bytes;
    if (bytesSinceBeat >= context.limits().chunkBytes()) {
      bytesSinceBeat = 0;
      localTask.beat();
    }
    context.pace().accept(bytes);
    rows = 0;
    bytes = 0;
  }
}
