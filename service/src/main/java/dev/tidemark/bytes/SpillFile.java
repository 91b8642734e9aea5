package dev.tidemark.bytes;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A nameless temporary file, which goes when its last user lets go or the process dies. */
public final class SpillFile {
  private final FileChannel channel;
  private long size;
  private int users = 1;

  public SpillFile(Path directory) {
    try {
      Files.createDirectories(directory);
      channel =
          FileChannel.open(
              Files.createTempFile(directory, "tidemark", ".spill"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot spill to " + directory + ": " + e.getMessage(), e);
    }
  }

  public long size() {
    return size;
  }

  public void append(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    try {
      while (buffer.hasRemaining()) {
        size += channel.write(buffer, size);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write a spill file: " + e.getMessage(), e);
    }
  }

  public Slice read(long from, long to) {
    ByteBuffer buffer = ByteBuffer.allocate((int) (to - from));
    try {
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, from + buffer.position()) < 0) {
          throw new EOFException();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a spill file", e);
    }
    return Slice.of(buffer.array());
  }

  public SpillFile share() {
    users++;
    return this;
  }

  public void release() {
    try {
      if (--users == 0) {
        channel.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
