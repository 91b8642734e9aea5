package dev.tidemark.acceptance.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The script and the jars, laid out as in the release archive, and a folder to work in. */
public record Installation(Path folder) {
  public static final Path CHECKOUT = Path.of("..").toAbsolutePath().normalize();

  /** Exit code, standard output and standard error. */
  public record Result(int exit, String output, String errors) {}

  public static Installation in(Path folder) throws IOException {
    Path lib = Files.createDirectories(folder.resolve("bin/lib"));
    Files.copy(CHECKOUT.resolve("tidemark"), folder.resolve("bin/tidemark"));
    Path built = CHECKOUT.resolve("rig/target");
    // Like the service's own jar it has no code, and the launcher knows an installation by its
    // name.
    Files.copy(built.resolve("tidemark.jar"), lib.resolve("tidemark.jar"));
    try (Stream<Path> jars = Files.list(built.resolve("lib"))) {
      for (Path jar : jars.toList()) {
        Files.copy(jar, lib.resolve(jar.getFileName()));
      }
    }
    return new Installation(folder);
  }

  public ProcessBuilder command(String... arguments) {
    List<String> command = new ArrayList<>(List.of(folder.resolve("bin/tidemark").toString()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).directory(folder.toFile());
  }

  public Result run(String... arguments) throws Exception {
    return run(command(arguments));
  }

  public Result run(ProcessBuilder command) throws Exception {
    Path output = Files.createTempFile(folder, "command", ".out");
    Path errors = Files.createTempFile(folder, "command", ".err");
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process =
        command.redirectOutput(output.toFile()).redirectError(errors.toFile()).start();
    if (!process.waitFor(5, TimeUnit.MINUTES)) {
      process.destroyForcibly();
      throw new AssertionError(command.command() + " hangs");
    }
    Result result =
        new Result(process.exitValue(), Files.readString(output), Files.readString(errors));
    Files.delete(output);
    Files.delete(errors);
    return result;
  }
}
