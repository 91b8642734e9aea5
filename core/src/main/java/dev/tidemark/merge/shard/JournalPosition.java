package dev.tidemark.merge.shard;

import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.LastTransaction;
import dev.tidemark.follow.journal.Sequencer;
import org.jspecify.annotations.Nullable;

/** A place between batches in a shard's journal: the next offset, and the cursor there. */
record JournalPosition(
    long offset, int epoch, long boot, Cursor cursor, @Nullable LastTransaction last) {
  static final JournalPosition START =
      new JournalPosition(-1, 0, Sequencer.UNKNOWN_BOOT, Cursor.after(0));

  JournalPosition(long offset, int epoch, long boot, Cursor cursor) {
    this(offset, epoch, boot, cursor, null);
  }

  /** Leaves {@code last} out, as earlier releases did not save it, and so a replay may lack it. */
  boolean isSameAs(JournalPosition other) {
    return offset == other.offset
        && epoch == other.epoch
        && boot == other.boot
        && cursor.equals(other.cursor);
  }

  Sequencer sequencer() {
    return new Sequencer(epoch, boot, cursor, last);
  }
}
