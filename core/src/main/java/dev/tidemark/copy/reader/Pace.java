package dev.tidemark.copy.reader;

/**
 * One reader's account with the caps on reading. It never blocks: a reader runs into debt while it
 * holds a snapshot, and waits once it has closed that. For one thread.
 */
public interface Pace {
  /** Takes the bytes that have just been read. */
  void spend(long bytes);

  /** Whether all that was read has been paid for, and this much more. Ask again until it is. */
  boolean affords(long bytes);

  default boolean isPaid() {
    return affords(0);
  }
}
