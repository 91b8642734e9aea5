package dev.tidemark.follow.journal;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Where a pipeline stands in its epoch.
 *
 * @param seqBase above every seq from before the latest loss; zero if there has been none
 * @param isNew whether no entry has been journaled in this epoch, so that none can have been lost
 * @param shards null while they are as many as the topics were made for
 */
public record History(
    long seqBase,
    boolean isNew,
    @Nullable Halt halt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Shards shards) {
  public static final History UNBROKEN = new History(0, false, null, null);

  public History with(@Nullable Halt other) {
    return new History(seqBase, isNew, other, shards);
  }

  public History with(long base, boolean isNewNow) {
    return new History(base, isNewNow, halt, shards);
  }

  public History withShards(Shards others) {
    return new History(seqBase, isNew, halt, others);
  }
}
