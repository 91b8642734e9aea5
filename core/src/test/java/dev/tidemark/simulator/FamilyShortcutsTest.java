package dev.tidemark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants faults that the oracles of partition trees must see by themselves. */
class FamilyShortcutsTest {
  @TempDir Path folder;

  @Test
  void aLaneHidesTheGapOfAnExpiredLog() throws Exception {
    assertCaught("merge/merger/LaneState", "gaps.announce(from, to);", "");
  }

  private void assertCaught(String... edits) throws Exception {
    assertThat(new Planted(folder).breaksAPromise(FamilySimulation.class, List.of(edits))).isTrue();
  }
}
