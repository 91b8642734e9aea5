package dev.tidemark.bench;

import dev.tidemark.local.JavaProcess;
import dev.tidemark.model.table.TableName;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A command that is timed as a user would run it: in a process of its own, to its end. */
enum TimedCommand {
  STATUS,
  TAIL,
  VERIFY,
  /** Lasts until the repair that it asks for is done. */
  RESNAPSHOT;

  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** Its output goes to a file beside the config. */
  void run(Path configFile, TableName table) {
    List<List<String>> lines =
        switch (this) {
          case STATUS -> List.of(List.of("status", "--json"));
          case TAIL -> List.of(List.of("tail", table.toString()));
          case VERIFY -> List.of(List.of("verify"));
          case RESNAPSHOT ->
              List.of(
                  List.of("resnapshot", "--all"),
                  List.of("status", "--wait-live", String.valueOf(PATIENCE.toSeconds())));
        };
    for (List<String> line : lines) {
      List<String> words = new ArrayList<>(line);
      words.addAll(List.of("--config", configFile.toString()));
      Path log = configFile.resolveSibling(line.getFirst() + ".log");
      try (JavaProcess process =
          JavaProcess.tidemark(log, List.of(), words.toArray(String[]::new))) {
        if (process.awaitExit(PATIENCE) != 0) {
          throw new IllegalStateException(line.getFirst() + " failed; see " + log);
        }
      }
    }
  }
}
