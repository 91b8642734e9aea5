package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherIT {
  @TempDir Path directory;

  @Test
  void runsAReleaseThroughLinksFromAnotherFolder() throws Exception {
    Path lib = Files.createDirectories(directory.resolve("a release/lib"));
    Files.copy(
        Path.of("../tidemark"), lib.resolveSibling("tidemark"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.copy(Path.of("target/tidemark.jar"), lib.resolve("tidemark.jar"));
    try (var jars = Files.newDirectoryStream(Path.of("target/lib").toAbsolutePath())) {
      for (Path jar : jars) {
        Files.copy(jar, lib.resolve(jar.getFileName()));
      }
    }
    Path elsewhere = Files.createDirectory(directory.resolve("elsewhere"));
    Files.createSymbolicLink(directory.resolve("link"), Path.of("a release/tidemark"));
    Files.createSymbolicLink(elsewhere.resolve("tm"), Path.of("../link"));
    Files.writeString(elsewhere.resolve("my *.toml"), "nmae = 'a'");

    assertThat(run(elsewhere, 0, "./tm", "--version")).matches("tidemark \\d+\\.\\d+\\.\\d+.*\n");
    assertThat(run(elsewhere, 2, "./tm", "check", "--config", "my *.toml"))
        .isEqualTo("tidemark: my *.toml: unknown key nmae; did you mean name?\n");
  }

  private static String run(Path folder, int exitCode, String... command) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("TIDEMARK_JAVA_OPTS", "-XX:+UseG1GC");
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(exitCode);
    return output;
  }
}
