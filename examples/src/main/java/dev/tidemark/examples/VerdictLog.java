package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/**
 * The file {@code verdicts}, and the file {@code checkpoint}, which holds a length of it and the
 * consumer's places at that length. After a crash, what lies beyond the length is cut off and made
 * again.
 */
final class VerdictLog implements AutoCloseable {
  private record Checkpoint(long length, Map<String, Long> places) {}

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
  Map<String, Long> recover() throws IOException {
    verdicts.lock();
    if (!Files.exists(checkpoint)) {
      verdicts.truncate(0);
      return new TreeMap<>();
    }
    Checkpoint saved = JsonMapper.shared().readValue(checkpoint, Checkpoint.class);
    verdicts.truncate(saved.length());
    return saved.places();
  }

  void append(List<String> lines, Map<String, Long> places) throws IOException {
    ByteBuffer text =
        UTF_8.encode(lines.stream().map(line -> line + "\n").collect(Collectors.joining()));
    while (text.hasRemaining()) {
      verdicts.write(text);
    }
    verdicts.force(true);

    Path next = checkpoint.resolveSibling("checkpoint.next");
    Files.write(
        next,
        JsonMapper.shared().writeValueAsBytes(new Checkpoint(verdicts.size(), places)),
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
