package dev.tidemark.copy.reader;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Lz4;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.ColumnPacker;
import dev.tidemark.copy.staging.RowBlock;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.row.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * The blocks of a run, which is one piece of a scan in hash order. A run's address is its index's.
 *
 * <pre>
 * rows  = a {@link RowBlock}; in version 1, varint plain length | an LZ4 block
 * index = (varint stretch | varint partition | varint offset | hash: 8 bytes)*
 * </pre>
 *
 * Version 2 of the rows has no packed columns.
 */
final class RunFormat {
  private static final int INDEX_VERSION = 1;
  private static final int ROWS_VERSION = 3;

  private RunFormat() {}

  static void writeEntry(ByteWriter index, int stretch, RunAddress block) {
    index.writeVarLong(stretch);
    index.writeVarLong(block.partition());
    index.writeVarLong(block.offset());
    index.writeLong(block.hash());
  }

  static byte[] sealIndex(Slice index) {
    return Envelope.seal(INDEX_VERSION, index);
  }

  static byte[] sealRows(Slice rows, ColumnPacker packer) {
    ByteWriter block = new ByteWriter(0);
    try (RowBlock blocks = new RowBlock(packer)) {
      blocks.write(rows, block);
    }
    return Envelope.seal(ROWS_VERSION, block.slice());
  }

  static void readRows(byte[] block, ObjLongConsumer<Slice> imageAndCount) {
    ByteReader in = new ByteReader(Envelope.open("a run's rows", ROWS_VERSION, Slice.of(block)));
    if (block[0] > 1) {
      Segment.forEach(RowBlock.read(in.rest()), imageAndCount);
    } else {
      long plainBytes = in.readVarLong();
      Segment.forEach(Slice.of(Lz4.decompress(in.rest(), plainBytes)), imageAndCount);
    }
  }

  /** The blocks that hold a stretch's rows. */
  static List<RunAddress> blocksOf(byte[] index, int stretch) {
    List<RunAddress> blocks = new ArrayList<>();
    ByteReader in = new ByteReader(Envelope.open("a run's index", INDEX_VERSION, Slice.of(index)));
    while (in.hasMore()) {
      long found = in.readVarLong();
      RunAddress block = new RunAddress((int) in.readVarLong(), in.readVarLong(), in.readLong());
      if (found == stretch) {
        blocks.add(block);
      }
    }
    return blocks;
  }
}
