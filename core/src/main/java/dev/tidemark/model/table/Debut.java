package dev.tidemark.model.table;

import org.jspecify.annotations.Nullable;

/**
 * Where a lane began to follow a table whose rows outlast a drop. A failover to an earlier position
 * may undo the table itself, which then looks as if it had been dropped.
 */
public record Debut(int epoch, long pos) {
  public boolean isWithin(int ofEpoch, long fromPos, long toPos) {
    return epoch == ofEpoch && fromPos < pos && pos <= toPos;
  }

  Debut orLater(@Nullable Debut other) {
    return other != null && (other.epoch > epoch || other.isWithin(epoch, pos, Long.MAX_VALUE))
        ? other
        : this;
  }
}
