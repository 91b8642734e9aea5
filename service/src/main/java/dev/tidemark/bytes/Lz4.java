package dev.tidemark.bytes;

import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** LZ4 blocks whose plain size is stored beside them. */
public final class Lz4 {
  private static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();

  /** No block grows more than this when it is opened, which bounds what damage can allocate. */
  private static final int MAX_RATIO = 255;

  private Lz4() {}

  /** Appends the block. */
  public static void compress(Slice plain, ByteWriter out) {
    int room = FACTORY.fastCompressor().maxCompressedLength(plain.length());
    int size =
        FACTORY
            .fastCompressor()
            .compress(
                plain.array(),
                plain.offset(),
                plain.length(),
                out.reserve(room),
                out.length(),
                room);
    out.setLength(out.length() + size);
  }

  public static byte[] decompress(Slice block, long plainBytes) {
    if (plainBytes < 0 || plainBytes > Math.min(1L << 30, (long) block.length() * MAX_RATIO)) {
      throw new DamagedDataException("a compressed block states an impossible size");
    }
    byte[] plain = LargeBuffers.allocate((int) plainBytes);
    try {
      int size =
          FACTORY
              .safeDecompressor()
              .decompress(block.array(), block.offset(), block.length(), plain, 0);
      if (size != plain.length) {
        throw new DamagedDataException("a compressed block is shorter than it states");
      }
      return plain;
    } catch (LZ4Exception e) {
      throw new DamagedDataException("a compressed block cannot be opened", e);
    }
  }
}
