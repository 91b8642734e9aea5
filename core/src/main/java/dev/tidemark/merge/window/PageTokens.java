package dev.tidemark.merge.window;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.merge.window.ArchiveFormat.Address;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.mark.StoredScan.PagesRead;
import dev.tidemark.model.mark.StoredScan.Piece;
import dev.tidemark.model.mark.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which token each page of a scan by page was read under. The rows of one page are like a
 * chunk of their own: they are the rows read, plus the changes there that the token missed.
 *
 * <p>A scan has thousands of tokens, and each lists every transaction that was open. So they are
 * moved out of the lane's state into the {@link WindowStore}, and are read from a copy on disk.
 *
 * <pre>
 * index = for each read, varints: first page | first running id, or else end | end | its offset
 * </pre>
 */
public final class PageTokens implements AutoCloseable {
  /** About what a read takes in memory, and each id that it lists. */
  private static final int READ_BYTES = 120;

  private static final int ID_BYTES = 24;

  /** A lane's state keeps tokens of up to this part of {@link WindowStore#stepBytes}. */
  private static final int KEPT_PART = 256;

  /** A block of the store with tokens of this scan. */
  public record Block(long scan, Address address) {}

  private final SpillManager spills;
  private final WindowStore store;
  private final List<Block> blocks;

  /** Where the index is in the file, for each block that has been copied there. */
  private final Map<Block, Long> indexes = new HashMap<>();

  private @Nullable SharedSpill file;

  PageTokens(SpillManager spills, WindowStore store, List<Block> saved) {
    this.spills = spills;
    this.store = store;
    blocks = new ArrayList<>(saved);
  }

  List<Block> save() {
    return List.copyOf(blocks);
  }

  LongStream offsets() {
    return blocks.stream().mapToLong(block -> block.address().offset());
  }

  /** Returns the scan without its pieces' tokens, unless they are few or the store refuses them. */
  StoredScan moveOut(StoredScan scan) {
    List<PagesRead> reads = scan.pieces().stream().flatMap(one -> one.reads().stream()).toList();
    if (reads.stream().mapToLong(PageTokens::bytesOf).sum() <= store.stepBytes() / KEPT_PART) {
      return scan;
    }
    List<Block> added = new ArrayList<>();
    for (List<PagesRead> some : cut(reads)) {
      Optional<Address> address = ArchiveFormat.append(store, ArchiveFormat.sealTokens(some));
      if (address.isEmpty()) {
        added.forEach(indexes::remove);
        return scan;
      }
      added.add(new Block(scan.read(), address.get()));
      keep(added.getLast(), some);
    }
    blocks.addAll(added);
    return scan.withOnly(
        scan.pieces().stream()
            .map(one -> new Piece(one.number(), one.run(), one.digest()))
            .toList());
  }

  /** Comes before {@link #byFirstPage}. False if the store has lost tokens of this scan. */
  boolean fetch(long scan) {
    for (Block block : blocks) {
      if (block.scan() == scan && !indexes.containsKey(block)) {
        Optional<byte[]> stored = ArchiveFormat.get(store, block.address());
        if (stored.isEmpty()) {
          return false;
        }
        keep(block, ArchiveFormat.openTokens(stored.get()));
      }
    }
    return true;
  }

  /** For each read of a finished scan, whether it saw a transaction. */
  NavigableMap<Long, LongPredicate> byFirstPage(StoredScan scan) {
    NavigableMap<Long, LongPredicate> sees = new TreeMap<>();
    for (Block block : blocks) {
      if (block.scan() == scan.read()) {
        readIndex(requireNonNull(file), requireNonNull(indexes.get(block)), sees);
      }
    }
    for (Piece piece : scan.pieces()) {
      piece.reads().forEach(read -> sees.put(read.fromPage(), read.token()::sees));
    }
    sees.put(scan.extent(), requireNonNull(scan.extentToken())::sees);
    return sees;
  }

  void forget(long scan) {
    blocks.removeIf(block -> block.scan() == scan);
    if (blocks.isEmpty()) {
      close();
    }
  }

  /** Gives the disk back. */
  @Override
  public void close() {
    indexes.clear();
    if (file != null) {
      file.release();
      file = null;
    }
  }

  private static long bytesOf(PagesRead read) {
    return READ_BYTES + (long) ID_BYTES * read.token().running().size();
  }

  /** A block has at most a few bytes for each id, so these stay below what every topic takes. */
  private List<List<PagesRead>> cut(List<PagesRead> reads) {
    List<List<PagesRead>> parts = new ArrayList<>();
    long bytes = 0;
    for (PagesRead read : reads) {
      if (parts.isEmpty() || bytes >= store.stepBytes() / 8) {
        parts.add(new ArrayList<>());
        bytes = 0;
      }
      parts.getLast().add(read);
      bytes += bytesOf(read);
    }
    return parts;
  }

  private void keep(Block block, List<PagesRead> reads) {
    file = file == null ? spills.newFile() : file;
    ByteWriter index = new ByteWriter(256);
    for (PagesRead read : reads) {
      Token token = read.token();
      index.writeVarLong(read.fromPage());
      index.writeVarLong(token.running().isEmpty() ? token.end() : token.running().getFirst());
      index.writeVarLong(token.end());
      index.writeVarLong(file.size());
      ByteWriter whole = new ByteWriter(256);
      ArchiveFormat.writeToken(token, whole);
      file.append(whole.slice());
    }
    indexes.put(block, file.size());
    file.append(index.slice());
  }

  /** Most changes are far from their page's read, and need no look at its list. */
  private static void readIndex(SharedSpill from, long index, Map<Long, LongPredicate> sees) {
    for (ByteReader in = new ByteReader(from.blockAt(index)); in.hasMore(); ) {
      long page = in.readVarLong();
      long firstRunning = in.readVarLong();
      long end = in.readVarLong();
      long at = in.readVarLong();
      sees.put(
          page,
          txid ->
              txid < end
                  && (txid < firstRunning
                      || ArchiveFormat.readToken(new ByteReader(from.blockAt(at))).sees(txid)));
    }
  }
}
