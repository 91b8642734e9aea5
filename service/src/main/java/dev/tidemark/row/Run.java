package dev.tidemark.row;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Sorted rows in a temporary file. The file is unlinked as it is opened, so a crash leaves nothing
 * behind, and only the process that wrote it ever reads it.
 *
 * <pre>
 * block = length of rows: 4 bytes | CRC-32C of rows: 4 bytes | rows
 * rows  = (hash: 8 bytes | signed varint count | varint length | image)*
 * </pre>
 */
final class Run implements AutoCloseable {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 8;

  /** The JDK copies each transfer through a native buffer of its size, which it then keeps. */
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  private static final Slice NOTHING = Slice.of(new byte[0]);

  private final FileChannel file;
  private final int level;
  private long fileBytes;
  private int largestBlockBytes;

  private Run(FileChannel file, int level) {
    this.file = file;
    this.level = level;
  }

  /** {@code level} counts the merges that the rows have been through. */
  static Run write(RowCursor rows, int level, Path directory) {
    try {
      Path path = Files.createTempFile(Files.createDirectories(directory), "tally-", ".run");
      Run run = new Run(FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE), level);
      try {
        run.fill(rows);
        return run;
      } catch (IOException | RuntimeException e) {
        run.close();
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot spill to " + directory + ": " + e.getMessage(), e);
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
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void fill(RowCursor rows) throws IOException {
    ByteWriter block = new ByteWriter(2 * BLOCK_BYTES + 64);
    block.setLength(HEADER_BYTES);
    while (rows.next()) {
      Slice image = rows.image();
      block.writeLong(rows.hash());
      block.writeSignedVarLong(rows.count());
      block.writeVarLong(image.length());
      if (image.length() > BLOCK_BYTES) {
        writeBlock(block, image);
      } else {
        block.write(image);
        if (block.length() >= BLOCK_BYTES) {
          writeBlock(block, NOTHING);
        }
      }
    }
    if (block.length() > HEADER_BYTES) {
      writeBlock(block, NOTHING);
    }
  }

  /** A long image ends its block as {@code tail}, which spares a copy of it. */
  private void writeBlock(ByteWriter block, Slice tail) throws IOException {
    int length = block.length() - HEADER_BYTES + tail.length();
    CRC32C crc = new CRC32C();
    crc.update(block.array(), HEADER_BYTES, block.length() - HEADER_BYTES);
    crc.update(tail.array(), tail.offset(), tail.length());
    ByteBuffer.wrap(block.array()).putInt(length).putInt((int) crc.getValue());
    append(block.slice());
    append(tail);
    block.setLength(HEADER_BYTES);
    largestBlockBytes = Math.max(largestBlockBytes, length);
  }

  private void append(Slice bytes) throws IOException {
    for (int at = bytes.offset(); at < bytes.end(); ) {
      int count = Math.min(MAX_TRANSFER_BYTES, bytes.end() - at);
      at += file.write(ByteBuffer.wrap(bytes.array(), at, count));
    }
    fileBytes += bytes.length();
  }

  private final class Cursor implements RowCursor {
    private byte[] buffer = new byte[HEADER_BYTES];
    private ByteReader block = new ByteReader(NOTHING);
    private long position;
    private long hash;
    private long count;
    private Slice image = NOTHING;

    @Override
    public boolean next() {
      if (!block.hasMore()) {
        if (position == fileBytes) {
          return false;
        }
        readBlock();
      }
      hash = block.readLong();
      count = block.readSignedVarLong();
      image = block.read(block.readVarLong());
      return true;
    }

    private void readBlock() {
      ByteReader header = new ByteReader(read(HEADER_BYTES));
      int length = header.readInt();
      int checksum = header.readInt();
      if (length <= 0 || length > largestBlockBytes) {
        throw damaged();
      }
      if (length > buffer.length) {
        buffer = new byte[Math.min(largestBlockBytes, length + BLOCK_BYTES)];
      }
      block = new ByteReader(read(length));
      CRC32C crc = new CRC32C();
      crc.update(buffer, 0, length);
      if ((int) crc.getValue() != checksum) {
        throw damaged();
      }
    }

    private Slice read(int length) {
      try {
        for (int at = 0; at < length; ) {
          int wanted = Math.min(MAX_TRANSFER_BYTES, length - at);
          int got = file.read(ByteBuffer.wrap(buffer, at, wanted), position + at);
          if (got < 0) {
            throw new EOFException("the file is shorter than what was written");
          }
          at += got;
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read a spill file: " + e.getMessage(), e);
      }
      position += length;
      return new Slice(buffer, 0, length);
    }

    private static UncheckedIOException damaged() {
      return new UncheckedIOException(new IOException("a spill file fails its checksum"));
    }

    @Override
    public long hash() {
      return hash;
    }

    @Override
    public Slice image() {
      return image;
    }

    @Override
    public long count() {
      return count;
    }
  }
}
