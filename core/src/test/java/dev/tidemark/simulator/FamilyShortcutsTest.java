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

  @Test
  void aTopicThatTheConfigGivesUpIsEmptied() throws Exception {
    assertCaught(
        "cluster/coordinator/tables/MovePlanner",
        "return Leaving.ABANDON;",
        "return Retirements.keeps(config, record, lanes) ? Leaving.ABANDON : Leaving.DELETE;");
  }

  @Test
  void aTableThatIsBackIsTakenForANamesake() throws Exception {
    assertCaught("merge/merger/Returns", "!own.isEmpty()", "false");
  }

  @Test
  void aTruncateLeavesRowsThatADropThenKeeps() throws Exception {
    assertCaught("merge/merger/SourceChanges", "lane.output.note(Rows.Fact.DISOWNED);", "");
  }

  @Test
  void onlyTheFirstLaneDeletesWhatATruncateOrARenameHasDisowned() throws Exception {
    String disown = "lane.output.note(Rows.Fact.DISOWNED);";
    List<String> edit =
        List.of("merge/merger/SourceChanges", disown, "if (lane.index == 0) " + disown);
    assertThat(
            new Planted(folder)
                .breaksAPromise(FamilySimulation.class, edit, "those of this one stay"))
        .isTrue();
  }

  private void assertCaught(String... edits) throws Exception {
    assertThat(new Planted(folder).breaksAPromise(FamilySimulation.class, List.of(edits))).isTrue();
  }
}
