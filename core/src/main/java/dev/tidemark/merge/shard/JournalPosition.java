package dev.tidemark.merge.shard;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.LastTransaction;
import dev.tidemark.follow.journal.OtherRuns;
import dev.tidemark.follow.journal.Sequencer;
import org.jspecify.annotations.Nullable;

/** A place in a shard's journal: the first offset that is not wholly merged, and the cursor. */
record JournalPosition(
    long offset,
    int epoch,
    long boot,
    Cursor cursor,
    @Nullable LastTransaction last,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable OtherRuns others) {
  static final JournalPosition START =
      new JournalPosition(-1, 0, Sequencer.UNKNOWN_BOOT, Cursor.after(0));

  JournalPosition {
    others = OtherRuns.NONE.equals(others) ? null : others;
  }

  JournalPosition(long offset, int epoch, long boot, Cursor cursor) {
    this(offset, epoch, boot, cursor, null, null);
  }

  /** Leaves out what a replay can lack, as a batch of an earlier version does not say it. */
  boolean isSameAs(JournalPosition other) {
    return offset == other.offset
        && epoch == other.epoch
        && boot == other.boot
        && cursor.equals(other.cursor);
  }

  Sequencer sequencer() {
    return new Sequencer(epoch, boot, cursor, last, requireNonNullElse(others, OtherRuns.NONE));
  }
}
