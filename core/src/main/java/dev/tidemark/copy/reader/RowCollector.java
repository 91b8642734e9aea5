package dev.tidemark.copy.reader;

import dev.tidemark.bytes.HeapRoom;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.RowSink;
import java.util.function.Consumer;

/**
 * Adds a source's rows to a multiset, while it counts them for the rate cap and watches for
 * cancelling.
 */
final class RowCollector implements RowSink, AutoCloseable {
  private static final int BATCH_BYTES = 64 << 10;

  private final JobContext context;
  private final Consumer<Slice> images;
  private final TableName table;
  private long rows;
  private long bytes;
  private long bytesSinceBeat;
  private long aheadBytes;
  private long accountedBytes;

  RowCollector(JobContext context, RowMultiset multiset) {
    this(context, image -> multiset.add(image, 1));
  }

  /** For rows that go elsewhere. */
  RowCollector(JobContext context, Consumer<Slice> images) {
    this.context = context;
    this.images = images;
    table = context.capture().name();
  }

  @Override
  public void accept(Slice image) {
    HeapRoom.requireForRows(table, image.length());
    images.accept(image);
    rows++;
    long uncounted = Math.max(0, image.length() + 1 - aheadBytes);
    aheadBytes = 0;
    count(uncounted);
  }

  @Override
  public void readAhead(int more) {
    aheadBytes += more;
    count(more);
  }

  @Override
  public void stored(int more) {
    context.localTask().checkCancelled();
    beatIfDue(more);
  }

  @Override
  public void close() {
    account();
  }

  long bytesRead() {
    return accountedBytes + bytes;
  }

  private void count(long more) {
    bytes += more;
    if (bytes >= BATCH_BYTES) {
      LargeRowLock.release();
      context.localTask().checkCancelled();
      account();
    }
  }

  /** One beat for each chunk's worth, so that a reader that only trickles is raced too. */
  private void beatIfDue(long more) {
    bytesSinceBeat += more;
    if (bytesSinceBeat >= context.limits().chunkBytes()) {
      bytesSinceBeat = 0;
      context.localTask().beat();
    }
  }

  private void account() {
    context.localTask().count(rows, bytes);
    context.taskQueue().count(rows, bytes);
    beatIfDue(bytes);
    context.pace().spend(bytes);
    accountedBytes += bytes;
    rows = 0;
    bytes = 0;
  }
}
