package dev.tidemark.merge.window;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * The recent changes to one lane's uncovered part, from which all its windows are read. What is
 * spilled is first sorted into buckets by hash, so a chunk that is a stretch of the hash axis reads
 * only its buckets. {@link DividedBuckets} serves chunks that are far narrower.
 *
 * <pre>
 * half = hash: 8 | varint txid | signed varint count | varint length | image
 * </pre>
 */
final class WindowBuffer implements AutoCloseable {
  private static final int BLOCK_BYTES = 32 << 10;
  static final int BUCKET_BITS = 8;
  static final int BUCKETS = 1 << BUCKET_BITS;

  /** Receives one half of a change. */
  interface Visitor {
    void visit(long hash, long txid, long count, Slice image);
  }

  private static final class Block {
    final ByteWriter halves = new ByteWriter(256);
    long lastPos;
  }

  private final SpillManager spills;
  private final Deque<Block> blocks = new ArrayDeque<>();
  private final SpilledRuns runs = new SpilledRuns();
  private long heldBytes;

  /** How many runs it had written when a {@link WindowArchive} last took them. */
  private long archivedRuns;

  WindowBuffer(SpillManager spills) {
    this.spills = spills;
    spills.opened(this);
  }

  long heldBytes() {
    return heldBytes;
  }

  /** How many runs it has ever written. */
  long spills() {
    return runs.count();
  }

  void add(long pos, long hash, long txid, long count, Slice image) {
    if (blocks.isEmpty() || blocks.getLast().halves.length() >= BLOCK_BYTES) {
      blocks.add(new Block());
    }
    Block block = blocks.getLast();
    int before = block.halves.length();
    write(block.halves, hash, txid, count, image);
    block.lastPos = pos;
    resized(block.halves.length() - before);
  }

  /** Visits at least the halves from this position on that have a hash of the chunk. */
  void scan(long fromPos, Chunk chunk, Visitor visitor) {
    scanSpilled(0, fromPos, chunk, visitor);
    scanHeld(fromPos, visitor);
  }

  /** The first part of {@link #scan}, less the runs of so many earlier {@link #spills}. */
  void scanSpilled(long skipped, long fromPos, Chunk chunk, Visitor visitor) {
    runs.forEach(
        skipped,
        fromPos,
        run -> {
          for (int bucket = firstBucket(chunk); bucket <= lastBucket(chunk); bucket++) {
            run.scan(bucket, visitor);
          }
        });
  }

  /** The second part of {@link #scan}. */
  void scanHeld(long fromPos, Visitor visitor) {
    for (Block block : blocks) {
      if (block.lastPos >= fromPos) {
        read(block.halves.slice(), visitor);
      }
    }
  }

  /** Visits, bucket by bucket, what has come since {@link #markArchived}. False if nothing has. */
  boolean scanUnarchived(Visitor visitor) {
    if (!blocks.isEmpty()) {
      spills.spill(this);
    }
    List<SpilledRuns.Run> fresh = new ArrayList<>();
    runs.forEach(archivedRuns, 0, fresh::add);
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      for (SpilledRuns.Run run : fresh) {
        run.scan(bucket, visitor);
      }
    }
    return !fresh.isEmpty();
  }

  void markArchived() {
    archivedRuns = runs.count();
  }

  /** Drops what it cheaply can of the halves below this position. */
  void trim(long pos) {
    runs.trim(pos);
    while (!blocks.isEmpty() && blocks.getFirst().lastPos < pos) {
      resized(-blocks.removeFirst().halves.length());
    }
  }

  void spill(SharedSpill file) {
    long lastPos = blocks.getLast().lastPos;
    ByteWriter[] buckets = new ByteWriter[BUCKETS];
    Arrays.setAll(buckets, bucket -> new ByteWriter(0));
    while (!blocks.isEmpty()) {
      read(
          blocks.removeFirst().halves.slice(),
          (hash, txid, count, image) -> write(buckets[bucket(hash)], hash, txid, count, image));
    }
    resized(-heldBytes);
    runs.add(file, buckets, lastPos);
  }

  @Override
  public void close() {
    trim(Long.MAX_VALUE);
    spills.closed(this);
  }

  private void resized(long deltaBytes) {
    heldBytes += deltaBytes;
    spills.resized(deltaBytes);
  }

  static int firstBucket(Chunk chunk) {
    return bucket(chunk.fromHash());
  }

  static int lastBucket(Chunk chunk) {
    return bucket(chunk.toHash() - 1);
  }

  static int bucket(long hash) {
    return (int) (hash >>> (RowHasher.BITS - BUCKET_BITS));
  }

  static void write(ByteWriter out, long hash, long txid, long count, Slice image) {
    out.writeLong(hash);
    out.writeVarLong(txid);
    Segment.writeRow(out, image, count);
  }

  static void read(Slice halves, Visitor visitor) {
    ByteReader in = new ByteReader(halves);
    while (in.hasMore()) {
      visitor.visit(
          in.readLong(), in.readVarLong(), in.readSignedVarLong(), in.read(in.readVarLong()));
    }
  }
}
