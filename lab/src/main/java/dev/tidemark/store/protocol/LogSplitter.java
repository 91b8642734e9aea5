package dev.tidemark.store.protocol;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import org.jspecify.annotations.Nullable;

/** Cuts log bytes, which arrive in pieces of any size, into checked blocks. */
public final class LogSplitter {
  private final ByteWriter buffer = new ByteWriter(1 << 12);
  private int consumed;
  private long fedPos;

  public LogSplitter(long startPos) {
    fedPos = startPos;
  }

  /** The position of the next byte to feed. */
  public long fedPos() {
    return fedPos;
  }

  /** Adds bytes. Blocks that were returned earlier are no longer valid. */
  public void feed(Slice bytes) {
    int kept = buffer.length() - consumed;
    if (consumed > 0) {
      System.arraycopy(buffer.array(), consumed, buffer.array(), 0, kept);
    }
    buffer.setLength(kept);
    consumed = 0;
    buffer.write(bytes);
    fedPos += bytes.length();
  }

  /** The next block, or null if more bytes are needed. */
  public @Nullable LogBlock next() {
    int available = buffer.length() - consumed - Integer.BYTES;
    if (available < 0) {
      return null;
    }
    ByteReader in = new ByteReader(new Slice(buffer.array(), consumed, available + Integer.BYTES));
    int length = in.readInt();
    if (length < 0 || length > Wire.MAX_FRAME_BYTES) {
      throw new DamagedDataException("a block of the store's log has a length out of range");
    }
    if (length > available) {
      return null;
    }
    LogBlock block = LogBlock.decode(in.read(length), fedPos - (available - length));
    consumed += Integer.BYTES + length;
    return block;
  }
}
