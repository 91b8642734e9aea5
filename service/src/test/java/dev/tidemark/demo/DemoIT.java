package dev.tidemark.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.JavaProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @TempDir Path logs;
  @TempDir Path work;
  private List<ProcessHandle> children = List.of();

  @Test
  void survivesTheDeathOfANodeAndCleansUp() {
    try (JavaProcess demo = start()) {
      awaitKill(demo);
      assertThat(demo.awaitExit(Duration.ofMinutes(5))).as(demo.output()).isZero();
      assertThat(demo.output()).contains("Killed", "Every table is live", "] exact: 13 tables");
    }
    assertNothingIsLeft();
  }

  @Test
  void cleansUpWhenItIsStopped() {
    try (JavaProcess demo = start()) {
      awaitKill(demo);
      demo.terminate();
      assertThat(demo.awaitExit(Duration.ofMinutes(1))).isNotZero();
    }
    assertNothingIsLeft();
  }

  private JavaProcess start() {
    return JavaProcess.tidemark(
        logs.resolve("demo.log"), List.of(), "demo", "--scale", "0.05", "--dir", work.toString());
  }

  private void awaitKill(JavaProcess demo) {
    demo.awaitOutput("Killed", Duration.ofMinutes(3));
    children = ProcessHandle.of(demo.pid()).orElseThrow().children().toList();
    assertThat(leftovers())
        .as("the broker, the store and two nodes")
        .hasSizeGreaterThanOrEqualTo(4);
  }

  private void assertNothingIsLeft() {
    assertThat(leftovers()).isEmpty();
    assertThat(work).isEmptyDirectory();
  }

  /** A dead process that nobody has reaped has no command line. */
  private List<ProcessHandle> leftovers() {
    return children.stream().filter(child -> child.info().commandLine().isPresent()).toList();
  }
}
