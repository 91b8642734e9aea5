package dev.tidemark.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaProcessTest {
  @TempDir Path directory;

  static final class Sleeper {
    public static void main(String[] arguments) throws InterruptedException {
      System.out.println("asleep");
      Thread.sleep(Duration.ofMinutes(2));
    }
  }

  @Test
  void downStopsItsOwnProcessAndSparesOneThatTookARecordedId() throws IOException {
    try (JavaProcess own = sleeper("own.log");
        JavaProcess stranger = sleeper("stranger.log")) {
      own.save(directory.resolve("node-0.pid"));
      String recorded = Files.readString(directory.resolve("node-0.pid"));
      Files.writeString(
          directory.resolve("node-1.pid"), recorded.replaceFirst("\\d+", "" + stranger.pid()));
      Files.writeString(directory.resolve("node-2.pid"), "");

      LocalCluster cluster = new LocalCluster(directory);
      assertThat(cluster.nodes()).extracting(JavaProcess::pid).containsExactly(own.pid());
      assertThat(cluster.down(false)).isEqualTo(1);

      assertThat(own.awaitExit(Duration.ofMinutes(1))).isEqualTo(128 + 15);
      assertThat(stranger.isAlive()).isTrue();
      assertThat(cluster.size()).isZero();
    }
  }

  private JavaProcess sleeper(String log) {
    JavaProcess process =
        JavaProcess.start(
            directory.resolve(log), List.of(), Map.of(), Sleeper.class.getName(), List.of());
    process.awaitOutput("asleep", Duration.ofMinutes(1));
    return process;
  }
}
