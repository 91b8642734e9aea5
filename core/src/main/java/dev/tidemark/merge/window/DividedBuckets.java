package dev.tidemark.merge.window;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.row.RowHasher;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads a window for its chunks. The scan of a large table has many chunks in each of a {@link
 * WindowBuffer}'s buckets, and each would read the whole bucket from disk. So the first of them
 * copies the bucket into a buffer of its own, which divides it by the next bits of the hash.
 *
 * <p>The copies are only a cache. With or without them, the halves of one hash are visited in the
 * order of the log.
 */
final class DividedBuckets implements AutoCloseable {
  private static final long BUCKET_HASHES = RowHasher.LIMIT >>> WindowBuffer.BUCKET_BITS;

  /** Copying a bucket pays from about this many chunks in it. */
  private static final int LEAST_CHUNKS = 4;

  /** Its hashes are shifted, so that the bucket's fill the whole axis. */
  private static final class Copy {
    final WindowBuffer halves;
    final long fromPos;

    /** How many of the backlog's runs it has been given. */
    long spills;

    Copy(WindowBuffer halves, long fromPos) {
      this.halves = halves;
      this.fromPos = fromPos;
    }

    void add(long hash, long txid, long count, Slice image) {
      halves.add(fromPos, (hash % BUCKET_HASHES) << WindowBuffer.BUCKET_BITS, txid, count, image);
    }
  }

  private final SpillManager spills;
  private final WindowArchive archive;
  private final WindowBuffer backlog;
  private final Map<Integer, Copy> copies = new HashMap<>();

  DividedBuckets(SpillManager spills, WindowArchive archive, WindowBuffer backlog) {
    this.spills = spills;
    this.archive = archive;
    this.backlog = backlog;
  }

  /** As {@link WindowBuffer#scan}, with the archive's halves first. */
  void scan(long fromPos, Chunk chunk, WindowBuffer.Visitor visitor) {
    if (chunk.toHash() - chunk.fromHash() > BUCKET_HASHES / LEAST_CHUNKS
        || WindowBuffer.firstBucket(chunk) != WindowBuffer.lastBucket(chunk)
        || (backlog.spills() == 0 && !archive.hasParts())) {
      archive.scan(fromPos, chunk, visitor);
      backlog.scan(fromPos, chunk, visitor);
      return;
    }
    int bucket = WindowBuffer.firstBucket(chunk);
    long base = bucket * BUCKET_HASHES;
    Copy copy = copy(bucket, fromPos, chunk);
    copy.halves.scan(
        fromPos,
        new Chunk(
            Range.ALL,
            (chunk.fromHash() - base) << WindowBuffer.BUCKET_BITS,
            (chunk.toHash() - base) << WindowBuffer.BUCKET_BITS),
        (hash, txid, count, image) ->
            visitor.visit(base + (hash >>> WindowBuffer.BUCKET_BITS), txid, count, image));
    backlog.scanHeld(fromPos, visitor);
  }

  /** Brings the copy of the chunk's bucket up to all that is not held in memory. */
  private Copy copy(int bucket, long fromPos, Chunk chunk) {
    Copy copy = copies.get(bucket);
    if (copy == null || copy.fromPos != fromPos) {
      if (copy != null) {
        copy.halves.close();
      }
      copy = new Copy(new WindowBuffer(spills), fromPos);
      copies.put(bucket, copy);
      archive.scan(fromPos, chunk, copy::add);
    }
    // The copy shares the budget, so filling it can make the backlog spill once more.
    while (copy.spills < backlog.spills()) {
      long taken = copy.spills;
      copy.spills = backlog.spills();
      backlog.scanSpilled(taken, fromPos, chunk, copy::add);
    }
    if (copy.halves.heldBytes() > 0) {
      spills.spill(copy.halves);
    }
    return copy;
  }

  /** Gives the disk back. A later scan copies its bucket again. */
  @Override
  public void close() {
    copies.values().forEach(copy -> copy.halves.close());
    copies.clear();
  }
}
