package dev.tidemark.copy.reader;

import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.table.Capture;
import java.nio.file.Path;

/**
 * The sizes that reading keeps to.
 *
 * @param chunkBytes the size to aim for
 * @param budgetBytes the heap that may hold rows
 */
public record Limits(long chunkBytes, long budgetBytes, Path spillDirectory) {
  /** Below this, the marks around a chunk cost more than its rows. */
  private static final long SMALL_CHUNK_BYTES = 256 << 10;

  /**
   * One reader's share. A chunk is held as a multiset, as segments and as the record that is
   * staged.
   */
  public Limits sharedBy(int readerCount) {
    long share =
        Math.max(
            budgetBytes / Math.max(1, readerCount), 4 * Math.min(chunkBytes, SMALL_CHUNK_BYTES));
    return new Limits(Math.min(chunkBytes, share / 4), share, spillDirectory);
  }

  /** Whether the next read may fill its multiset while these rows are still being staged. */
  boolean hasRoomBeside(RowMultiset multiset) {
    return budgetBytes >= 10 * chunkBytes
        && !multiset.spilled()
        && multiset.memoryBytes() <= 2 * chunkBytes;
  }

  /** It may take all of the budget that the chunk being staged does not need. */
  RowMultiset newTally(Capture capture) {
    long tallyBytes = Math.max(budgetBytes / 2, budgetBytes - 5 * chunkBytes);
    return new RowMultiset(capture.hasher(), tallyBytes, spillDirectory);
  }
}
