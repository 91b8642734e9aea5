package dev.tidemark.checker.evidence;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Many append-only tapes of longs in one temporary file, under one memory budget. One thread
 * writes; any number may read while nothing is written, after {@link #flush}.
 */
public final class Spool implements AutoCloseable {
  private static final int BUDGET_LONGS = 2 << 20;
  private static final int BLOCK_LONGS = 64 << 10;

  private final FileChannel file;
  private final List<Tape> tapes = new ArrayList<>();
  private long fileBytes;
  private int bufferedLongs;

  public Spool(Path directory) {
    try {
      Files.createDirectories(directory);
      file =
          FileChannel.open(
              Files.createTempFile(directory, "checker", ".spool"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Tape newTape() {
    Tape tape = new Tape();
    tapes.add(tape);
    return tape;
  }

  public void flush() {
    tapes.forEach(Tape::writeBlock);
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One sequence of longs. */
  public final class Tape {
    private final Longs buffer = new Longs();
    private final Longs blockOffsets = new Longs();
    private final Longs blockBytes = new Longs();

    public Tape add(long value) {
      buffer.add(value);
      if (++bufferedLongs >= BUDGET_LONGS) {
        flush();
      } else if (buffer.size() >= BLOCK_LONGS) {
        writeBlock();
      }
      return this;
    }

    public Reader reader() {
      return new Reader(this);
    }

    private void writeBlock() {
      if (buffer.size() == 0) {
        return;
      }
      ByteBuffer bytes = buffer.toBytes();
      blockOffsets.add(fileBytes);
      blockBytes.add(bytes.remaining());
      try {
        while (bytes.hasRemaining()) {
          fileBytes += file.write(bytes, fileBytes);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      bufferedLongs -= buffer.size();
      buffer.clear();
    }
  }

  /** Reads a tape from its start. */
  public final class Reader {
    private final Tape tape;
    private LongBuffer block = LongBuffer.allocate(0);
    private int nextBlock;

    private Reader(Tape tape) {
      this.tape = tape;
    }

    public boolean hasNext() {
      return block.hasRemaining() || nextBlock < tape.blockOffsets.size();
    }

    public long next() {
      if (!block.hasRemaining()) {
        ByteBuffer bytes = ByteBuffer.allocate((int) tape.blockBytes.get(nextBlock));
        long offset = tape.blockOffsets.get(nextBlock++);
        try {
          while (bytes.hasRemaining()) {
            if (file.read(bytes, offset + bytes.position()) < 0) {
              throw new IOException("the checker's spool file was cut short");
            }
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        block = bytes.flip().asLongBuffer();
      }
      return block.get();
    }
  }
}
