package dev.tidemark.bytes;

import dev.tidemark.failure.OutgrownException;

/**
 * The limits on what must be in memory whole, under the {@link LargeRowLock}. Each check throws an
 * {@link OutgrownException}, so the work waits for a larger node, and no output depends on a heap.
 */
public final class HeapRoom {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A change is held several times over on its way. */
  private static final long CHANGE_BYTES = HEAP_BYTES / 6;

  /**
   * For the smaller rows beside it, and for a sender whose heap is too like this one to be
   * preferred.
   */
  private static final long SLACK_BYTES = 10 << 20;

  private HeapRoom() {}

  /** For a change or a row as it comes from the source. */
  public static void requireForRows(Object table, long bytes) {
    if (bytes > CHANGE_BYTES) {
      throw tooMuchText("a row or a change of " + table);
    }
  }

  /** For rows that another node may have let in. */
  public static void requireForMerging(long bytes) {
    if (bytes > CHANGE_BYTES + SLACK_BYTES) {
      throw tooMuchText("a row or a change");
    }
  }

  /** For a record that is opened, and then decoded. */
  public static void requireForOpening(long recordBytes) {
    requireForRecord(recordBytes, 4);
  }

  /** For a record that is sent with no compression. */
  public static void requireForSending(long recordBytes) {
    requireForRecord(recordBytes, 2);
  }

  private static void requireForRecord(long bytes, int times) {
    if (times * bytes > HEAP_BYTES) {
      // Java keeps a part of what it is given to itself.
      throw new OutgrownException(
          "a record of %d MiB is too large for a heap of %d MB; it needs a heap of %d MB"
              .formatted(bytes >> 20, HEAP_BYTES >> 20, (times * bytes * 5 / 4 / (1 << 20)) + 1));
    }
  }

  private static OutgrownException tooMuchText(String what) {
    return new OutgrownException(
        "%s has over %d MiB of text, a sixth of this node's heap; start a node with a heap of 512 MB, which takes any change"
            .formatted(what, CHANGE_BYTES >> 20));
  }
}
