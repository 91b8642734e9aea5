package dev.tidemark.merge.delivery;

/** Is told what a partition holds, in order, whether that was committed or not. */
public interface Scan {
  /** The offset to read from. */
  long from();

  /** Reading begins here: at {@link #from}, or at the nearest offset that the partition has. */
  default void begin(long offset) {}

  void marker(long offset, long producerId, boolean commits);

  /** Whether to stop before this offset. */
  boolean isDone(long offset);
}
