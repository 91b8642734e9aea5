package dev.tidemark.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.rules.FullEvidence;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults in the output of a table that is dropped or moves, in a history that has its DDL. */
class DeparturesTest {
  private static final String LIFE =
      """
      witness 1
      report 5 live 1 0 0
      source 10 - a
      record 1 10 insert 1 - a last exact
      report 15 live 1 1 1
      """;
  private static final String DROP = "source 20 - -\ndropped\n";
  private static final String DETACH =
      """
      source 20 - -
      rewritten 20 a
      schema 1 placement=1 pos=20
      partial 20 pending 1 0 0 placement=1
      """;
  private static final String IGNORE = "excuse IGNORED 20 20\n";
  private static final String WAS_LIVE = "excuse DROPPED_LIVE 20 20\n";
  private static final String EMPTIED =
      "record 2 25 truncate 0 - - dropped last\nreport 30 retired 2 2 0\n";
  private static final String NOT_EMPTIED = "report 30 retired 2 1 1\n";

  @TempDir Path folder;

  @Test
  void aDroppedTableLeavesNoRow() {
    assertThat(findings(LIFE + DROP + EMPTIED)).isEmpty();
    assertCaught(LIFE + DROP + NOT_EMPTIED, "rows of it stay there");
  }

  @Test
  void anIgnoredDropLeavesAllRows() {
    assertThat(findings(LIFE + IGNORE + DROP + NOT_EMPTIED)).isEmpty();
    assertCaught(LIFE + IGNORE + DROP + EMPTIED, "not those that it had");
  }

  @Test
  void aDetachedPartitionLeavesNoRowInItsRootsTopic() {
    assertThat(findings(LIFE + DETACH + EMPTIED)).isEmpty();
    assertCaught(LIFE + DETACH + NOT_EMPTIED, "rows of it stay there");
  }

  @Test
  void anIgnoredDetachLeavesAllRows() {
    assertThat(findings(LIFE + IGNORE + DETACH + NOT_EMPTIED)).isEmpty();
    assertCaught(LIFE + IGNORE + DETACH + EMPTIED, "not those that it had");
  }

  @Test
  void rowsThatLackAnEarlyChangeAreNotLabelledDropped() {
    String unfinished =
        """
        witness 1
        source 0 - b
        report 5 copying 1 0 0
        source 10 - a
        record 1 10 insert 1 - a last
        report 15 copying 1 1 1
        """;
    assertThat(findings(unfinished + DROP + EMPTIED.replace("dropped", "incomplete"))).isEmpty();
    assertCaught(unfinished + DROP + EMPTIED, "those were not the table's rows");
  }

  @Test
  void theRowsOfATableThatWasLiveAtItsDropAreLabelledDropped() {
    assertThat(findings(LIFE + WAS_LIVE + DROP + EMPTIED)).isEmpty();
    for (String label : List.of("incomplete", "recopy")) {
      assertCaught(LIFE + WAS_LIVE + DROP + EMPTIED.replace("dropped", label), "does not say");
    }
  }

  @Test
  void aChangeJustBeforeTheDropOwesAnEvent() {
    assertCaught(
        LIFE + "source 18 - b\n" + DROP + EMPTIED.replace("dropped", "incomplete"),
        "changes at pos 18 are in neither");
  }

  @Test
  void aChangeInATableThatNoReportNamesOwesAnEvent() {
    assertCaught("witness 1\nsource 10 - a\n" + DROP, "no report has named it");
  }

  @Test
  void aTableThatIsSwappedOutMayNotGoOnWithItsOldRows() {
    assertCaught(
        LIFE + "source 20 - -\nrewritten 20 b\nreport 30 live 1 1 1", "live at pos 20, but");
  }

  private void assertCaught(String story, String finding) {
    assertThat(findings(story)).singleElement().asString().contains(finding);
  }

  private List<String> findings(String story) {
    return Story.findings(new FullEvidence(folder), story);
  }
}
