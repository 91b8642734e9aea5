package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants faults that show only after a loss, which must not excuse them. */
class LossShortcutsTest {
  @TempDir Path folder;

  @Test
  void aTableThatAFailoverHasUndoneKeepsItsRowsUnasked() throws Exception {
    assertCaught(
        FailoverSimulation.class,
        "no drop explains",
        "merge/merger/Verdict",
        "? UNDONE : this",
        "? this : this");
  }

  @Test
  void withoutThatFaultItAsks() {
    assertThat(
            LongStream.range(0, 20).mapToObj(seed -> FailoverSimulation.run(seed, folder)).toList())
        .anyMatch(counts -> counts.containsKey("asked whether rows stay"));
  }

  @Test
  void eachRestartAfterANewEpochHalts() throws Exception {
    assertCaught(
        Simulation.class,
        "a halt that no fault explains",
        "follow/relay/RestoreDetector",
        "return unproved.stream()",
        "return (binding.history().seqBase() == 0 || binding.boot() == tail.boot()) && unproved.stream()");
  }

  private void assertCaught(Class<?> simulation, String words, String... edit) throws Exception {
    assertThat(new Planted(folder).breaksAPromise(simulation, List.of(edit), words)).isTrue();
  }
}
