package dev.tidemark.merger;

import dev.tidemark.bytes.Slice;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A nameless temporary file, which goes when its last user lets go or the process dies. */
final class SpillFile {
  private final FileChannel channel;
  private long size;
  private int users = 1;

  SpillFile(Path directory) {
    try {
      Files.createDirectories(directory);
      channel =
          FileChannel.open(
              Files.createTempFile(directory, "window", ".spill"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot spill to " + directory + ": " + e.getMessage(), e);
    }
  }

  long size() {
    return size;
  }

  void append(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    try {
      while (buffer.hasRemaining()) {
        size += channel.write(buffer, size);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot spill a window: " + e.getMessage(), e);
    }
  }

  Slice read(long from, long to) {
    ByteBuffer buffer = ByteBuffer.allocate((int) (to - from));
    try {
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, from + buffer.position()) < 0) {
          throw new EOFException();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a spilled window", e);
    }
    return Slice.of(buffer.array());
  }

  SpillFile share() {
    users++;
    return this;
  }

  void release() {
    try {
      if (--users == 0) {
        channel.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
