package dev.tidemark.follow.journal;

import org.jspecify.annotations.Nullable;

/**
 * Where a pipeline stands in its epoch.
 *
 * @param seqBase above every seq from before the latest loss; zero if there has been none
 * @param isNew whether no entry has been journaled in this epoch, so that none can have been lost
 */
public record History(long seqBase, boolean isNew, @Nullable Halt halt) {
  public static final History UNBROKEN = new History(0, false, null);

  public History with(@Nullable Halt other) {
    return new History(seqBase, isNew, other);
  }
}
