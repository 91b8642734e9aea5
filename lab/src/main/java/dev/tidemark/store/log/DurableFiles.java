package dev.tidemark.store.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Small files that are replaced whole, and survive a power loss as either the old or the new. */
public final class DurableFiles {
  private static final int VERSION = 1;
  private static final int MAX_BYTES = 4 << 20;

  private DurableFiles() {}

  public static void writeJson(Path file, Object value) {
    try {
      write(file, Envelope.sealJson(VERSION, value));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  public static <T> Optional<T> readJson(Path file, Class<T> type) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    if (Files.size(file) > MAX_BYTES) {
      throw new DamagedDataException(file + " is too long");
    }
    Slice sealed = Slice.of(Files.readAllBytes(file));
    return Optional.of(Envelope.openJson(file.toString(), VERSION, sealed, type));
  }

  public static void createDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    syncParent(directory);
  }

  static void write(Path file, byte[] content) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + ".new");
    try (FileChannel channel = FileChannel.open(temporary, CREATE, TRUNCATE_EXISTING, WRITE)) {
      writeFully(channel, ByteBuffer.wrap(content), 0);
      channel.force(true);
    }
    Files.move(temporary, file, ATOMIC_MOVE);
    syncParent(file);
  }

  static void writeFully(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
    for (long next = offset; bytes.hasRemaining(); ) {
      next += channel.write(bytes, next);
    }
  }

  static void syncParent(Path file) throws IOException {
    try (FileChannel parent = FileChannel.open(file.toAbsolutePath().getParent(), READ)) {
      parent.force(true);
    }
  }
}
