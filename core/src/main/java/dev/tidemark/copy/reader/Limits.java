package dev.tidemark.copy.reader;

import dev.tidemark.copy.task.Task;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.table.Capture;
import java.nio.file.Path;

/**
 * The sizes that reading keeps to.
 *
 * @param chunkBytes the size to aim for
 * @param largestChunkBytes the most that Kafka lets a chunk aim for
 * @param budgetBytes the heap that may hold rows
 * @param partBytes a row whose records fill more than this is emitted in parts of that size. P1
 *     promises it, so it does not shrink with the chunks.
 */
public record Limits(
    long chunkBytes,
    long largestChunkBytes,
    long budgetBytes,
    Path spillDirectory,
    long partBytes) {
  private static final int CHUNKS_PER_PART = 8;

  /** Below this, the marks around a chunk cost more than its rows. */
  private static final long SMALL_CHUNK_BYTES = 256 << 10;

  /** Enough for one chunk to be read while another is staged. */
  private static final int ROOMY_CHUNKS = 10;

  public Limits {
    chunkBytes = Math.min(chunkBytes, largestChunkBytes);
  }

  public Limits(long chunkBytes, long largestChunkBytes, long budgetBytes, Path spillDirectory) {
    this(chunkBytes, largestChunkBytes, budgetBytes, spillDirectory, CHUNKS_PER_PART * chunkBytes);
  }

  public Limits(long chunkBytes, long budgetBytes, Path spillDirectory) {
    this(chunkBytes, Long.MAX_VALUE, budgetBytes, spillDirectory);
  }

  /**
   * One reader's share. A chunk is held as a multiset, as segments and as the record that is
   * staged.
   */
  public Limits sharedBy(int readerCount) {
    long share =
        Math.max(
            budgetBytes / Math.max(1, readerCount), 4 * Math.min(chunkBytes, SMALL_CHUNK_BYTES));
    return new Limits(
        Math.min(chunkBytes, share / 4), largestChunkBytes, share, spillDirectory, partBytes);
  }

  /**
   * For a chunk that is divided among this many shards. Each of them pays for its marks and for a
   * staged record, so the chunk grows with their number, as far as memory allows. It keeps that
   * size to the table's end: a planner allows a number of chunks in a round, however small they
   * are.
   */
  Limits dividedAmong(int shards) {
    long most = budgetBytes / ROOMY_CHUNKS;
    long bytes = Math.clamp(most, chunkBytes, chunkBytes * Math.min(shards, Task.MOST_WIDENING));
    return new Limits(bytes, largestChunkBytes, budgetBytes, spillDirectory, partBytes);
  }

  /** Whether the next read may fill its multiset while these rows are still being staged. */
  boolean hasRoomBeside(RowMultiset multiset) {
    return budgetBytes >= ROOMY_CHUNKS * chunkBytes
        && !multiset.spilled()
        && multiset.memoryBytes() <= 2 * chunkBytes;
  }

  /** It may take all of the budget that the chunk being staged does not need. */
  RowMultiset newTally(Capture capture) {
    long tallyBytes = Math.max(budgetBytes / 2, budgetBytes - 5 * chunkBytes);
    return new RowMultiset(capture.hasher(), tallyBytes, spillDirectory);
  }
}
