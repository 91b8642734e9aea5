package dev.tidemark.bytes;

import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** Opens the LZ4 blocks of chunks and runs of version 1. */
public final class Lz4 {
  private static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();

  /** No block grows more than this when it is opened, which bounds what damage can allocate. */
  private static final int MAX_RATIO = 255;

  private Lz4() {}

  public static byte[] decompress(Slice block, long plainBytes) {
    if (plainBytes < 0 || plainBytes > Math.min(1L << 30, (long) block.length() * MAX_RATIO)) {
      throw new DamagedDataException("a compressed block states an impossible size");
    }
    LargeRowLock.acquireIfLarge(plainBytes);
    byte[] plain = new byte[(int) plainBytes];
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
