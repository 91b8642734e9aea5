package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.RowHasher;
import org.jspecify.annotations.Nullable;

/** One half of a change. It is checked and hashed once for all of a table's lanes in the shard. */
final class HashedImage {
  final @Nullable Slice image;
  private @Nullable Boolean raw;
  private @Nullable RowHasher hasher;
  private int lanes;
  private long hash;
  private int lane;

  HashedImage(@Nullable Slice image) {
    this.image = image;
  }

  boolean hasRawCharacters() {
    if (raw == null) {
      raw = RawCharacters.occurIn(image);
    }
    return raw;
  }

  /** False if the change has no such half. */
  boolean belongsTo(LaneState owner, RowHasher by) {
    if (image == null) {
      return false;
    }
    if (lanes != owner.placement.lanes() || !by.equals(hasher)) {
      hasher = by;
      lanes = owner.placement.lanes();
      hash = by.hash(image);
      lane = by.lane(image, hash, lanes);
    }
    return lane == owner.index;
  }

  /** By the hasher of the latest {@link #belongsTo}. */
  long hash() {
    return hash;
  }
}
