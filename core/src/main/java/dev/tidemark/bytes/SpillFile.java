package dev.tidemark.bytes;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Blocks of bytes that do not fit in memory. The file is unlinked as it is opened, so a crash
 * leaves nothing behind, and it needs no version. Every failure, damage included, is a {@link
 * SpillException}. It is for one thread, though any may close it.
 *
 * <pre>
 * block = length: 4 bytes | CRC-32C: 4 bytes | bytes
 * </pre>
 */
public final class SpillFile implements AutoCloseable {
  private static final int HEADER_BYTES = 8;

  /** The JDK copies each transfer through a native buffer of its size, which it then keeps. */
  private static final int MAX_TRANSFER_BYTES = 128 << 10;

  /** Spare room, so that blocks of about the same size share a buffer. */
  private static final int SLACK_BYTES = 32 << 10;

  private final Path directory;
  private final FileChannel channel;
  private long size;
  private int largestBlockBytes;

  public SpillFile(Path directory) {
    this.directory = directory;
    try {
      channel =
          DiskCalls.make(() ->
              FileChannel.open(
                  Files.createTempFile(Files.createDirectories(directory), "tidemark-", ".spill"),
                  READ,
                  WRITE,
                  DELETE_ON_CLOSE));
    } catch (IOException e) {
      throw new SpillException(directory, e);
    }
  }

  /** Where the next block will begin. */
  public long size() {
    return size;
  }

  /** Writes one block that holds these parts, end to end. */
  public void append(Slice... parts) {
    int length = 0;
    CRC32C crc = new CRC32C();
    for (Slice part : parts) {
      length += part.length();
      crc.update(part.array(), part.offset(), part.length());
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    write(Slice.of(header.putInt(length).putInt((int) crc.getValue()).array()));
    for (Slice part : parts) {
      write(part);
    }
    largestBlockBytes = Math.max(largestBlockBytes, length);
  }

  /** The blocks from one that begins at this offset. */
  public Blocks blocksFrom(long offset) {
    return new Blocks(offset);
  }

  @Override
  public void close() {
    try {
      DiskCalls.make(() -> {
        channel.close();
        return channel;
      });
    } catch (IOException e) {
      throw new SpillException(directory, e);
    }
  }

  private void write(Slice bytes) {
    try {
      for (int at = bytes.offset(); at < bytes.end(); ) {
        int wanted = Math.min(MAX_TRANSFER_BYTES, bytes.end() - at);
        ByteBuffer part = ByteBuffer.wrap(bytes.array(), at, wanted);
        at += DiskCalls.make(() -> channel.write(part));
      }
    } catch (IOException e) {
      throw new SpillException(directory, e);
    }
    size += bytes.length();
  }

  /** Reads blocks in order. */
  public final class Blocks {
    private byte[] buffer = new byte[HEADER_BYTES];
    private long position;

    private Blocks(long position) {
      this.position = position;
    }

    public boolean hasNext() {
      return position < size;
    }

    /** Passes over a block that is known to hold this many bytes, and returns its offset. */
    public long skip(int length) {
      position += HEADER_BYTES + length;
      return position - HEADER_BYTES - length;
    }

    /** The bytes are valid until the next call. */
    public Slice next() {
      try {
        ByteReader header = new ByteReader(read(HEADER_BYTES));
        int length = header.readInt();
        int checksum = header.readInt();
        if (length < 0 || length > largestBlockBytes) {
          throw new IOException("a block has an impossible length");
        }
        if (length > buffer.length) {
          int slack = buffer.length == HEADER_BYTES ? 0 : SLACK_BYTES;
          int bufferBytes = Math.min(largestBlockBytes, length + slack);
          LargeRowLock.acquireIfLarge(bufferBytes);
          buffer = new byte[bufferBytes];
        }
        Slice block = read(length);
        CRC32C crc = new CRC32C();
        crc.update(buffer, 0, length);
        if ((int) crc.getValue() != checksum) {
          throw new IOException("a block fails its checksum");
        }
        return block;
      } catch (IOException e) {
        throw new SpillException(directory, e);
      }
    }

    private Slice read(int length) throws IOException {
      for (int at = 0; at < length; ) {
        int wanted = Math.min(MAX_TRANSFER_BYTES, length - at);
        ByteBuffer part = ByteBuffer.wrap(buffer, at, wanted);
        int got = DiskCalls.make(() -> channel.read(part, position + part.position()));
        if (got < 0) {
          throw new EOFException("the file is shorter than what was written");
        }
        at += got;
      }
      position += length;
      return new Slice(buffer, 0, length);
    }
  }
}
