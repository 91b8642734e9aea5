package dev.tidemark.merge.window;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.Zstandard;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks of one part of a {@link WindowArchive}, each in an {@link Envelope}.
 *
 * <pre>
 * changes = varint plain length | a Zstandard frame of {@link WindowBuffer}'s halves, by bucket
 * index   = (varint first bucket | varint last bucket | varint offset | hash: 8 bytes)*
 * </pre>
 */
final class ArchiveFormat {
  private static final int VERSION = 1;

  /** A topic that is made again reuses offsets, so a block is also known by its hash. */
  record Address(long offset, long hash) {}

  record IndexEntry(int firstBucket, int lastBucket, Address block) {}

  private ArchiveFormat() {}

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
