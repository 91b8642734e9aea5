package dev.tidemark.source.postgres;

import dev.tidemark.bytes.Slice;
import dev.tidemark.source.SourceException;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Blocks of bytes in a nameless file, which cannot outlive the process and so needs no version. The
 * file exists only while it holds something.
 *
 * <pre>
 * block = length: 4 bytes | CRC-32C: 4 bytes | bytes
 * </pre>
 */
final class SpillFile implements AutoCloseable {
  private final Path directory;

  /** Volatile because another thread may close the tail. */
  private volatile @Nullable RandomAccessFile file;

  SpillFile(Path directory) {
    this.directory = directory;
  }

  void append(Slice block) {
    if (block.length() == 0) {
      return;
    }
    try {
      RandomAccessFile target = file;
      if (target == null) {
        Path path = Files.createTempFile(Files.createDirectories(directory), "transaction-", "");
        target = new RandomAccessFile(path.toFile(), "rw");
        file = target;
        Files.delete(path);
      }
      target.writeLong((long) block.length() << 32 | checksum(block));
      target.write(block.array(), block.offset(), block.length());
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Gives the blocks in order, and forgets them. */
  void drain(Consumer<Slice> blocks) {
    RandomAccessFile source = file;
    if (source == null) {
      return;
    }
    try (source) {
      long size = source.length();
      source.seek(0);
      byte[] buffer = new byte[0];
      while (source.getFilePointer() < size) {
        long header = source.readLong();
        int length = (int) (header >>> 32);
        if (length < 0 || length > size - source.getFilePointer()) {
          throw new EOFException("a block runs past the end of the file");
        }
        buffer = length > buffer.length ? new byte[length] : buffer;
        source.readFully(buffer, 0, length);
        Slice block = new Slice(buffer, 0, length);
        if (checksum(block) != (header & 0xFFFFFFFFL)) {
          throw new IOException("a block fails its checksum");
        }
        blocks.accept(block);
      }
      file = null;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Later calls fail, so that a transaction is never delivered without its spilled part. */
  @Override
  public void close() {
    RandomAccessFile open = file;
    try {
      if (open != null) {
        open.close();
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private static long checksum(Slice block) {
    CRC32C crc = new CRC32C();
    crc.update(block.array(), block.offset(), block.length());
    return crc.getValue();
  }

  private SourceException failure(IOException cause) {
    return new SourceException(
        "cannot keep a large transaction in " + directory + ": " + cause.getMessage(), cause);
  }
}
