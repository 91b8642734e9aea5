package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * How a table hangs in a tree of partitions. While this stays the same so do its bounds, and no
 * other leaf can hold a key that lies within them, unless it is a {@code catchAll}.
 *
 * @param root the relation at the top of the tree; zero for a table that is no partition
 * @param stamp differs after it, or a table above it, has been detached and attached again
 * @param catchAll whether it takes the rows that no other leaf does, and so inherits the keys of a
 *     leaf that goes
 * @param keyed whether the root has a primary key. If not, two leaves may hold the same key.
 * @param parents their names where the log shows this, the nearest first. A rename changes no
 *     bounds, so they do not count when two are compared.
 * @param ancestors for a table that is no partition, the relations that it inherits from, at any
 *     depth. They concern only consumers, and do not count either.
 */
public record Attachment(
    long root,
    String stamp,
    boolean catchAll,
    boolean keyed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<TableName> parents,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> ancestors) {
  public static final Attachment NONE = new Attachment(0, "", false, false);

  public Attachment(long root, String stamp, boolean catchAll, boolean keyed) {
    this(root, stamp, catchAll, keyed, List.of());
  }

  public Attachment(
      long root, String stamp, boolean catchAll, boolean keyed, List<TableName> parents) {
    this(root, stamp, catchAll, keyed, parents, List.of());
  }

  public Attachment under(List<TableName> names) {
    return new Attachment(root, stamp, catchAll, keyed, names, ancestors);
  }

  public Attachment inheriting(List<Long> relations) {
    return new Attachment(root, stamp, catchAll, keyed, parents, relations);
  }

  Attachment withKeyed(boolean isKeyed) {
    return new Attachment(root, stamp, catchAll, isKeyed, parents);
  }

  /** Whether it is as it {@code was}, but for its root having lost the primary key. */
  public boolean lacksOnlyTheKeyOf(Attachment was) {
    return !keyed && was.equals(new Attachment(root, stamp, catchAll, true));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Attachment that
        && root == that.root
        && stamp.equals(that.stamp)
        && catchAll == that.catchAll
        && keyed == that.keyed;
  }

  @Override
  public int hashCode() {
    return stamp.hashCode();
  }
}
