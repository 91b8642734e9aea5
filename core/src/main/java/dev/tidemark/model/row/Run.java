package dev.tidemark.model.row;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import java.lang.ref.WeakReference;
import java.nio.file.Path;

/**
 * Sorted rows in a {@link SpillFile}.
 *
 * <pre>
 * block = (hash: 8 bytes | signed varint count | varint length | image)*
 * </pre>
 *
 * A huge image is left out, ends its block, and follows as a block of its own. It is read only when
 * it is asked for, so a merge of many runs need not hold one for each.
 */
final class Run implements AutoCloseable {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HUGE_BYTES = 512 << 10;
  private static final Slice NOTHING = Slice.of(new byte[0]);

  private final SpillFile file;
  private final int level;
  private int largestBlockBytes;

  private Run(SpillFile file, int level) {
    this.file = file;
    this.level = level;
  }

  /** {@code level} counts the merges that the rows have been through. */
  static Run write(RowCursor rows, int level, Path directory) {
    Run run = new Run(new SpillFile(directory), level);
    try {
      run.fill(rows);
      return run;
    } catch (RuntimeException e) {
      run.close();
      throw e;
    }
  }

  int level() {
    return level;
  }

  /** The memory that a cursor needs. */
  int largestBlockBytes() {
    return largestBlockBytes;
  }

  RowCursor cursor() {
    return new Cursor();
  }

  @Override
  public void close() {
    file.close();
  }

  private void fill(RowCursor rows) {
    ByteWriter block = new ByteWriter(2 * BLOCK_BYTES + 64);
    while (rows.next()) {
      Slice image = rows.image();
      block.writeLong(rows.hash());
      block.writeSignedVarLong(rows.count());
      block.writeVarLong(image.length());
      largestBlockBytes =
          Math.max(
              largestBlockBytes,
              block.length() + (image.length() > HUGE_BYTES ? 0 : image.length()));
      if (image.length() > HUGE_BYTES) {
        file.append(block.slice());
        file.append(image);
        block.setLength(0);
      } else if (image.length() > BLOCK_BYTES) {
        // A long image ends its block, which spares a copy of it.
        file.append(block.slice(), image);
        block.setLength(0);
      } else {
        block.write(image);
        if (block.length() >= BLOCK_BYTES) {
          file.append(block.slice());
          block.setLength(0);
        }
      }
    }
    if (block.length() > 0) {
      file.append(block.slice());
    }
  }

  private final class Cursor implements RowCursor {
    private final SpillFile.Blocks blocks = file.blocksFrom(0);
    private ByteReader block = new ByteReader(NOTHING);
    private long hash;
    private long count;
    private Slice image = NOTHING;
    private long hugeOffset;
    private WeakReference<byte[]> huge = new WeakReference<>(null);

    @Override
    public boolean next() {
      if (!block.hasMore()) {
        if (!blocks.hasNext()) {
          return false;
        }
        block = new ByteReader(blocks.next());
      }
      hash = block.readLong();
      count = block.readSignedVarLong();
      int length = (int) block.readVarLong();
      image = length > HUGE_BYTES ? NOTHING : block.read(length);
      hugeOffset = length > HUGE_BYTES ? blocks.skip(length) : 0;
      if (hugeOffset != 0) {
        huge.clear();
      }
      return true;
    }

    @Override
    public long hash() {
      return hash;
    }

    @Override
    public Slice image() {
      return hugeOffset == 0 ? image : Slice.of(hugeImage());
    }

    private byte[] hugeImage() {
      byte[] bytes = huge.get();
      if (bytes == null) {
        // The first block that is read fills its buffer exactly.
        bytes = file.blocksFrom(hugeOffset).next().array();
        huge = new WeakReference<>(bytes);
      }
      return bytes;
    }

    @Override
    public long count() {
      return count;
    }
  }
}
