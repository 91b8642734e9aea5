package dev.tidemark.copy.staging;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.Zstandard;
import java.util.Arrays;

/**
 * The rows of a segment, compressed. A column's values resemble one another far more than they do
 * their neighbours in a row, so they are first dealt out into {@link ColumnStreams}.
 *
 * <pre>
 * block = varint plain length | varint streams | varint stored length of each | Zstandard frames
 * </pre>
 *
 * A stream of text that is shorter than its cells is a {@link PackedColumn}. With no streams, the
 * frames hold the rows as they are. An instance writes blocks, on one thread.
 */
public final class RowBlock implements AutoCloseable {
  /**
   * A frame has its own code for bytes, which pays for itself from about this size. Shorter streams
   * share a frame, and fewer rows than this are not dealt out.
   */
  private static final int FRAME_BYTES = 2 << 10;

  private final Zstandard zstandard = new Zstandard();
  private final ByteWriter scratch = new ByteWriter(0);
  private final ColumnPacker packer;

  public RowBlock(ColumnPacker packer) {
    this.packer = packer;
  }

  /** Appends the block. A large row stays as it is, as there is no room for another copy of it. */
  public void write(Slice rows, ByteWriter out) {
    out.writeVarLong(rows.length());
    if (rows.length() < FRAME_BYTES || LargeRowLock.isLarge(rows.length())) {
      out.writeVarLong(0);
      zstandard.compress(rows, out);
      return;
    }
    int[] lengths = ColumnStreams.measure(rows);
    byte[] dealt = scratch.reserve(rows.length());
    ColumnStreams.deal(rows, lengths, dealt);
    packer.pack(dealt, lengths, zstandard);
    out.writeVarLong(lengths.length);
    for (int length : lengths) {
      out.writeVarLong(length);
    }
    int total = Arrays.stream(lengths).sum();
    int from = 0;
    int to = 0;
    for (int length : lengths) {
      to += length;
      if (to - from >= FRAME_BYTES || (to == total && to > from)) {
        zstandard.compress(new Slice(dealt, from, to - from), out);
        from = to;
      }
    }
  }

  @Override
  public void close() {
    zstandard.close();
  }

  public static Slice read(Slice block) {
    ByteReader in = new ByteReader(block);
    long plainBytes = in.readVarLong();
    int[] lengths = new int[Math.toIntExact(in.readVarLong())];
    for (int stream = 0; stream < lengths.length; stream++) {
      lengths[stream] = Math.toIntExact(in.readVarLong());
    }
    if (lengths.length == 0) {
      return Slice.of(Zstandard.decompress(in.rest(), plainBytes));
    }
    byte[] streams = Zstandard.decompress(in.rest(), Arrays.stream(lengths).sum());
    if (streams.length < plainBytes) {
      streams = ColumnPacker.unpack(streams, lengths, Math.toIntExact(plainBytes));
    }
    return Slice.of(ColumnStreams.gather(streams, lengths));
  }
}
