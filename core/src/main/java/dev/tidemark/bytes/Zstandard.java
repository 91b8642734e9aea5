package dev.tidemark.bytes;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;

/** Zstandard frames whose plain size is stored beside them. An instance is for one thread. */
public final class Zstandard implements AutoCloseable {
  /** Higher levels take twice the time or more, and save under a tenth on rows. */
  private static final int LEVEL = 1;

  /**
   * Digits are full of shorter matches, which take a sixth of the time and save next to nothing.
   */
  private static final int SHORTEST_MATCH = 7;

  /** No frame grows more than this when it is opened, which bounds what damage can allocate. */
  private static final int MAX_RATIO = 1 << 15;

  private final ZstdCompressCtx context =
      new ZstdCompressCtx().setLevel(LEVEL).setMinMatch(SHORTEST_MATCH);

  /** Appends a frame. */
  public void compress(Slice plain, ByteWriter out) {
    int room = Math.toIntExact(Zstd.compressBound(plain.length()));
    int size =
        context.compressByteArray(
            out.reserve(room), out.length(), room, plain.array(), plain.offset(), plain.length());
    out.setLength(out.length() + size);
  }

  /** Opens one frame, or several that follow one another. */
  public static byte[] decompress(Slice frames, long plainBytes) {
    if (plainBytes < 0 || plainBytes > Math.min(1L << 30, (long) frames.length() * MAX_RATIO)) {
      throw new DamagedDataException("a compressed block states an impossible size");
    }
    LargeRowLock.acquireIfLarge(plainBytes);
    byte[] plain = new byte[(int) plainBytes];
    try (ZstdDecompressCtx context = new ZstdDecompressCtx()) {
      int size =
          context.decompressByteArray(
              plain, 0, plain.length, frames.array(), frames.offset(), frames.length());
      if (size != plain.length) {
        throw new DamagedDataException("a compressed block is shorter than it states");
      }
      return plain;
    } catch (ZstdException e) {
      throw new DamagedDataException("a compressed block cannot be opened", e);
    }
  }

  @Override
  public void close() {
    context.close();
  }
}
