package dev.tidemark.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Finds a pipeline's nodes among this machine's processes, by their config files. */
public final class LocalNodes {
  private static final List<String> COMMAND = List.of(JavaProcess.TIDEMARK, "node");

  private LocalNodes() {}

  /** It misses a node whose config this process cannot load. */
  public static boolean anyRuns(Config config) {
    return ProcessHandle.allProcesses()
        .flatMap(process -> configOf(process).stream())
        .anyMatch(other ->
            other.name().equals(config.name())
                && other.kafka().bootstrap().equals(config.kafka().bootstrap()));
  }

  private static Optional<Config> configOf(ProcessHandle process) {
    Path folder = Path.of("/proc", Long.toString(process.pid()));
    try {
      // On Linux the JDK gives only the first page of a command line.
      List<String> words =
          Files.isDirectory(folder)
              ? words(folder.resolve("cmdline"))
              : process.info().arguments().map(List::of).orElse(List.of());
      return configOption(words)
          .map(folder.resolve("cwd")::resolve)
          .filter(Files::isRegularFile)
          .map(file -> Config.load(file, environment(folder)));
    } catch (IOException | InvalidPathException | ConfigException goneOrAnothers) {
      return Optional.empty();
    }
  }

  /** Where the system does not tell, this process's own stands in, which errs towards a match. */
  private static Map<String, String> environment(Path folder) {
    try {
      return words(folder.resolve("environ")).stream()
          .map(word -> word.split("=", 2))
          .filter(pair -> pair.length == 2)
          .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1], (first, _) -> first));
    } catch (IOException hidden) {
      return System.getenv();
    }
  }

  private static List<String> words(Path file) throws IOException {
    return List.of(new String(Files.readAllBytes(file), UTF_8).split("\0"));
  }

  private static Optional<String> configOption(List<String> words) {
    int start = Collections.indexOfSubList(words, COMMAND);
    for (int index = start; start >= 0 && index < words.size(); index++) {
      String word = words.get(index);
      String attached = word.replaceFirst("^(--config|-c)=?", "");
      if (!attached.equals(word)) {
        return attached.isEmpty()
            ? words.stream().skip(index + 1L).findFirst()
            : Optional.of(attached);
      }
    }
    return Optional.empty();
  }
}
