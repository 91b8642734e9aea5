package dev.tidemark.merge.window;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.Zstandard;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.model.mark.StoredScan.PagesRead;
import dev.tidemark.model.mark.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The blocks of one part of a {@link WindowArchive}, and those of {@link PageTokens}, each in an
 * {@link Envelope}.
 *
 * <pre>
 * changes = varint plain length | a Zstandard frame of {@link WindowBuffer}'s halves, by bucket
 * index   = (varint first bucket | varint last bucket | varint offset | hash: 8 bytes)*
 * tokens  = (varint first page | token)*
 * token   = varint end | varint count | for each running id, a signed varint of its step from the
 *           one before, or from the end
 * </pre>
 */
final class ArchiveFormat {
  private static final int VERSION = 1;

  /** A topic that is made again reuses offsets, so a block is also known by its hash. */
  record Address(long offset, long hash) {}

  record IndexEntry(int firstBucket, int lastBucket, Address block) {}

  private ArchiveFormat() {}

  /** Empty if the block cannot be stored just now. */
  static Optional<Address> append(WindowStore store, byte[] block) {
    return store.append(block).stream()
        .mapToObj(offset -> new Address(offset, StagingCodec.hash(Slice.of(block))))
        .findFirst();
  }

  /** Empty if the block is gone for good. */
  static Optional<byte[]> get(WindowStore store, Address address) {
    return store
        .get(address.offset())
        .filter(block -> StagingCodec.hash(Slice.of(block)) == address.hash());
  }

  static byte[] sealChanges(Slice halves) {
    ByteWriter block = new ByteWriter(0);
    block.writeVarLong(halves.length());
    try (Zstandard zstandard = new Zstandard()) {
      zstandard.compress(halves, block);
    }
    return Envelope.seal(VERSION, block.slice());
  }

  static Slice openChanges(byte[] block) {
    ByteReader in = new ByteReader(Envelope.open("a window's changes", VERSION, Slice.of(block)));
    long plainBytes = in.readVarLong();
    return Slice.of(Zstandard.decompress(in.rest(), plainBytes));
  }

  static byte[] sealTokens(List<PagesRead> reads) {
    ByteWriter out = new ByteWriter(256);
    for (PagesRead read : reads) {
      out.writeVarLong(read.fromPage());
      writeToken(read.token(), out);
    }
    return Envelope.seal(VERSION, out.slice());
  }

  static List<PagesRead> openTokens(byte[] block) {
    List<PagesRead> reads = new ArrayList<>();
    ByteReader in = new ByteReader(Envelope.open("a scan's tokens", VERSION, Slice.of(block)));
    while (in.hasMore()) {
      reads.add(new PagesRead(in.readVarLong(), readToken(in)));
    }
    return reads;
  }

  static void writeToken(Token token, ByteWriter out) {
    out.writeVarLong(token.end());
    out.writeVarLong(token.running().size());
    long last = token.end();
    for (long txid : token.running()) {
      out.writeSignedVarLong(txid - last);
      last = txid;
    }
  }

  static Token readToken(ByteReader in) {
    long end = in.readVarLong();
    List<Long> running = new ArrayList<>();
    for (long left = in.readVarLong(), last = end; left > 0; left--) {
      last += in.readSignedVarLong();
      running.add(last);
    }
    return new Token(end, running);
  }

  static byte[] sealIndex(List<IndexEntry> entries) {
    ByteWriter index = new ByteWriter(256);
    for (IndexEntry entry : entries) {
      index.writeVarLong(entry.firstBucket());
      index.writeVarLong(entry.lastBucket());
      index.writeVarLong(entry.block().offset());
      index.writeLong(entry.block().hash());
    }
    return Envelope.seal(VERSION, index.slice());
  }

  static List<IndexEntry> openIndex(byte[] block) {
    List<IndexEntry> entries = new ArrayList<>();
    ByteReader in = new ByteReader(Envelope.open("a window's index", VERSION, Slice.of(block)));
    while (in.hasMore()) {
      entries.add(
          new IndexEntry(
              (int) in.readVarLong(),
              (int) in.readVarLong(),
              new Address(in.readVarLong(), in.readLong())));
    }
    return entries;
  }
}
