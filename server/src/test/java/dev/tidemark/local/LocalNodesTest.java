package dev.tidemark.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class LocalNodesTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void aSharedConfigIsReadWithTheNodesOwnEnvironment(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("shared.toml");
    Files.writeString(
        file,
        """
        name = "${PIPELINE}"
        [source]
        url = "postgresql://capture@localhost/shop"
        [kafka]
        bootstrap = "localhost:9092"
        """);
    Map<String, String> running =
        Map.of("PIPELINE", "p" + UUID.randomUUID().toString().substring(0, 8));
    try (JavaProcess node =
        JavaProcess.start(
            directory.resolve("node.log"),
            List.of(),
            running,
            JavaProcessTest.Sleeper.class.getName(),
            List.of(JavaProcess.TIDEMARK, "node", "--config", file.toString()))) {
      node.awaitOutput("asleep", Duration.ofMinutes(1));

      assertThat(LocalNodes.anyRuns(Config.load(file, running))).isTrue();
      assertThat(LocalNodes.anyRuns(Config.load(file, Map.of("PIPELINE", "stopped")))).isFalse();
    }
  }
}
