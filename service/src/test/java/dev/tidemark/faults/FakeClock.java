package dev.tidemark.faults;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.testing.TestNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Moves a node's wall clock, with libfaketime. */
final class FakeClock {
  private FakeClock() {}

  /** Before the node starts. Skips the test if the library is missing. */
  static void install(TestNode node) {
    Optional<Path> library =
        Stream.of("x86_64", "aarch64")
            .map(machine ->
                Path.of("/usr/lib/" + machine + "-linux-gnu/faketime/libfaketimeMT.so.1"))
            .filter(Files::exists)
            .findFirst();
    assumeTrue(library.isPresent(), "libfaketime is not installed");
    set(node, "+0");
    node.setEnvironment(
        Map.of(
            "LD_PRELOAD", library.get().toString(),
            "FAKETIME_TIMESTAMP_FILE", file(node).toString(),
            "FAKETIME_CACHE_DURATION", "1",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
  }

  /** The node sees it within a second. */
  static void set(TestNode node, String offset) {
    try {
      Files.createDirectories(node.disk());
      Path next = Files.writeString(node.disk().resolveSibling("next-clock"), offset + "\n");
      Files.move(next, file(node), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Path file(TestNode node) {
    return node.disk().resolveSibling("clock");
  }
}
