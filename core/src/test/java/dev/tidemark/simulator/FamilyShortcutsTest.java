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
    assertCaughtAs(
        "given up is emptied",
        "cluster/coordinator/tables/MovePlanner",
        "return Leaving.ABANDON;",
        "return Leaving.DELETE;");
  }

  @Test
  void aDroppedPartitionLeavesItsRows() throws Exception {
    assertCaughtAs(
        "has also",
        "merge/merger/RetirePlan",
        "!cause.takesRows() ||",
        "gone || !cause.takesRows() ||");
  }

  @Test
  void theRowsOfAnUnfinishedCopyAreLabelledDropped() throws Exception {
    assertCaughtAs(
        "those were not the table's rows",
        "merge/merger/SourceChanges",
        "lane.isLive() ? Rows.Fact.DROP_WHILE_LIVE",
        "true ? Rows.Fact.DROP_WHILE_LIVE");
  }

  @Test
  void theRowsOfALiveTableAreLabelledIncomplete() throws Exception {
    assertCaughtAs(
        "does not say dropped",
        "merge/merger/SourceChanges",
        "lane.isLive() ? Rows.Fact.DROP_WHILE_LIVE",
        "false ? Rows.Fact.DROP_WHILE_LIVE");
  }

  @Test
  void aTakeoverForgetsTheLabel() throws Exception {
    assertCaughtAs("dropped", "merge/merger/LaneOutput", "removal = saved.removal();", "");
  }

  @Test
  void anIgnoredDropDeletesItsRows() throws Exception {
    assertCaughtAs("is not ignored", "merge/merger/RetirePlan", "if (gone &&", "if (false &&");
  }

  @Test
  void aMoveDeletesRowsUnaskedThoughDropsAreIgnored() throws Exception {
    assertCaughtAs(
        "deletes rows unasked", "merge/merger/RetirePlan", "lane.needsApproval()", "false");
  }

  @Test
  void aNamesakeStartsAboveTheRowsThatWereLeft() throws Exception {
    assertCaughtAs("its sink has also", "merge/merger/StartPlan", "new Stop()", "new Copy()");
  }

  @Test
  void aTableThatHasLostItsKeyStartsAgain() throws Exception {
    assertCaughtAs(
        "a keyless record follows",
        "cluster/coordinator/tables/TopicKeys",
        "!isNothingNew(table, next)",
        "false");
  }

  private void assertCaughtAs(String words, String... edit) throws Exception {
    assertThat(new Planted(folder).breaksAPromise(FamilySimulation.class, List.of(edit), words))
        .isTrue();
  }

  private void assertCaught(String... edits) throws Exception {
    assertThat(new Planted(folder).breaksAPromise(FamilySimulation.class, List.of(edits))).isTrue();
  }
}
