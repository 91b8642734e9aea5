package dev.tidemark.merge.window;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.window.ArchiveFormat.IndexEntry;
import dev.tidemark.model.chunk.Chunk;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A part of a {@link WindowArchive} that an earlier owner wrote. Each block is fetched when a chunk
 * first needs it, and is then kept on disk by bucket.
 */
final class InheritedPart {
  /** What the block at this offset of the store has of one bucket. */
  private record Piece(int bucket, long block) {}

  final WindowArchive.Part part;

  private final WindowStore store;
  private final SharedSpill file;

  /** Where each is in the file. Blocks are fetched in any order, but a key's halves keep theirs. */
  private final SortedMap<Piece, Long> pieces =
      new TreeMap<>(Comparator.comparingInt(Piece::bucket).thenComparingLong(Piece::block));

  private @Nullable List<IndexEntry> unfetched;

  InheritedPart(WindowArchive.Part part, WindowStore store, SharedSpill file) {
    this.part = part;
    this.store = store;
    this.file = file.share();
  }

  /** False if the store has lost something that this chunk needs. */
  boolean fetch(Chunk chunk) {
    if (unfetched == null) {
      unfetched = ArchiveFormat.get(store, part.index()).map(ArchiveFormat::openIndex).orElse(null);
      if (unfetched == null) {
        return false;
      }
    }
    for (IndexEntry entry : List.copyOf(unfetched)) {
      if (entry.lastBucket() >= WindowBuffer.firstBucket(chunk)
          && entry.firstBucket() <= WindowBuffer.lastBucket(chunk)) {
        Optional<byte[]> block = ArchiveFormat.get(store, entry.block());
        if (block.isEmpty()) {
          return false;
        }
        keep(entry, ArchiveFormat.openChanges(block.get()));
        unfetched.remove(entry);
      }
    }
    return true;
  }

  /** After {@link #fetch}. */
  void scan(Chunk chunk, WindowBuffer.Visitor visitor) {
    pieces
        .subMap(
            new Piece(WindowBuffer.firstBucket(chunk), 0),
            new Piece(WindowBuffer.lastBucket(chunk) + 1, 0))
        .values()
        .forEach(at -> WindowBuffer.read(file.blockAt(at), visitor));
  }

  void release() {
    file.release();
  }

  private void keep(IndexEntry entry, Slice halves) {
    SortedMap<Integer, ByteWriter> split = new TreeMap<>();
    WindowBuffer.read(
        halves,
        (hash, txid, count, image) ->
            WindowBuffer.write(
                split.computeIfAbsent(WindowBuffer.bucket(hash), _ -> new ByteWriter(0)),
                hash,
                txid,
                count,
                image));
    split.forEach((bucket, piece) -> {
      pieces.put(new Piece(bucket, entry.block().offset()), file.size());
      file.append(piece.slice());
    });
  }
}
