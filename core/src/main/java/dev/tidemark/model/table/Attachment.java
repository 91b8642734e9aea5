package dev.tidemark.model.table;

/**
 * How a table hangs in a tree of partitions. While this stays the same so do its bounds, and no
 * other leaf can hold a key that lies within them, unless it is a {@code catchAll}.
 *
 * @param root the relation at the top of the tree; zero for a table that is no partition
 * @param stamp differs after it, or a table above it, has been detached and attached again
 * @param catchAll whether it takes the rows that no other leaf does, and so inherits the keys of a
 *     leaf that goes
 * @param keyed whether the root has a primary key. If not, two leaves may hold the same key.
 */
public record Attachment(long root, String stamp, boolean catchAll, boolean keyed) {
  public static final Attachment NONE = new Attachment(0, "", false, false);
}
