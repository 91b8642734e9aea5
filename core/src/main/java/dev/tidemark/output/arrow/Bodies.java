package dev.tidemark.output.arrow;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The body of a batch: its buffers, each padded to 8 bytes. In a compressed body, a buffer that is
 * not empty is its plain length, 8 bytes little-endian, and then a Zstandard frame.
 */
final class Bodies {
  /** A smaller body is stored plain: each of its many buffers would cost a frame's overhead. */
  private static final int COMPRESS_BYTES = 16 << 10;

  private static final int LEVEL = 1;

  /** Above a run that ends with an update of the largest row. */
  private static final long MAX_PLAIN_BYTES = 4L * Image.MAX_BYTES;

  private Bodies() {}

  /** Writes the batch message and the body. */
  static void write(ByteWriter out, int rows, Vector[] vectors) {
    List<Slice> buffers = new ArrayList<>(3 * vectors.length);
    long[] nullCounts = new long[vectors.length];
    for (int column = 0; column < vectors.length; column++) {
      vectors[column].finish(buffers);
      nullCounts[column] = vectors[column].nullCount();
    }
    boolean compressed = buffers.stream().mapToLong(Slice::length).sum() >= COMPRESS_BYTES;
    long[] places = new long[2 * buffers.size()];
    // The message comes first but depends on the body. Its size does not, so it is written twice.
    int messageStart = out.length();
    Messages.writeBatch(out, new Messages.Layout(rows, nullCounts, places, compressed, 0));
    int bodyStart = out.length();
    try (ZstdCompressCtx zstd = compressed ? new ZstdCompressCtx().setLevel(LEVEL) : null) {
      for (int index = 0; index < buffers.size(); index++) {
        int start = out.length();
        writeBuffer(out, buffers.get(index), zstd);
        places[2 * index] = (long) start - bodyStart;
        places[2 * index + 1] = (long) out.length() - start;
        while ((out.length() - bodyStart) % Long.BYTES != 0) {
          out.writeByte(0);
        }
      }
    }
    int end = out.length();
    out.setLength(messageStart);
    Messages.writeBatch(
        out, new Messages.Layout(rows, nullCounts, places, compressed, end - bodyStart));
    out.setLength(end);
  }

  static List<byte[]> read(Slice body, Messages.Layout layout) {
    List<byte[]> buffers = new ArrayList<>();
    long leftBytes = MAX_PLAIN_BYTES;
    try (ZstdDecompressCtx zstd = layout.compressed() ? new ZstdDecompressCtx() : null) {
      for (int index = 0; index < layout.buffers().length; index += 2) {
        ByteReader in = new ByteReader(body);
        in.read(layout.buffers()[index]);
        Slice stored = in.read(layout.buffers()[index + 1]);
        byte[] plain =
            zstd == null || stored.length() == 0 ? stored.toArray() : open(stored, leftBytes, zstd);
        leftBytes -= plain.length;
        buffers.add(plain);
      }
    } catch (ZstdException e) {
      throw new DamagedDataException("a buffer of an arrow record cannot be decompressed", e);
    }
    return buffers;
  }

  private static void writeBuffer(ByteWriter out, Slice plain, @Nullable ZstdCompressCtx zstd) {
    if (zstd == null || plain.length() == 0) {
      out.write(plain);
      return;
    }
    out.writeLong(Long.reverseBytes(plain.length()));
    int room = Math.toIntExact(Zstd.compressBound(plain.length()));
    int size =
        zstd.compressByteArray(
            out.reserve(room), out.length(), room, plain.array(), plain.offset(), plain.length());
    out.setLength(out.length() + size);
  }

  private static byte[] open(Slice stored, long maxBytes, ZstdDecompressCtx zstd) {
    ByteReader in = new ByteReader(stored);
    byte[] plain = new byte[(int) Objects.checkIndex(Long.reverseBytes(in.readLong()), maxBytes)];
    Slice frame = in.rest();
    int size =
        zstd.decompressByteArray(
            plain, 0, plain.length, frame.array(), frame.offset(), frame.length());
    if (size != plain.length) {
      throw new DamagedDataException("a buffer of an arrow record is shorter than it states");
    }
    return plain;
  }
}
