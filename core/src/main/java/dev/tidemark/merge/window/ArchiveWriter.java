package dev.tidemark.merge.window;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.window.ArchiveFormat.Address;
import dev.tidemark.merge.window.ArchiveFormat.IndexEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Writes one part of a {@link WindowArchive}, from halves that come in the order of buckets. */
final class ArchiveWriter implements WindowBuffer.Visitor {
  /** A block costs a round trip, and a successor's first chunk needs one block of every part. */
  private static final int BLOCKS_PER_STEP = 32;

  private final WindowStore store;
  private final ByteWriter halves = new ByteWriter(256);
  private final List<IndexEntry> index = new ArrayList<>();
  private int firstBucket;
  private int lastBucket;
  private boolean failed;

  ArchiveWriter(WindowStore store) {
    this.store = store;
  }

  @Override
  public void visit(long hash, long txid, long count, Slice image) {
    lastBucket = WindowBuffer.bucket(hash);
    if (halves.length() == 0) {
      firstBucket = lastBucket;
    }
    WindowBuffer.write(halves, hash, txid, count, image);
    if (halves.length() >= store.stepBytes() / BLOCKS_PER_STEP) {
      endBlock();
    }
  }

  /** Empty if the store has not taken it all. There must have been a half. */
  Optional<WindowArchive.Part> finish(long lastPos) {
    endBlock();
    return append(ArchiveFormat.sealIndex(index))
        .map(
            address -> new WindowArchive.Part(lastPos, index.getFirst().block().offset(), address));
  }

  private void endBlock() {
    if (halves.length() > 0) {
      append(ArchiveFormat.sealChanges(halves.slice()))
          .ifPresent(address -> index.add(new IndexEntry(firstBucket, lastBucket, address)));
      halves.setLength(0);
    }
  }

  private Optional<Address> append(byte[] block) {
    Optional<Address> address = failed ? Optional.empty() : ArchiveFormat.append(store, block);
    failed = address.isEmpty();
    return address;
  }
}
