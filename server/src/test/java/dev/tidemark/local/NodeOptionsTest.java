package dev.tidemark.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeOptionsTest {
  @Test
  void thePackagesThatAreCompiledEarlyExistAndTheLauncherNamesThemToo() throws IOException {
    String launcher = Files.readString(Path.of("../tidemark"));
    for (String name : NodeOptions.ROW_PACKAGES) {
      assertThat(ClassLoader.getSystemResource(name.replace('.', '/'))).as(name).isNotNull();
      assertThat(launcher).contains(name);
    }
  }

  @Test
  void aJvmStartsWithTheUsersSmallerHeap(@TempDir Path directory) {
    List<String> options = new NodeOptions(1, 1024).jvmOptions(List.of("-Xmx128m"));
    try (var jvm = JavaProcess.tidemark(directory.resolve("log"), options, "--version")) {
      assertThat(jvm.awaitExit(Duration.ofMinutes(1))).as(jvm.output()).isZero();
    }
  }
}
