package dev.tidemark.store.log;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.LogBlock;
import dev.tidemark.store.protocol.LogSplitter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One file of the log. It holds whole transactions, from position {@code start} on.
 *
 * <pre>
 * envelope(start: 8 bytes | synced position: 8 bytes) | blocks
 * </pre>
 *
 * The synced position is rewritten after each sync, so it may lag but never leads. That tells a
 * torn write, which lies above it, from damage, which lies below.
 */
record LogFile(Path path, long start) {
  static final String SUFFIX = ".log";

  /**
   * A client gets this much for each round trip. 60,000 writes/s are 16 MB/s, so with less a relay
   * whose round trips take over 15 ms would fall behind for good.
   */
  static final int READ_BYTES = 1 << 20;

  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 21;

  static LogFile create(Path directory, long start) throws IOException {
    LogFile file = new LogFile(directory.resolve("%020d%s".formatted(start, SUFFIX)), start);
    DurableFiles.write(file.path, file.header(start));
    return file;
  }

  static LogFile open(Path path) throws IOException {
    return new LogFile(path, readHeader(path).readLong());
  }

  long offset(long pos) {
    return HEADER_BYTES + pos - start;
  }

  long end() throws IOException {
    return start + Files.size(path) - HEADER_BYTES;
  }

  void noteSynced(FileChannel channel, long pos) throws IOException {
    DurableFiles.writeFully(channel, ByteBuffer.wrap(header(pos)), 0);
  }

  /** Up to {@code count} bytes; fewer at the file's end. */
  Slice read(long pos, int count) throws IOException {
    return read(path, offset(pos), count);
  }

  /** Cuts off a transaction that was not written whole, and returns the position of the end. */
  long recover() throws IOException {
    ByteReader header = readHeader(path);
    header.readLong();
    long synced = header.readLong();
    long whole = endOfWholeTransactions();
    if (whole < synced) {
      throw new DamagedDataException(path + " is damaged after position " + whole);
    }
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      channel.truncate(offset(whole));
      channel.force(true);
    }
    return whole;
  }

  private long endOfWholeTransactions() throws IOException {
    LogSplitter splitter = new LogSplitter(start);
    long whole = start;
    try {
      for (long end = end(); splitter.fedPos() < end; ) {
        splitter.feed(read(splitter.fedPos(), READ_BYTES));
        for (LogBlock block = splitter.next(); block != null; block = splitter.next()) {
          whole = block.last() ? block.pos() : whole;
        }
      }
      return whole;
    } catch (DamagedDataException e) {
      return whole;
    }
  }

  private byte[] header(long synced) {
    ByteWriter out = new ByteWriter(2 * Long.BYTES);
    out.writeLong(start);
    out.writeLong(synced);
    return Envelope.seal(VERSION, out.slice());
  }

  private static ByteReader readHeader(Path path) throws IOException {
    return new ByteReader(Envelope.open(path.toString(), VERSION, read(path, 0, HEADER_BYTES)));
  }

  private static Slice read(Path path, long offset, int count) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      ByteBuffer bytes = ByteBuffer.allocate(count);
      int read = 0;
      while (bytes.hasRemaining() && read >= 0) {
        read = channel.read(bytes, offset + bytes.position());
      }
      return new Slice(bytes.array(), 0, bytes.position());
    }
  }
}
