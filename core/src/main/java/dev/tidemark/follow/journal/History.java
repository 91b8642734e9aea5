package dev.tidemark.follow.journal;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;

/**
 * Where a pipeline stands in its epoch.
 *
 * @param seqBase above every seq from before the latest loss; zero if there has been none
 * @param isNew whether no entry has been journaled in this epoch, so that none can have been lost
 * @param shards null while they are as many as the topics were made for
 * @param sized whether tables get partitions by their size. The consumers of a pipeline that began
 *     before 0.6.0 may count on one.
 * @param askedPos where the gap ends that an operator was last asked to accept; zero if none was.
 *     Once there is no halt, it has been accepted.
 * @param evolves whether its tables follow migrations unless the config says otherwise. The
 *     consumers of a pipeline that began before 0.8.0 may know no alter record.
 */
public record History(
    long seqBase,
    boolean isNew,
    @Nullable Halt halt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Shards shards,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) boolean sized,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) long askedPos,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean evolves) {
  public static final History UNBROKEN = new History(0, false, null, null);

  /** Of a pipeline that begins now. */
  public static final History FIRST = new History(0, true, null, null, true, 0, true);

  public History(long seqBase, boolean isNew, @Nullable Halt halt, @Nullable Shards shards) {
    this(seqBase, isNew, halt, shards, false, 0, false);
  }

  public History askingAbout(long pos) {
    return new History(seqBase, isNew, halt, shards, sized, pos, evolves);
  }

  public History with(@Nullable Halt other) {
    return new History(seqBase, isNew, other, shards, sized, askedPos, evolves);
  }

  public History with(long base, boolean isNewNow) {
    return new History(base, isNewNow, halt, shards, sized, askedPos, evolves);
  }

  public History withShards(Shards others) {
    return new History(seqBase, isNew, halt, others, sized, askedPos, evolves);
  }
}
