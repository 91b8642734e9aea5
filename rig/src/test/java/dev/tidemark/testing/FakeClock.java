package dev.tidemark.testing;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Moves a process's wall clock, with libfaketime. */
public final class FakeClock {
  private FakeClock() {}

  /** Before the node starts. */
  public static void install(TestNode node) {
    node.setEnvironment(environment(file(node)));
  }

  /**
   * For a process whose clock is set through this file. Skips the test if the library is missing.
   */
  public static Map<String, String> environment(Path file) {
    Optional<Path> library =
        Stream.of("x86_64", "aarch64")
            .map(machine ->
                Path.of("/usr/lib/" + machine + "-linux-gnu/faketime/libfaketimeMT.so.1"))
            .filter(Files::exists)
            .findFirst();
    assumeTrue(library.isPresent(), "libfaketime is not installed");
    set(file, "+0");
    return Map.of(
        "LD_PRELOAD", library.get().toString(),
        "FAKETIME_TIMESTAMP_FILE", file.toString(),
        "FAKETIME_CACHE_DURATION", "1",
        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
        "FAKETIME_FORCE_MONOTONIC_FIX", "0");
  }

  public static void set(TestNode node, String offset) {
    set(file(node), offset);
  }

  /** The process sees it within a second. */
  public static void set(Path file, String offset) {
    try {
      Files.createDirectories(file.getParent());
      Path next = Files.writeString(file.resolveSibling("next-clock"), offset + "\n");
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path file(TestNode node) {
    return node.disk().resolveSibling("clock");
  }
}
