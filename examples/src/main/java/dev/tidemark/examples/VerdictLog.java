package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.client.Bookmark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The file {@code verdicts}, and the file {@code checkpoint}, which holds a length of it and the
 * bookmark at that length. After a crash, what lies beyond the length is cut off and made again.
 */
final class VerdictLog implements AutoCloseable {
  private final Path checkpoint;
  private final FileChannel verdicts;

  VerdictLog(Path directory) throws IOException {
    Files.createDirectories(directory);
    checkpoint = directory.resolve("checkpoint");
    verdicts =
        FileChannel.open(
            directory.resolve("verdicts"), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** Waits for any other process that has the folder. */
  Optional<Bookmark> recover() throws IOException {
    verdicts.lock();
    if (!Files.exists(checkpoint)) {
      verdicts.truncate(0);
      return Optional.empty();
    }
    byte[] saved = Files.readAllBytes(checkpoint);
    Bookmark bookmark = Bookmark.fromBytes(Arrays.copyOfRange(saved, Long.BYTES, saved.length));
    verdicts.truncate(ByteBuffer.wrap(saved).getLong());
    return Optional.of(bookmark);
  }

  void append(List<String> lines, Bookmark after) throws IOException {
    ByteBuffer text =
        UTF_8.encode(lines.stream().map(line -> line + "\n").collect(Collectors.joining()));
    while (text.hasRemaining()) {
      verdicts.write(text);
    }
    verdicts.force(true);
    byte[] bookmark = after.toBytes();
    Path next = checkpoint.resolveSibling("checkpoint.next");
    Files.write(
        next,
        ByteBuffer.allocate(Long.BYTES + bookmark.length)
            .putLong(verdicts.size())
            .put(bookmark)
            .array(),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(next, checkpoint, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() throws IOException {
    verdicts.close();
  }
}
