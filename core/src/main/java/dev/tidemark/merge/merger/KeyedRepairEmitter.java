package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.output.Change;
import org.jspecify.annotations.Nullable;

/**
 * Emits a repair's chunk for consumers that go by key: where it replaces a key's row, that is one
 * update. A delete and a read would make a sink drop the row, and all that cascades from it.
 *
 * <p>Rows come in the order of their keys' hashes, and a key's delete comes before its read. If two
 * keys share a hash, the update is a change of key, which adds up the same.
 */
final class KeyedRepairEmitter {
  private final LaneOutput output;
  private final RowHasher hasher;
  private final Segment.Builder unpaired;
  private @Nullable Slice deleted;
  private long deletedHash;

  KeyedRepairEmitter(LaneOutput output, RowHasher hasher, Change.Origin origin) {
    this.output = output;
    this.hasher = hasher;
    unpaired = new Segment.Builder(rows -> output.emitter.rows(output.lane(), rows, origin));
  }

  /** Formats with counts keep to reads and deletes, which their consumers add up. */
  static boolean appliesTo(Capture capture) {
    return !capture.settings().format().hasCounts() && !capture.shape().key().isEmpty();
  }

  void add(Segment rows) {
    rows.forEach(this::add);
  }

  void finish() {
    releaseDeleted();
    unpaired.flush();
  }

  private void add(Slice image, long count) {
    long hash = hasher.hash(image);
    if (deleted != null && count == 1 && hash == deletedHash) {
      unpaired.flush();
      output.emitter.correct(output.lane(), deleted, image);
      deleted = null;
      return;
    }
    releaseDeleted();
    if (count == -1) {
      deleted = image;
      deletedHash = hash;
    } else {
      unpaired.add(hash, image, count);
    }
  }

  private void releaseDeleted() {
    if (deleted != null) {
      unpaired.add(deletedHash, deleted, -1);
      deleted = null;
    }
  }
}
