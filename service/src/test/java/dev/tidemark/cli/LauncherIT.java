package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherIT {
  private static final String PASSWORD = "50%?a@b/c#";

  @TempDir Path directory;

  @Test
  void runsAReleaseThroughLinksFromAnotherFolder() throws Exception {
    unpack();
    Path elsewhere = Files.createDirectory(directory.resolve("elsewhere"));
    Files.createSymbolicLink(directory.resolve("link"), Path.of("a release/tidemark"));
    Files.createSymbolicLink(elsewhere.resolve("tm"), Path.of("../link"));
    Files.writeString(elsewhere.resolve("my *.toml"), "nmae = 'a'");

    assertThat(run(elsewhere, 0, "./tm", "--version")).matches("tidemark \\d+\\.\\d+\\.\\d+.*\n");
    assertThat(run(elsewhere, 2, "./tm", "check", "--config", "my *.toml"))
        .isEqualTo("tidemark: my *.toml: unknown key nmae; did you mean name?\n");
  }

  /** Stands for a plug-in such as MSK's, which supplies the credentials itself. */
  public static final class PlugIn implements AuthenticateCallbackHandler {
    @Override
    public void configure(
        Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> entries) {}

    @Override
    public void handle(Callback[] callbacks) {
      for (Callback callback : callbacks) {
        if (callback instanceof NameCallback name) {
          name.setName("node");
        } else if (callback instanceof PasswordCallback password) {
          password.setPassword(new char[] {'p'});
        }
      }
    }

    @Override
    public void close() {}
  }

  @Test
  void logsInThroughAPlugInInLibAndWithAPasswordThatNoUrlCouldHold() throws Exception {
    Path lib = unpack();
    try (PostgresServer postgres = PostgresServer.start();
        GuardedKafka kafka = new GuardedKafka(directory, 1, Map.of());
        Operator operator = new Operator(directory)) {
      postgres.execute(
          "CREATE TABLE t AS SELECT 1 AS id; ALTER TABLE t REPLICA IDENTITY FULL",
          "CREATE ROLE capture LOGIN SUPERUSER PASSWORD '" + PASSWORD + "'");
      Files.write(
          postgres.dataDirectory().resolve("pg_hba.conf"),
          List.of("host all capture all scram-sha-256", "host all all all trust"));
      postgres.restart();
      operator.configure(
          "source.password = '${SOURCE_PASSWORD}'\n"
              + kafka.config("p", postgres.url().replace("postgres@", "capture@"), "nobody")
              + "sasl.client.callback.handler.class = '%s'".formatted(PlugIn.class.getName()));
      String tidemark = lib.resolveSibling("tidemark").toString();
      String config = "--config=a config.toml";
      assertThat(run(directory, 1, tidemark, "status", config))
          .contains("sasl.client.callback.handler.class");

      String file = PlugIn.class.getName().replace('.', '/') + ".class";
      try (var jar = new JarOutputStream(Files.newOutputStream(lib.resolve("plug-in.jar")))) {
        jar.putNextEntry(new JarEntry(file));
        Files.copy(Path.of("target/test-classes", file), jar);
      }

      run(directory, 0, tidemark, "up", config, "--dir=a folder", "--nodes=1", "--heap-mb=256");
      run(directory, 0, tidemark, "status", config, "--wait-live=120");
      assertThat(run(directory, 0, tidemark, "verify", config)).contains("Exact: 1 table, 1 row");
    }
  }

  /** Returns the release's lib folder. */
  private Path unpack() throws IOException {
    Path lib = Files.createDirectories(directory.resolve("a release/lib"));
    Files.copy(
        Path.of("../tidemark"), lib.resolveSibling("tidemark"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.copy(Path.of("target/tidemark.jar"), lib.resolve("tidemark.jar"));
    try (var jars = Files.newDirectoryStream(Path.of("target/lib").toAbsolutePath())) {
      for (Path jar : jars) {
        Files.copy(jar, lib.resolve(jar.getFileName()));
      }
    }
    return lib;
  }

  private static String run(Path folder, int exitCode, String... command) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("TIDEMARK_JAVA_OPTS", "-XX:+UseG1GC");
    builder.environment().put("SOURCE_PASSWORD", PASSWORD);
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(exitCode);
    return output;
  }
}
